package log

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// RefuseWrites makes the disk full for a region's stream alone, until JetStream opens its block again.
// The Raft log goes on feeding it, as it does for a few milliseconds when a whole disk fills.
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
		if strings.Contains(file, "/streams/"+o.Region+"/") && filepath.Ext(file) == ".blk" && flags&unix.O_ACCMODE == unix.O_RDWR {
			return unix.Dup3(int(full.Fd()), descriptor, unix.O_CLOEXEC)
		}
	}
	return errors.New("no block is open")
}

// Each node takes a turn, as JetStream is slowest to stop on the one that leads its metadata.
func TestAStreamThatCannotBeWrittenKeepsItsRaftLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, 3)
	var markers []string
	for _, p := range c.nodes {
		groups, _ := filepath.Glob(p.spec.Dir + "/store/jetstream/$SYS/_js_/S-*")
		markers = append(markers, groups[0]+"/marker")
		must(t, os.WriteFile(markers[len(markers)-1], nil, 0o600))
	}
	var writers []*process
	for range 8 {
		writers = append(writers, c.nodes...)
	}
	stop := writeMeanwhile(writers...)
	for _, p := range c.nodes {
		c.nodes[0].write(5)
		eventually(t, func() error { return p.call("RefuseWrites", Order{Region: "r01"}, nil) })
		p.awaitSaying("it stood down")
		awaitReady(p)
	}
	stop()
	c.check(c.nodes...)
	for _, marker := range markers {
		if _, err := os.Stat(marker); err != nil {
			t.Errorf("a Raft log was deleted or set aside: %v", err)
		}
	}
}
