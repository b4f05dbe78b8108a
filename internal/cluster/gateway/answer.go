package gateway

import (
	"io"
	"net/http"
	"strings"
	"time"

	"coastpic/api"
)

// writeWithin is how long a site has to read a long answer, whose memory is held meanwhile.
const writeWithin = 12 * time.Second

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
	if wantsProtobuf(r) {
		w.Header().Set("Content-Type", "application/x-protobuf")
		w.WriteHeader(status)
		_ = ack.WriteBinary(w)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = ack.WriteJSON(w)
	_, _ = io.WriteString(w, "\n")
}

func wantsProtobuf(r *http.Request) bool {
	accept := r.Header.Get("Accept")
	if isProtobuf(accept) {
		return true
	}
	return isProtobuf(r.Header.Get("Content-Type")) && !strings.Contains(accept, "json")
}
