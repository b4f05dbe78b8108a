package columnar

import (
	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go/format"
)

// pageBytes is where a column's page is closed. Each is compressed alone.
const pageBytes = 128 << 10

// codec is zstd with a window that fits a page. Parquet's own has a pool of encoders of 8 MB each,
// which the collector empties between groups.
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

func (*codec) String() string                            { return "ZSTD" }
func (*codec) CompressionCodec() format.CompressionCodec { return format.Zstd }

func (c *codec) Encode(to, from []byte) ([]byte, error) {
	return c.encoder.EncodeAll(from, to[:0]), nil
}
func (c *codec) Decode(to, from []byte) ([]byte, error) { return c.decoder.DecodeAll(from, to[:0]) }
