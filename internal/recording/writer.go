package recording

import (
	"bufio"
	"cmp"
	"encoding"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/pgzip"
)

// Entry is an *api.Arrival, an *api.Picture or an *api.Acknowledgement.
type Entry interface {
	encoding.BinaryAppender
	AppendJSON(b []byte) []byte
}

// Writer writes a file of entries. It is for one goroutine.
type Writer struct {
	path     string
	file     *os.File
	zipper   io.WriteCloser // nil unless gzipped
	output   *bufio.Writer  // keeps its first error, for every later call
	encoding []chan *[]byte // oldest first
}

// Create makes or empties a file for writing.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := &Writer{path: path, file: file, output: bufio.NewWriterSize(file, fileBufferBytes)}
	if isGzipped(path) {
		// Higher levels gain little on the digits of doubles.
		w.zipper, _ = pgzip.NewWriterLevel(file, pgzip.BestSpeed) // fails only on an unknown level
		w.output.Reset(w.zipper)
	}
	return w, nil
}

// Write adds an entry. It may still be in use on return, so the caller must not change it afterwards.
func (w *Writer) Write(entry Entry) error {
	encoded := make(chan *[]byte, 1)
	w.encoding = append(w.encoding, encoded)
	go func() {
		buffer := buffers.Get().(*[]byte)
		if isBinary(w.path) {
			*buffer, _ = entry.AppendBinary((*buffer)[:0]) // no entry's form can fail
		} else {
			*buffer = append(entry.AppendJSON((*buffer)[:0]), '\n')
		}
		encoded <- buffer
	}()
	return w.drain(entriesInFlight())
}

// drain writes out all but the newest entries.
func (w *Writer) drain(keep int) error {
	for len(w.encoding) > keep {
		buffer := <-w.encoding[0]
		w.encoding = w.encoding[1:]
		var length []byte
		if isBinary(w.path) {
			length = binary.AppendUvarint(w.output.AvailableBuffer(), uint64(len(*buffer)))
		}
		_, lengthErr := w.output.Write(length)
		_, err := w.output.Write(*buffer)
		if err = cmp.Or(lengthErr, err); err != nil {
			return fmt.Errorf("writing the recording: %w", err)
		}
		buffers.Put(buffer)
	}
	return nil
}

// Close finishes the file. Until it returns nil, the file may be incomplete.
func (w *Writer) Close() error {
	err := cmp.Or(w.drain(0), w.output.Flush())
	if w.zipper != nil {
		err = cmp.Or(err, w.zipper.Close())
	}
	return errors.Join(err, w.file.Close())
}
