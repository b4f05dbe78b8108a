package limits

import (
	"crypto/tls"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/internal/cluster/settings"
	"coastpic/internal/cluster/share"
)

// consoleOf opens a connection of some holder, with one stream.
func consoleOf(c *Connections, name string) (stream *charge) {
	socket, _ := net.Pipe()
	conn := c.add(tls.Server(socket, nil))
	c.update(func() {
		c.charge(conn, name)
		stream = conn.newCharge(exchangeBytes + 2<<10)
		stream.moveTo(holder{name, true})
	})
	return stream
}

func (ch *charge) isCut() bool { return ch.claim == nil }

func TestAWholeWatchThatStallsOnOneTokenIsNotCutOff(t *testing.T) {
	c, picture := NewConnections(settings.Limits{}), make([]byte, 12<<20)
	var streams []*charge
	for i := range 400 {
		stream, unread := consoleOf(c, "watch"), make([]byte, 64<<10) // a piece of its view
		if i%100 == 0 {
			unread = picture[i:]
		}
		c.update(func() { stream.holdBuffer(unread) })
		streams = append(streams, stream)
	}
	for i, stream := range streams {
		if stream.isCut() {
			t.Fatalf("console %d was cut off", i)
		}
	}
}

func TestAHolderLosesFirstWhatHasGotNowhereForLongest(t *testing.T) {
	c := NewConnections(settings.Limits{})
	other, reading, stalled, newest := consoleOf(c, "other"), consoleOf(c, "watch"), consoleOf(c, "watch"), consoleOf(c, "watch")
	c.update(reading.noteProgress)
	for _, stream := range []*charge{stalled, newest} {
		c.update(func() { stream.holdBuffer(make([]byte, defaultHolderBytes/2)) })
	}
	if other.isCut() || reading.isCut() || !stalled.isCut() || newest.isCut() {
		t.Errorf("cut off: another holder %v, one that reads %v, the stalled one %v, the newest %v", other.isCut(), reading.isCut(), stalled.isCut(), newest.isCut())
	}
}

func TestASharedBufferIsChargedUntilItsLastReaderHasIt(t *testing.T) {
	c, picture := NewConnections(settings.Limits{}), make([]byte, 1<<20)
	first, second := consoleOf(c, "watch"), consoleOf(c, "watch")
	idle := c.HoardedBytes()
	c.update(func() { first.holdBuffer(picture); second.holdBuffer(picture) })
	first.conn.hangUp()
	if held := c.HoardedBytes(); held != idle/2+len(picture) {
		t.Errorf("with one reader left, %d bytes are charged", held)
	}
	if second.conn.hangUp(); c.HoardedBytes() != 0 || len(c.memory.readers) != 0 {
		t.Errorf("with none, %d are", c.HoardedBytes())
	}
}

func TestSlowReadersWaitForRoomAndNobodyWaitsForTheStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, picture := NewConnections(settings.Limits{}), func() []byte { return make([]byte, 20<<20) }
		reading := func(picture []byte) *charge {
			stream := consoleOf(c, "watch")
			c.update(func() { stream.holdBuffer(picture) })
			return stream
		}
		held, next := picture(), consoleOf(c, "watch")
		slow, stalled := reading(held), reading(picture())
		if next.hasRoom(picture(), share.Slow) || !next.hasRoom(held, share.Slow) {
			t.Error("a third slow reader must wait, unless it can share a picture")
		}
		if !next.hasRoom(picture(), share.Untried) || !consoleOf(c, "other").hasRoom(picture(), share.Slow) {
			t.Error("slow readers hold up a new one, or another token's")
		}
		c.update(next.noteProgress)
		time.Sleep(stalledAfter + time.Second)
		if slow.noteMove(); !next.hasRoom(picture(), share.Slow) {
			t.Error("it waits for one that has stalled")
		}
		for range 3 {
			reading(picture())
		}
		if slow.isCut() || !stalled.isCut() {
			t.Errorf("cut off: the slow one %v, the stalled one %v", slow.isCut(), stalled.isCut())
		}
	})
}

func TestASlowReaderThatHasJustHadAPictureWaitsBehindOneThatHasNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, picture := NewConnections(settings.Limits{}), func() []byte { return make([]byte, 20<<20) }
		first, second, waiting := consoleOf(c, "watch"), consoleOf(c, "watch"), consoleOf(c, "watch")
		c.update(func() { first.holdBuffer(picture()); second.holdBuffer(picture()) })
		if waiting.hasRoom(picture(), share.Slow) {
			t.Fatal("there is room for three")
		}
		time.Sleep(time.Millisecond)
		if c.update(first.dropBuffer); first.hasRoom(picture(), share.Slow) || !waiting.hasRoom(picture(), share.Slow) {
			t.Error("the one that had left the room took it again")
		}
		time.Sleep(askedWithin + time.Millisecond)
		if !waiting.hasRoom(picture(), share.Slow) {
			t.Error("one that no longer asks has kept its place")
		}
	})
}

func TestABrowserLosesAnIdleConnectionBeforeOneThatBringsAFile(t *testing.T) {
	c := NewConnections(settings.Limits{HolderBytes: 2 * plainConnectionBytes})
	open := func() *connection {
		socket, _ := net.Pipe()
		return c.add(socket)
	}
	busy, idle := open(), open()
	c.noteState(idle.Conn, http.StateIdle)
	if open(); busy.own.isCut() || !idle.own.isCut() {
		t.Errorf("cut off: the busy one %v, the idle one %v", busy.own.isCut(), idle.own.isCut())
	}
}
