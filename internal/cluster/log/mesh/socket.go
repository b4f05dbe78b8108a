package mesh

import (
	"bufio"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// socket lies under TLS, which would make a system call for every 16 KB. It also ends a read that has waited too long.
type socket struct {
	net.Conn
	reader   *bufio.Reader
	patience time.Duration // the reader's
	stretch  *atomic.Int64 // multiplies that

	mu      sync.Mutex // TLS also writes as it reads
	holding bool
	held    []byte
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(into []byte) (int, error) { return f(into) }

func (s *socket) Read(into []byte) (int, error) { return s.reader.Read(into) }

// readInTime waits at least twice, since it may be this process that was silent.
func (s *socket) readInTime(into []byte) (n int, err error) {
	for wait := int64(1); wait <= 2*s.stretch.Load(); wait++ { // the links may be found slow meanwhile
		_ = s.SetReadDeadline(time.Now().Add(s.patience / 2)) // it fails only as the read will
		if n, err = s.Conn.Read(into); !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	return n, err
}

func (s *socket) Write(data []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.holding {
		return s.Conn.Write(data)
	}
	s.held = append(s.held, data...)
	return len(data), nil
}

// together sends all that write writes with one call.
func (s *socket) together(write func() error) error {
	s.mu.Lock()
	s.holding = true
	s.mu.Unlock()
	err := write()
	s.mu.Lock()
	defer s.mu.Unlock()
	_, sendErr := s.Conn.Write(s.held)
	s.holding, s.held = false, s.held[:0]
	return errors.Join(err, sendErr)
}
