package virtual

import (
	"io"
	"os"
	"slices"
	"time"
)

// inbox is the reading half of a connection. It has no goroutine: a sender sets the timer on which the reader waits.
// It is never full, so a write never waits. The network's mutex guards it.
type inbox struct {
	machine  *Machine
	lanes    []*lane // one for TCP; on the bus, one for each sender
	arrived  []byte  // the rest of a segment that has been read in part
	ended    error
	deadline time.Time
	readers  int // that are waiting
	wake     *time.Timer
}

// lane is what is under way from one machine, in order.
type lane struct {
	from     *Machine
	segments []segment
}

type segment struct {
	data []byte // nil for the end of the stream
	due  time.Time
}

func (m *Machine) newInbox() *inbox {
	box := &inbox{machine: m, wake: time.NewTimer(0)}
	m.network.inboxes[box] = true
	return box
}

// send keeps the data.
func (b *inbox) send(from *Machine, data []byte) {
	if b.ended != nil {
		return
	}
	at := slices.IndexFunc(b.lanes, func(l *lane) bool { return l.from == from })
	if at < 0 {
		at, b.lanes = len(b.lanes), append(b.lanes, &lane{from: from})
	}
	b.lanes[at].segments = append(b.lanes[at].segments, segment{data, time.Now().Add(from.network.delay(from, b.machine))})
	b.arm()
}

// drop loses what is under way from a machine.
func (b *inbox) drop(from *Machine) {
	b.lanes = slices.DeleteFunc(b.lanes, func(l *lane) bool { return l.from == from })
}

// next returns the open lane whose first segment is due soonest, or nil.
func (b *inbox) next() (soonest *lane) {
	for _, l := range b.lanes {
		if len(l.segments) > 0 && l.from.network.carries(l.from, b.machine) && (soonest == nil || l.segments[0].due.Before(soonest.segments[0].due)) {
			soonest = l
		}
	}
	return soonest
}

// arm sets the timer for when a waiting reader has something to return.
func (b *inbox) arm() {
	if b.readers == 0 {
		return
	}
	at := b.deadline
	if b.ended != nil || len(b.arrived) > 0 {
		at = time.Now()
	} else if l := b.next(); l != nil && (at.IsZero() || l.segments[0].due.Before(at)) {
		at = l.segments[0].due
	}
	if !at.IsZero() {
		b.wake.Reset(time.Until(at))
	}
}

func (b *inbox) end(why error) {
	b.ended, b.lanes, b.arrived = why, nil, nil
	delete(b.machine.network.inboxes, b)
	b.arm()
}

func (b *inbox) Read(into []byte) (int, error) {
	mutex := &b.machine.network.mutex
	mutex.Lock()
	defer mutex.Unlock()
	defer b.arm() // for any other reader
	for {
		switch l, now := b.next(), time.Now(); {
		case b.ended != nil:
			return 0, b.ended
		case !b.deadline.IsZero() && !now.Before(b.deadline):
			return 0, os.ErrDeadlineExceeded
		case len(b.arrived) > 0:
			count := copy(into, b.arrived)
			b.arrived = b.arrived[count:]
			return count, nil
		case l != nil && !now.Before(l.segments[0].due):
			if b.arrived, l.segments = l.segments[0].data, l.segments[1:]; b.arrived == nil {
				b.end(io.EOF)
			}
		default:
			b.readers++
			b.arm()
			mutex.Unlock()
			<-b.wake.C
			mutex.Lock()
			b.readers--
		}
	}
}

func (b *inbox) SetReadDeadline(at time.Time) error {
	b.machine.network.mutex.Lock()
	defer b.machine.network.mutex.Unlock()
	b.deadline = at
	b.arm()
	return nil
}

func (b *inbox) SetDeadline(at time.Time) error { return b.SetReadDeadline(at) }
func (*inbox) SetWriteDeadline(time.Time) error { return nil }
