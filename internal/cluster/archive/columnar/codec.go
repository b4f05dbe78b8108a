package columnar

import (
	"github.com/klauspost/compress/zstd"
)

// pageBytes is more than a page of numbers has. Each is compressed alone.
const pageBytes = 128 << 10

// codec is zstd with a window that fits a page.
type codec struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

var compression = newCodec()

func newCodec() *codec {
	// These fail only on wrong options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(2*pageBytes),
		zstd.WithEncoderConcurrency(2), zstd.WithZeroFrames(true), zstd.WithEncoderCRC(false))
	decoder, _ := zstd.NewReader(nil)
	return &codec{encoder, decoder}
}

func (c *codec) Decode(to, from []byte) ([]byte, error) { return c.decoder.DecodeAll(from, to[:0]) }
