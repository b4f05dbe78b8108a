package gateway

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"coastpic/api"
	"coastpic/api/compact"
)

func TestRefusalsTakeNoMoreOfAThinLinkThanTheirReportsDid(t *testing.T) {
	const reports, reportBytes = 200, 9
	ack := &api.Acknowledgement{Counts: api.Counts{Late: reports}}
	for i := range reports {
		ack.Refused = append(ack.Refused, api.Refusal{Label: fmt.Sprint(i, "@1799423705"), Verdict: api.Late, Reason: "logged more than 10 s after its time: it is kept, but not merged"})
	}
	for _, form := range []string{"application/json", "application/x-protobuf"} {
		answer := func(sent, accepted string) *httptest.ResponseRecorder {
			w := httptest.NewRecorder()
			acknowledge(w, &http.Request{Header: http.Header{"Content-Type": {form}, "Content-Encoding": {sent}, "Accept-Encoding": {accepted}}}, http.StatusOK, ack)
			return w
		}
		plain := answer("", "").Body.Bytes()
		for _, unasked := range [][2]string{{"", "gzip"}, {"zstd", ""}, {"zstd", "gzip;q=0"}} {
			if !bytes.Equal(answer(unasked[0], unasked[1]).Body.Bytes(), plain) {
				t.Errorf("%s: the answer to %q is not plain", form, unasked)
			}
		}
		packed := answer(compact.PartEncoding, "deflate, gzip")
		if size := packed.Body.Len(); size > reports*reportBytes || packed.Header().Get("Content-Encoding") != "gzip" {
			t.Fatalf("%s: %d refusals take %d bytes, with %v", form, reports, size, packed.Header())
		}
		unpacker, err := gzip.NewReader(packed.Body)
		if err != nil {
			t.Fatal(err)
		}
		if unpacked, err := io.ReadAll(unpacker); err != nil || !bytes.Equal(unpacked, plain) {
			t.Errorf("%s: the compressed answer is not the plain one: %v", form, err)
		}
	}
}
