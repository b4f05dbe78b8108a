package recording

import (
	"bufio"
	"encoding"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"
)

var (
	errTooLong  = fmt.Errorf("it is longer than %d MiB", maxEntryBytes>>20)
	errCutShort = errors.New("it ends in the middle of the next, so it is cut short or damaged")
)

// Reader reads a file whose entries are of type T: api.Arrival, api.Picture or api.Acknowledgement.
type Reader[T any] struct {
	path      string
	file      *countedFile
	sizeBytes int64
	input     *bufio.Reader
	spare     sync.Pool // of entries that have been given back
}

type countedFile struct {
	io.ReadCloser
	readBytes atomic.Int64
}

func (f *countedFile) Read(b []byte) (int, error) {
	n, err := f.ReadCloser.Read(b)
	f.readBytes.Add(int64(n))
	return n, err
}

// Open opens a file for reading.
func Open[T any](path string) (*Reader[T], error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	r := &Reader[T]{path: path, file: &countedFile{ReadCloser: file}}
	if info, err := file.Stat(); err == nil {
		r.sizeBytes = info.Size()
	}
	r.input = bufio.NewReaderSize(r.file, fileBufferBytes)
	if isGzipped(path) {
		unzipped, err := gzip.NewReader(r.input)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("%s is not gzipped, though its name says so: %w", path, err), file.Close())
		}
		r.input = bufio.NewReaderSize(unzipped, fileBufferBytes)
	}
	return r, nil
}

// Progress says how much of the file has been read. The size of a pipe is 0.
func (r *Reader[T]) Progress() (readBytes, sizeBytes int64) {
	return r.file.readBytes.Load(), r.sizeBytes
}

// Close closes the file.
func (r *Reader[T]) Close() error { return r.file.Close() }

type decoded[T any] struct {
	entry *T
	err   error
}

// All yields each entry, which is the caller's to keep, or a *BadEntryError in its place. Any other
// error means that the rest cannot be read, and comes last. Call it once.
func (r *Reader[T]) All() iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		results, stop := make(chan chan decoded[T], entriesInFlight()), make(chan struct{})
		defer close(stop)
		go r.readAhead(results, stop)
		for result := range results {
			if d := <-result; !yield(d.entry, d.err) {
				return
			}
		}
	}
}

// GiveBack lets a later entry have the memory of one that the caller has finished with.
func (r *Reader[T]) GiveBack(entry *T) {
	if reusable, ok := any(entry).(interface{ Reset() }); ok {
		reusable.Reset()
		r.spare.Put(entry)
	}
}

func (r *Reader[T]) readAhead(results chan<- chan decoded[T], stop <-chan struct{}) {
	defer close(results)
	next := nextLine
	if isBinary(r.path) {
		next = nextMessage
	}
	for number := 1; ; number++ {
		buffer := buffers.Get().(*[]byte)
		var err error
		if *buffer, err = next(r.input, (*buffer)[:0]); errors.Is(err, io.EOF) {
			return
		}
		result := make(chan decoded[T], 1)
		select {
		case results <- result:
		case <-stop:
			return
		}
		switch {
		case err == nil:
			go func() {
				result <- r.decode(number, *buffer)
				buffers.Put(buffer)
			}()
		case errors.Is(err, errTooLong):
			result <- decoded[T]{err: &BadEntryError{r.path, number, err}}
		default:
			result <- decoded[T]{err: fmt.Errorf("%s cannot be read beyond entry %d: %w", r.path, number-1, err)}
			return
		}
	}
}

func (r *Reader[T]) decode(number int, data []byte) decoded[T] {
	entry, reused := r.spare.Get().(*T)
	if !reused {
		entry = new(T)
	}
	var err error
	if isBinary(r.path) {
		err = any(entry).(encoding.BinaryUnmarshaler).UnmarshalBinary(data)
	} else if fast, ok := any(entry).(json.Unmarshaler); ok {
		err = fast.UnmarshalJSON(data)
	} else {
		err = json.Unmarshal(data, entry)
	}
	if err != nil {
		return decoded[T]{err: &BadEntryError{r.path, number, err}}
	}
	return decoded[T]{entry: entry}
}

func nextLine(input *bufio.Reader, line []byte) ([]byte, error) {
	for {
		piece, err := input.ReadSlice('\n')
		if len(line) <= maxEntryBytes {
			line = append(line, piece...)
		}
		switch {
		case errors.Is(err, bufio.ErrBufferFull):
		case len(line) > maxEntryBytes:
			return nil, errTooLong
		case errors.Is(err, io.EOF) && len(line) > 0:
			return line, nil
		default:
			return line, err
		}
	}
}

func nextMessage(input *bufio.Reader, message []byte) ([]byte, error) {
	if _, err := input.Peek(1); err != nil {
		return nil, err
	}
	length, err := binary.ReadUvarint(input)
	if err == nil && length > maxEntryBytes {
		return nil, fmt.Errorf("the next would be %d bytes long, so the file is damaged or is not Protocol Buffers", length)
	}
	if err == nil {
		message = slices.Grow(message, int(length))[:length]
		_, err = io.ReadFull(input, message)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errCutShort
	}
	return message, err
}
