package truth

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
)

// Writer writes a truth file: gzipped JSON Lines, the Run and then each Second in turn.
type Writer struct {
	file  *os.File
	zip   *gzip.Writer
	lines *json.Encoder
}

// Create starts a truth file.
func Create(path string, run Run) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("creating the truth file: %w", err)
	}
	zip, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // fails only for an unknown level
	w := &Writer{file: file, zip: zip, lines: json.NewEncoder(zip)}
	if err := w.lines.Encode(run); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return w, nil
}

// Write adds the next second.
func (w *Writer) Write(second *Second) error { return w.lines.Encode(second) }

// Close completes the file.
func (w *Writer) Close() error { return errors.Join(w.zip.Close(), w.file.Close()) }

// Reader reads a truth file, a second at a time.
type Reader struct {
	Run Run

	file  *os.File
	lines *json.Decoder
}

// Open opens a truth file and reads its Run.
func Open(path string) (*Reader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("opening the truth file: %w", err)
	}
	r := &Reader{file: file}
	zip, err := gzip.NewReader(file)
	if err == nil {
		r.lines = json.NewDecoder(zip)
		err = r.lines.Decode(&r.Run)
	}
	if err != nil {
		err = fmt.Errorf("%s is not a truth file, as `coastpic simulate` writes them: %w", path, err)
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

// Next returns the next second, or io.EOF after the last.
func (r *Reader) Next() (*Second, error) {
	var second Second
	if err := r.lines.Decode(&second); errors.Is(err, io.EOF) {
		return nil, io.EOF
	} else if err != nil {
		return nil, fmt.Errorf("reading %s: %w", r.file.Name(), err)
	}
	return &second, nil
}

// Close closes the file.
func (r *Reader) Close() error { return r.file.Close() }
