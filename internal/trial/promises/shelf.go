package promises

import (
	"encoding/binary"
	"fmt"
	"os"
	"sync/atomic"
)

// sourceBytes is the room that a source takes on the shelf.
const sourceBytes = 16

// shelf keeps the pictures' sources in a file, since they are most of a record: 700 MB for each minute of the hard load.
// Its methods are for any goroutine.
type shelf struct {
	file    *os.File
	size    atomic.Int64
	failure atomic.Pointer[error] // the first, after which the findings mean nothing
}

// shelved is where one picture's sources lie.
type shelved struct {
	offset int64
	count  int
}

func newShelf() (*shelf, error) {
	file, err := os.CreateTemp("", "coastpic-check-")
	if err != nil {
		return nil, err
	}
	return &shelf{file: file}, os.Remove(file.Name()) // it lasts while it is open
}

func (s *shelf) put(sources []source) shelved {
	packed := make([]byte, 0, len(sources)*sourceBytes)
	for _, one := range sources {
		packed = binary.LittleEndian.AppendUint64(packed, one.label)
		packed = binary.LittleEndian.AppendUint32(packed, uint32(one.ageMs))
		packed = binary.LittleEndian.AppendUint32(packed, uint32(one.site))
	}
	place := shelved{s.size.Add(int64(len(packed))) - int64(len(packed)), len(sources)}
	_, err := s.file.WriteAt(packed, place.offset)
	s.note(err)
	return place
}

func (s *shelf) take(place shelved) []source {
	packed, sources := make([]byte, place.count*sourceBytes), make([]source, place.count)
	_, err := s.file.ReadAt(packed, place.offset)
	s.note(err)
	for i := range sources {
		one := packed[i*sourceBytes:]
		sources[i] = source{binary.LittleEndian.Uint64(one), int32(binary.LittleEndian.Uint32(one[8:])), int32(binary.LittleEndian.Uint32(one[12:]))}
	}
	return sources
}

func (s *shelf) note(err error) {
	if err != nil {
		s.failure.CompareAndSwap(nil, new(fmt.Errorf("the record could not be kept, so give TMPDIR more room: %w", err)))
	}
}

// close says whether all that was put could be taken.
func (s *shelf) close() error {
	s.note(s.file.Close())
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
