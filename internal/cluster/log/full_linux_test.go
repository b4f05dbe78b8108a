package log

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// RefuseWrites makes the disk full for the write-ahead log alone, for a while. That catches it amid its writes.
func (n *Node) RefuseWrites(o Order, _ *bool) error {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer full.Close()
	descriptors, _ := filepath.Glob("/proc/self/fd/*")
	for _, link := range descriptors {
		file, _ := os.Readlink(link)
		descriptor, _ := strconv.Atoi(filepath.Base(link))
		flags, _ := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
		if filepath.Ext(file) == ".log" && flags&unix.O_ACCMODE == unix.O_RDWR {
			saved, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
			time.AfterFunc(o.Duration, func() { _ = errors.Join(unix.Dup3(saved, descriptor, unix.O_CLOEXEC), unix.Close(saved)) })
			return errors.Join(err, unix.Dup3(int(full.Fd()), descriptor, unix.O_CLOEXEC))
		}
	}
	return errors.New("no write-ahead log is open")
}

// Each node takes a turn, so one of them leads. If it is a sync that is refused, the node starts again.
func TestALogThatCannotBeWrittenIsKept(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, 3)
	var writers []*process
	for range 8 {
		writers = append(writers, c.nodes...)
	}
	stop := writeMeanwhile(writers...)
	for _, p := range c.nodes {
		c.nodes[0].write(5)
		eventually(t, func() error { return p.call("RefuseWrites", Order{Duration: 3 * time.Second}, nil) })
		p.awaitRefusal("its disk")
		awaitReady(p)
	}
	stop()
	c.check(c.nodes...)
	for _, p := range c.nodes {
		p.requireNothingSetAside()
	}
}
