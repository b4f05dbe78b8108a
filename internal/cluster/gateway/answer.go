package gateway

import (
	"bufio"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"coastpic/api"
)

// writeWithin is how long a site has to read a long answer, whose memory is held meanwhile.
const writeWithin = 12 * time.Second

// fewRefusals fit in one packet.
const fewRefusals = 8

func isProtobuf(contentType string) bool { return strings.Contains(contentType, "protobuf") }

// answerBytes is about the memory that an answer holds.
func answerBytes(ack *api.Acknowledgement) (bytes int64) {
	for i := range ack.Refused {
		bytes += refusalBytes + int64(len(ack.Refused[i].Label))
	}
	return bytes
}

// acknowledge answers in the form that the site asks for, or else in the one that it sent.
// It ignores a failure to write: a site that does not get its answer sends the scan again.
func acknowledge(w http.ResponseWriter, r *http.Request, status int, ack *api.Acknowledgement) {
	if status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	if len(ack.Refused) > 0 {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeWithin)) // every real connection can
	}
	var body io.Writer = w
	if len(ack.Refused) > fewRefusals && wantsGzip(r) {
		w.Header().Set("Content-Encoding", "gzip")
		// It holds no tables while a slow site reads. Only the level can be wrong.
		packer, _ := gzip.NewWriterLevel(w, gzip.StatelessCompression)
		defer packer.Close()
		blocks := bufio.NewWriterSize(packer, 16<<10)
		defer blocks.Flush()
		body = blocks
	}
	if wantsProtobuf(r) {
		w.Header().Set("Content-Type", "application/x-protobuf")
		w.WriteHeader(status)
		_ = ack.WriteBinary(body)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = ack.WriteJSON(body)
	_, _ = io.WriteString(body, "\n")
}

// wantsGzip reports whether a site saves bytes itself, and can read a compressed answer. A refusal's reason is many times
// the size of its report, so on a thin link the answers to a few late scans would make all that follow late too.
func wantsGzip(r *http.Request) bool {
	return r.Header.Get("Content-Encoding") != "" &&
		slices.Contains(strings.Split(strings.ReplaceAll(r.Header.Get("Accept-Encoding"), " ", ""), ","), "gzip")
}

func wantsProtobuf(r *http.Request) bool {
	accept := r.Header.Get("Accept")
	if isProtobuf(accept) {
		return true
	}
	return isProtobuf(r.Header.Get("Content-Type")) && !strings.Contains(accept, "json")
}
