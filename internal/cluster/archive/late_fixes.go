package archive

import (
	"cmp"
	"context"
	"io"

	"coastpic/api"
	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/remote"
	"coastpic/internal/sector"
)

// inLaterFiles reads the files after a search's times that have late fixes of those times. A fix may come 18 hours after it was taken.
func (s *trailSearch) inLaterFiles(ctx context.Context, restMs int64, read func(file io.ReaderAt, bytes int64) error) error {
	wanted := shown.LateFixes{Search: s.search}
	if wanted.ToMs >= restMs {
		return nil
	}
	done, err := s.admit(ctx, s.searchingFrom(s.search.FromMs))
	if err != nil {
		return err
	}
	defer done()
	lastMs, pace := min(restMs, sector.CutMs(wanted.ToMs+remote.KeptMs, sector.FinalRevision)+stretchMs), s.requestPace()
	hourMs, places := int64(0), shown.Places{}
	for stretch, err := range s.stretches(ctx, max(stretchOf(wanted.ToMs), s.fromMs), shelf.Forward) {
		if err != nil || stretch.StartMs > lastMs {
			return err
		}
		if catalogue.HourOf(stretch.StartMs) != hourMs {
			hourMs, places = catalogue.HourOf(stretch.StartMs), wanted.In(stretch.vessels)
		}
		indexed, place := stretch.vessels != nil, placeOf(stretch.StartMs)
		if indexed && (place < places.First || place > places.Last) {
			continue
		}
		pace.Yield(ctx)
		err = s.readTracks(ctx, stretch.StartMs, func(file io.ReaderAt, bytes int64) error {
			if may, err := wanted.MayBeIn(file, bytes); !may {
				return err
			}
			return read(file, bytes)
		})
		if !isGone(err) && cmp.Or(ctx.Err(), err) != nil {
			return cmp.Or(ctx.Err(), err)
		}
		if err != nil && indexed {
			s.found.Lack(stretch.StartMs-remote.KeptMs-stretchMs, wanted.ToMs, api.NotKept)
		}
	}
	return nil
}
