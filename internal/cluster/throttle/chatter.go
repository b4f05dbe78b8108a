package throttle

import (
	"context"
	"sync/atomic"
)

// The server spends as much on a ping of 17 bytes as on kilobytes of a body, and no handler hears of it.
// So frames that carry little are counted, except those with which a reader makes room for more of an answer.
const (
	chatterBatch = 50
	// A frame of a body that is this long is no chatter, and so much of an answer earns its reader one more window frame.
	worthwhileBytes = 1 << 10
	mostEarned      = 1 << 16
)

// Chatter is told of some such frames. Nothing more is read from their connection until it returns.
type Chatter func(frames int)

type chatterKey struct{}

// WithChatter returns a context for a server's connection.
func WithChatter(conn context.Context, heard Chatter) context.Context {
	return context.WithValue(conn, chatterKey{}, heard)
}

type chatter struct {
	heard  Chatter // or nil
	frames int
	earned atomic.Int64
}

func (c *chatter) noteSent(h *frameHeader) {
	if h.kind() == dataFrame && c.earned.Load() < mostEarned {
		c.earned.Add(int64(2 + h.length()/worthwhileBytes)) // the stream has a window, and so has the connection
	}
}

func (c *chatter) noteRead(h *frameHeader) {
	switch {
	case c.heard == nil, h.kind() == dataFrame && h.length() >= worthwhileBytes:
	case h.kind() == windowFrame && c.earned.Load() > 0:
		c.earned.Add(-1)
	default:
		if c.frames++; c.frames == chatterBatch {
			c.frames = 0
			c.heard(chatterBatch)
		}
	}
}
