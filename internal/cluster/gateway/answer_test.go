package gateway

import (
	"compress/gzip"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"coastpic/api"
)

func TestALateScansAnswerIsSmallerThanTheScan(t *testing.T) {
	var ack, got api.Acknowledgement
	for i := range 140 {
		ack.Add(strconv.Itoa(i), api.Late, "logged more than 10 s after its time")
	}
	w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/scans", http.NoBody)
	r.Header.Set("Accept-Encoding", "gzip")
	if acknowledge(w, r, http.StatusOK, &ack); w.Body.Len() > 1500 {
		t.Fatalf("the answer has %d bytes", w.Body.Len())
	}
	if plain, err := gzip.NewReader(w.Body); err != nil || json.NewDecoder(plain).Decode(&got) != nil || len(got.Refused) != 140 {
		t.Errorf("read %d refusals: %v", len(got.Refused), err)
	}
}
