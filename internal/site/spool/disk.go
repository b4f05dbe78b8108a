package spool

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	diskPatience = 2 * time.Second
	// This bounds the memory of the scans that wait for a disk that hangs.
	mostJobs = 128
)

var (
	errSlowDisk  = errors.New("the disk is slow, or hangs: it is left to finish by itself")
	errStuckDisk = errors.New("the disk hangs")
)

// disk runs the jobs that change the folder, one at a time. A disk may hang and give no error, and a live scan must not wait for that.
type disk struct {
	turn    sync.Mutex
	jobs    sync.WaitGroup
	overdue atomic.Int64 // jobs that nobody waits for any more

	reads   atomic.Int64 // under way
	reading sync.Map     // their paths
}

// do returns the job's result, or else errSlowDisk, and then calls late with that result when it comes.
// With too many jobs overdue it returns errStuckDisk, and does nothing.
func (d *disk) do(job func() error, late func(error)) error {
	overdue := d.overdue.Load()
	if overdue >= mostJobs {
		return errStuckDisk
	}
	done := make(chan error, 1)
	d.jobs.Go(func() {
		d.turn.Lock()
		defer d.turn.Unlock()
		done <- job()
	})
	if overdue == 0 {
		select {
		case err := <-done:
			return err
		case <-time.After(diskPatience):
		}
	}
	d.overdue.Add(1)
	d.jobs.Go(func() {
		defer d.overdue.Add(-1)
		late(<-done)
	})
	return errSlowDisk
}

// read gives up with errSlowDisk, as do does. Each read that hangs keeps a thread, so a file has only one, and all have a bound.
func (d *disk) read(path string) ([]byte, error) {
	if d.reads.Load() >= mostJobs {
		return nil, errStuckDisk
	}
	if _, hangs := d.reading.LoadOrStore(path, nil); hangs {
		return nil, errSlowDisk
	}
	d.reads.Add(1)
	var content []byte
	done := make(chan error, 1)
	go func() {
		var err error
		content, err = os.ReadFile(path)
		d.reading.Delete(path)
		d.reads.Add(-1)
		done <- err
	}()
	select {
	case err := <-done:
		return content, err
	case <-time.After(diskPatience):
		return nil, errSlowDisk
	}
}
