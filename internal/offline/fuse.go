package offline

import (
	"cmp"
	"context"
	"errors"
	"iter"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/recording"
	"coastpic/internal/sector"
)

// Output is where [Fuse] sends what it makes, and what it reads besides the recording.
type Output struct {
	// Picture gets revision 0 and the final of each second from the first scan to the last, for each
	// region once it has had a track. The middle of a long silence, which has no tracks, is left out.
	Picture func(Sealed) error
	// Acknowledgement gets one for each entry, numbered from 1. Its Error is set if the entry is unusable.
	Acknowledgement func(number int, ack *api.Acknowledgement) error
	// Alert, unless it is nil, gets each alert when it is raised and when it ends.
	Alert func(api.Alert, *sector.Cut) error
	// Mail and Restless are as in Options.
	Mail     map[int]MailExport
	Restless bool
	// Spent, unless it is nil, gets each arrival once its memory is no longer needed.
	Spent func(*api.Arrival)
}

// Fuse runs a coast over a whole recording. If the recording cannot be read to its end, what was
// read is still fused before the error is returned.
func Fuse(ctx context.Context, layout *coast.Layout, arrivals iter.Seq2[*api.Arrival, error], workers int, out Output) error {
	chosen := &selection{write: out.Picture, hasTracks: map[string]bool{}}
	run := New(layout, Options{Workers: workers, OnPicture: chosen.add, OnAlert: out.Alert, Mail: out.Mail, Restless: out.Restless})
	chosen.run = run
	f := feeder{run: run, out: out}
	var unreadable error
	for arrival, err := range arrivals {
		if bad, ok := errors.AsType[*recording.BadEntryError](err); ok {
			err = f.refuse(bad.Err)
		} else if unreadable = err; unreadable != nil {
			break
		} else {
			err = f.take(arrival)
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	err := f.finish()
	if _, panicked := errors.AsType[*sector.StepError](err); err != nil && !panicked {
		return err
	}
	return errors.Join(unreadable, err, chosen.finish())
}
