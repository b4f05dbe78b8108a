package archive

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/sector"
)

// Stored returns the tracks of a second's revision 0 or final, whatever rules made them.
func (a *Archive) Stored(ctx context.Context, timeMs int64, revision int) (*shown.Picture, error) {
	if err := a.checkBegun(); err != nil {
		return nil, err
	}
	moment := shown.Moment{TimeMs: timeMs, Final: revision != 0}
	if revision != Newest && revision != RevisionOf(moment) || !a.hasCut(timeMs, RevisionOf(moment)) {
		return nil, ErrNotKept
	}
	if p := a.recent.find(moment); p != nil {
		return p, nil
	}
	pictures, err := share(ctx, &a.recomputing, fmt.Sprint("stored ", moment), func(ctx context.Context) ([]*shown.Picture, error) {
		return a.picturesAround(ctx, moment)
	})
	if err != nil {
		return nil, err
	}
	if found := pictureAt(pictures, moment); found != nil {
		return found, nil
	}
	return nil, ErrNotKept
}

func pictureAt(pictures []*shown.Picture, m shown.Moment) *shown.Picture {
	for _, p := range pictures {
		if found := p.At(m); found != nil {
			return found
		}
	}
	return nil
}

func (a *Archive) hasCut(timeMs int64, revision int) bool {
	return timeMs > 0 && timeMs%1000 == 0 && timeMs <= a.clockMs.Load() && sector.CutMs(timeMs, revision) <= a.clockMs.Load()
}

// closingAt returns the first stretch whose clock reaches a time, which made the cuts of that time. It is nil if that is still open.
func (a *Archive) closingAt(ctx context.Context, clockMs int64) (*shelf.Seal, error) {
	if _, restMs := a.recent.list(); clockMs > restMs {
		return nil, nil
	}
	seal, err := a.atOrAfter(ctx, stretchOf(clockMs))
	if seal != nil && seal.ClockMs < clockMs {
		seal, err = a.atOrAfter(ctx, seal.StartMs+stretchMs)
	}
	if seal == nil {
		return nil, cmp.Or(err, errMissing)
	}
	return seal, err
}

// storingAt returns the stretch that has the tracks of the cuts of some time, or nil if that is still open.
func (a *Archive) storingAt(ctx context.Context, clockMs int64) (*shelf.Seal, error) {
	seal, err := a.closingAt(ctx, clockMs)
	if seal != nil && seal.PreviousMs >= stretchOf(clockMs) && seal.PreviousMs >= a.wantedFromMs()+folder.ExpiryMarginMs {
		if _, err := a.seal(ctx, seal.PreviousMs); err != nil {
			return nil, fmt.Errorf("%w: %w", errMissing, err)
		}
	}
	return seal, err
}

// picturesAround returns those of a moment's stretch. Only that one has its tracks, unless another has just been asked for, as by a replay.
func (a *Archive) picturesAround(ctx context.Context, m shown.Moment) ([]*shown.Picture, error) {
	seal, err := a.storingAt(ctx, cutMs(m))
	if seal == nil {
		return nil, err
	}
	kept, found := a.leftovers.decoded.find(func(d decoded) bool { return d.archive == a && d.startMs == seal.StartMs })
	if found && (kept.only == shown.Moment{} || kept.only == m) {
		return kept.pictures, nil
	}
	done, err := a.admit(ctx, a.searchingFrom(seal.StartMs))
	if err != nil {
		return nil, err
	}
	defer done()
	read, wanted, pace := decoded{archive: a, startMs: seal.StartMs}, shown.Selection{}, a.requestPace()
	if !found {
		read.only, wanted.Moments = m, func(other shown.Moment) bool { return other == m }
	}
	read.pictures, err = a.readPictures(ctx, seal, wanted, func() { pace.Yield(ctx) })
	if err == nil {
		a.leftovers.decoded.take(func(d decoded) bool { return d.archive == a && d.startMs == seal.StartMs })
		a.leftovers.decoded.put(read)
	}
	return read.pictures, err
}

// readPictures returns nil for a stretch that has no tracks.
func (a *Archive) readPictures(ctx context.Context, seal *shelf.Seal, wanted shown.Selection, beforeStep func()) (all []*shown.Picture, err error) {
	err = a.readTracks(ctx, seal.StartMs, func(file io.ReaderAt, bytes int64) (err error) {
		all, err = shown.ReadSome(file, bytes, wanted, beforeStep)
		return err
	})
	return all, err
}

// readTracks calls read with a stretch's tracks, if it has any, and again if they had to be repaired.
func (a *Archive) readTracks(ctx context.Context, startMs int64, read func(file io.ReaderAt, bytes int64) error) error {
	_, err := readWhole(ctx, a, startMs, func(seal *shelf.Seal) (*shelf.Seal, error) {
		if seal.Tracks == nil {
			return seal, nil
		}
		return seal, a.shelf.ReadTracks(seal, read)
	})
	return err
}

// decoded is the pictures of one stretch.
type decoded struct {
	archive  *Archive
	startMs  int64
	pictures []*shown.Picture
	only     shown.Moment // if it is set, the others lack their tracks
}
