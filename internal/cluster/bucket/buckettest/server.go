package buckettest

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"coastpic/internal/cluster/bucket"
	"coastpic/internal/cluster/ports"
)

// Server is versitygw, on loopback, with one bucket.
type Server struct {
	bucket.Config
	Dir string // has the bucket's objects as files

	t     testing.TB
	args  []string
	stop  func()
	where string
}

// program installs it, if `make test` has not.
var program = sync.OnceValues(func() ([]byte, error) {
	install := exec.Command("sh", "-c", `cd "$(dirname "$(go env GOMOD)")" && MAKEFLAGS= make --silent --no-print-directory s3-server`)
	install.Stderr = os.Stderr
	return install.Output()
})

// Start runs a server until the test ends.
func Start(t testing.TB) *Server {
	t.Helper()
	path, err := program()
	objects, metadata, where := t.TempDir(), t.TempDir(), ports.ReserveAddress()
	s := &Server{
		Config: bucket.Config{URL: "s3://history/coast", Endpoint: "http://" + where, AccessKeyID: "tester", SecretAccessKey: "for-tests"},
		Dir:    filepath.Join(objects, "history"), t: t, where: where,
	}
	if err := errors.Join(err, os.Mkdir(s.Dir, 0o750)); err != nil {
		t.Fatalf("installing the S3 server: %v", err)
	}
	s.args = []string{
		strings.TrimSpace(string(path)), "--quiet", "--port", where, "--access", s.AccessKeyID, "--secret", s.SecretAccessKey,
		"posix", "--sidecar", metadata, objects,
	}
	s.Restart()
	return s
}

// Stop returns once the server has gone.
func (s *Server) Stop() { s.stop() }

// Restart returns once a server that has been stopped listens again.
func (s *Server) Restart() {
	s.t.Helper()
	// The shell ends it when its input closes, however the test dies.
	command := exec.Command("sh", append([]string{"-c", `"$@" & read -r _; kill -9 $!; wait`, "sh"}, s.args...)...)
	command.Stdout, command.Stderr = io.Discard, os.Stderr
	input, err := command.StdinPipe()
	if err := errors.Join(err, command.Start()); err != nil {
		s.t.Fatal(err)
	}
	s.stop = sync.OnceFunc(func() { _, _ = input.Close(), command.Wait() })
	s.t.Cleanup(s.stop)
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if connection, err := net.Dial("tcp", s.where); err == nil {
			connection.Close()
			return
		} else if time.Now().After(deadline) {
			s.t.Fatalf("the S3 server does not start: %v", err)
		}
	}
}
