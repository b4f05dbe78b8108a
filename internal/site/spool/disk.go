package spool

import (
	"errors"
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
