package evidence

import (
	"bytes"
	"io"

	"github.com/klauspost/pgzip"
)

// To compress the reports takes as long as to find and to write them, so it has cores of its own. The library that does that
// makes only gzip, which is a zip file's deflate between a head and a tail.
const (
	gzipHeadBytes, gzipTailBytes = 10, 8
	blockBytes, blocksAtOnce     = 512 << 10, 2
)

// deflater compresses a zip file's files in turn.
type deflater struct{ zipper *pgzip.Writer }

func (d *deflater) next(to io.Writer) (io.WriteCloser, error) {
	d.zipper, _ = pgzip.NewWriterLevel(&unwrapper{to: to, toSkip: gzipHeadBytes}, pgzip.BestSpeed) // fails only on an unknown level
	return d.zipper, d.zipper.SetConcurrency(blockBytes, blocksAtOnce)
}

// stop ends the goroutine of a file that has failed, which must not write once the export has returned.
func (d *deflater) stop() {
	if d.zipper != nil {
		_ = d.zipper.Close() // the export has its own error, if there is one
	}
}

// unwrapper passes on all but a head and a tail.
type unwrapper struct {
	to     io.Writer
	toSkip int
	held   bytes.Buffer
}

func (u *unwrapper) Write(b []byte) (int, error) {
	skipped := min(u.toSkip, len(b))
	u.toSkip -= skipped
	u.held.Write(b[skipped:])
	_, err := u.to.Write(u.held.Next(max(0, u.held.Len()-gzipTailBytes)))
	return len(b), err
}
