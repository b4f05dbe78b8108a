package offline

import (
	"cmp"
	"context"
	"errors"
	"iter"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/recording"
)

// Output is where [Fuse] sends what it makes.
type Output struct {
	// Picture gets revision 0 and the final of each second from the first scan to the last, for each
	// region once it has had a track. The middle of a long silence, which has no tracks, is left out.
	Picture func(Sealed) error
	// Acknowledgement gets one for each entry, numbered from 1. Its Error is set if the entry is unusable.
	Acknowledgement func(number int, ack *api.Acknowledgement) error
}

// Fuse runs a coast over a whole recording. If the recording cannot be read to its end, what was
// read is still fused before the error is returned.
func Fuse(ctx context.Context, layout *coast.Layout, arrivals iter.Seq2[*api.Arrival, error], workers int, out Output) error {
	chosen := &selection{write: out.Picture, hasTracks: map[string]bool{}}
	run := New(layout, Options{Workers: workers, OnPicture: chosen.add})
	chosen.run = run
	var number int
	var unreadable error
	for arrival, err := range arrivals {
		var ack *api.Acknowledgement
		if bad, ok := errors.AsType[*recording.BadEntryError](err); ok {
			ack = &api.Acknowledgement{Error: bad.Err.Error()}
		} else if unreadable = err; unreadable != nil {
			break
		} else if ack, err = run.Feed(arrival); err != nil {
			return err
		}
		number++
		if err := cmp.Or(ctx.Err(), out.Acknowledgement(number, ack)); err != nil {
			return err
		}
	}
	if err := run.Finish(); err != nil {
		return err
	}
	return errors.Join(unreadable, chosen.finish())
}
