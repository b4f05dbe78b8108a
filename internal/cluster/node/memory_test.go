package node

import (
	"crypto/tls"
	"net"
	"testing"
)

// consoleOf opens a connection of some holder, with one stream.
func consoleOf(c *connections, name string) (stream *charge) {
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
	c, picture := newConnections(Limits{}), make([]byte, 12<<20)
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
	c := newConnections(Limits{})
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
	c, picture := newConnections(Limits{}), make([]byte, 1<<20)
	first, second := consoleOf(c, "watch"), consoleOf(c, "watch")
	idle := c.hoardedBytes()
	c.update(func() { first.holdBuffer(picture); second.holdBuffer(picture) })
	first.conn.hangUp()
	if held := c.hoardedBytes(); held != idle/2+len(picture) {
		t.Errorf("with one reader left, %d bytes are charged", held)
	}
	if second.conn.hangUp(); c.hoardedBytes() != 0 || len(c.memory.readers) != 0 {
		t.Errorf("with none, %d are", c.hoardedBytes())
	}
}
