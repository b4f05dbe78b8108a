package gateway

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"coastpic/api"
	"coastpic/api/compact"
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
	form, write := "application/json", func(to io.Writer) {
		_ = ack.WriteJSON(to)
		_, _ = io.WriteString(to, "\n")
	}
	if wantsProtobuf(r) {
		form, write = "application/x-protobuf", func(to io.Writer) { _ = ack.WriteBinary(to) }
	}
	w.Header().Set("Content-Type", form)
	// Each refusal repeats its reason, so a late scan's answer is five times its size. A packed answer is held whole, hence the bound.
	const leastPacked, mostPacked = 8, 2048
	// A node that says retry may be short of cores, so it packs that only for a site that saves bytes itself.
	savesBytes := slices.Contains([]string{"zstd", compact.PartEncoding}, r.Header.Get("Content-Encoding"))
	if (status == http.StatusOK || savesBytes) && len(ack.Refused) >= leastPacked && len(ack.Refused) <= mostPacked && takesGzip(r) {
		packed := pack(write)
		w.Header().Set("Content-Encoding", "gzip")
		write = func(to io.Writer) { _, _ = to.Write(packed) }
	}
	w.WriteHeader(status)
	write(w)
}

func takesGzip(r *http.Request) bool {
	return slices.Contains(strings.Split(strings.ReplaceAll(r.Header.Get("Accept-Encoding"), " ", ""), ","), "gzip")
}

var gzippers = sync.Pool{New: func() any {
	packer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // only the level can be wrong
	return packer
}}

func pack(write func(io.Writer)) []byte {
	var packed bytes.Buffer
	packer := gzippers.Get().(*gzip.Writer)
	defer gzippers.Put(packer)
	packer.Reset(&packed)
	write(packer)
	_ = packer.Close() // a buffer takes everything
	return packed.Bytes()
}

func wantsProtobuf(r *http.Request) bool {
	accept := r.Header.Get("Accept")
	if isProtobuf(accept) {
		return true
	}
	return isProtobuf(r.Header.Get("Content-Type")) && !strings.Contains(accept, "json")
}
