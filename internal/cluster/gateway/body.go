package gateway

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"coastpic/api"
	"coastpic/api/compact"
)

const (
	// Each piece of a scan has so long to arrive, and all of it longestRead. A slow one is late, but it must still
	// be logged, or its site would send it for ever.
	readWithin, pieceBytes, longestRead = 12 * time.Second, 4 << 10, time.Minute
	// usualRatio is the first guess at how much a body grows when it is unpacked.
	usualRatio = 4
)

var (
	errNotReceived  = errors.New("the scan did not arrive whole, so send it again")
	errSlowToUnpack = errors.New("this site's scans take too long to unpack: pack them in the usual way, or not at all")
)

// receive reads a request's body and counts its reports, and charges for the longest answer that they could need.
func (g *Gateway) receive(w http.ResponseWriter, r *http.Request, body *buffer) (skim api.Skim, reports int, _ *unusable) {
	if refusal := body.readBody(w, r, int(g.limits.ScanBytes)); refusal != nil {
		return skim, 0, refusal
	}
	skim = api.Skim{Data: body.data, Binary: isProtobuf(r.Header.Get("Content-Type"))}
	if reports = skim.Reports(); reports > mostPerScan {
		return skim, 0, &unusable{http.StatusRequestEntityTooLarge, fmt.Errorf("the scan has over %d tracks: send it in parts", mostPerScan)}
	}
	if err := body.charge.add(refusalBytes * reports); err != nil {
		return skim, 0, &unusable{http.StatusServiceUnavailable, err}
	}
	return skim, reports, nil
}

// readBody reads a request's unpacked body. The limit holds for it both packed and unpacked.
func (b *buffer) readBody(w http.ResponseWriter, r *http.Request, limitBytes int) *unusable {
	var err error
	switch encoding := r.Header.Get("Content-Encoding"); strings.ToLower(encoding) {
	case "", "identity":
		err = b.receive(w, r, limitBytes)
	case "gzip":
		err = b.receivePacked(w, r, limitBytes, (*buffer).gunzip)
	case "zstd":
		err = b.receivePacked(w, r, limitBytes, (*buffer).unzstd)
	case compact.PartEncoding:
		err = b.receivePacked(w, r, limitBytes, (*buffer).restore)
	default:
		return &unusable{http.StatusUnsupportedMediaType, fmt.Errorf("the Content-Encoding is %.40q: use gzip, zstd or none", encoding)}
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, compact.ErrNoBase):
		return &unusable{http.StatusPreconditionFailed, err}
	case errors.Is(err, errTooLarge):
		return &unusable{http.StatusRequestEntityTooLarge, fmt.Errorf("the scan is larger than %d bytes: send it in parts", limitBytes)}
	case errors.Is(err, errNotReceived), errors.Is(err, errNoRoom), errors.Is(err, errOverAllowance), errors.Is(err, errSlowToUnpack):
		return &unusable{http.StatusServiceUnavailable, err}
	}
	return &unusable{http.StatusBadRequest, fmt.Errorf("reading the body: %w", err)}
}

func (b *buffer) receive(w http.ResponseWriter, r *http.Request, limitBytes int) error {
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(readWithin)) // every real connection can
	if err := b.fill(&arriving{Reader: r.Body, control: control, began: time.Now()}, int(r.ContentLength), limitBytes); err != nil {
		// A sender that is cut off in the middle sees a broken connection, and not the reason.
		_, _ = io.CopyN(io.Discard, r.Body, int64(limitBytes))
		return fmt.Errorf("%w: %w", errNotReceived, err)
	}
	_ = control.SetReadDeadline(time.Time{})
	return nil
}

// arriving is a body whose deadline moves on as its pieces come.
type arriving struct {
	io.Reader
	control *http.ResponseController
	began   time.Time
	bytes   int // since the deadline last moved
}

func (a *arriving) Read(p []byte) (int, error) {
	n, err := a.Reader.Read(p)
	a.bytes += n
	if took := time.Since(a.began); a.bytes >= pieceBytes && took > time.Second {
		_ = a.control.SetReadDeadline(a.began.Add(min(took+readWithin, longestRead)))
		a.bytes = 0
	}
	return n, err
}

// receivePacked unpacks only once it has the whole body, so that a slow sender holds no unpacker's memory.
func (b *buffer) receivePacked(w http.ResponseWriter, r *http.Request, limitBytes int, unpack func(*buffer, []byte, int) error) error {
	packed := buffer{charge: b.charge, node: b.node}
	defer packed.release()
	if err := packed.receive(w, r, limitBytes); err != nil {
		return err
	}
	b.charge.site.unpacking <- struct{}{}
	defer func() { <-b.charge.site.unpacking }()
	if b.charge.site.unpacked.over(credit) {
		return errSlowToUnpack
	}
	var err error
	if b.charge.site.unpacked.spend(func() { err = unpack(b, packed.data, limitBytes) }); err != nil {
		return err
	}
	b.charge.reduceTo(int64(cap(b.data)))
	return nil
}

// restore gives a scan of differences its binary form, so that it then meets every limit that others do.
func (b *buffer) restore(differences []byte, limitBytes int) error {
	room := rooms.Get().(*room)
	defer room.giveBack()
	mostBytes, err := b.charge.site.bases.Decode(differences, &room.scan)
	if err != nil {
		return err
	}
	if err := b.grow(mostBytes); err != nil {
		return err
	}
	whole, _ := room.scan.AppendBinary(b.data) // it cannot fail
	if len(whole) > min(limitBytes, cap(b.data)) {
		return errTooLarge
	}
	b.data = append(b.data, whole...) // it is nearly always there already
	return nil
}

var gunzippers = sync.Pool{New: func() any { return new(gzip.Reader) }}

func (b *buffer) gunzip(packed []byte, limitBytes int) error {
	reader := gunzippers.Get().(*gzip.Reader)
	defer gunzippers.Put(reader)
	if err := reader.Reset(bytes.NewReader(packed)); err != nil {
		return fmt.Errorf("it is not gzip: %w", err)
	}
	return b.fill(reader, usualRatio*len(packed), limitBytes)
}

var unzstders = sync.Pool{New: func() any {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true)) // only options can be wrong
	return decoder
}}

// unzstd starts again each time that the buffer proves too small. A stream's decoder would not have to, but
// it takes a window of whatever size the sender names.
func (b *buffer) unzstd(packed []byte, limitBytes int) error {
	decoder := unzstders.Get().(*zstd.Decoder)
	defer unzstders.Put(decoder)
	for size := usualRatio * len(packed); cap(b.data) < limitBytes; size = 2 * cap(b.data) {
		if err := b.grow(min(size, limitBytes)); err != nil {
			return err
		}
		text, err := decoder.DecodeAll(packed, b.data)
		if err != nil && !errors.Is(err, zstd.ErrDecoderSizeExceeded) {
			return fmt.Errorf("it is not zstd: %w", err)
		}
		if err == nil && len(text) <= min(cap(b.data), limitBytes) {
			b.data = append(b.data, text...) // it is nearly always there already
			return nil
		}
	}
	return errTooLarge
}
