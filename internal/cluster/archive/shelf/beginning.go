package shelf

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"

	"coastpic/internal/cluster/disk"
)

// Beginning returns the time from which the shelf should have every stretch: those before it have expired, or no node has
// them. It is 0 if its note cannot be read, so that nothing is given up. Earlier programs left no note.
func (s *Shelf) Beginning() (ms int64, noted bool) {
	text, err := disk.ReadFile(s.Path(0, BeginningFile))
	if _, scanErr := fmt.Sscan(string(text), &ms); scanErr != nil || string(text) != beginningNote(ms) {
		return 0, !errors.Is(err, fs.ErrNotExist)
	}
	return ms, true
}

// Begin moves the Beginning forward to a time.
func (s *Shelf) Begin(ms int64) error {
	s.beginning.Lock()
	defer s.beginning.Unlock()
	if notedMs, noted := s.Beginning(); noted && notedMs >= ms {
		return nil
	}
	return s.replace(BeginningFile, func(to io.Writer) error {
		_, err := io.WriteString(to, beginningNote(ms))
		return err
	})
}

func beginningNote(ms int64) string {
	text := strconv.FormatInt(ms, 10)
	return text + " " + checksum([]byte(text)) + "\n"
}
