package throttle

import "testing"

func TestNeitherALongBodyNorTheReaderOfALongAnswerIsChatter(t *testing.T) {
	var heard int
	c := chatter{heard: func(frames int) { heard += frames }}
	frame := func(kind byte, bytes int) *frameHeader {
		return (*frameHeader)(appendFrame(nil, kind, 1, make([]byte, bytes)))
	}
	for range 1000 {
		c.noteRead(frame(dataFrame, 16<<10))
		c.noteSent(frame(dataFrame, 16<<10))
		for range 8 { // Go's client, reading 4 KiB at a time
			c.noteRead(frame(windowFrame, 4))
		}
	}
	if heard != 0 {
		t.Errorf("%d honest frames were counted", heard)
	}
	for range 2 * mostEarned {
		c.noteRead(frame(windowFrame, 4))
	}
	if heard < mostEarned {
		t.Errorf("only %d of a flood of window frames were counted", heard)
	}
}
