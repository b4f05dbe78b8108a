package share

import "context"

// Room says whether a holder can afford to be sent an answer now, which its reader may keep for long. Readers that share a
// token and are slow each keep another picture. So they wait for room, and then share the next one, where otherwise one would be cut off.
type Room func(answer []byte, reader Pace) bool

// Pace is what is known of a reader.
type Pace int

// Those that are known to be slow leave room for those that may be quick.
const (
	Untried Pace = iota
	Slow
	Quick
)

type roomKey struct{}

// WithRoom returns a context for one of the holder's requests.
func WithRoom(request context.Context, room Room) context.Context {
	return context.WithValue(request, roomKey{}, room)
}

// HasRoom asks a request's Room, if it has one. A quick reader never waits.
func HasRoom(request context.Context, answer []byte, reader Pace) bool {
	room, bounded := request.Value(roomKey{}).(Room)
	return !bounded || room(answer, reader) || reader == Quick
}
