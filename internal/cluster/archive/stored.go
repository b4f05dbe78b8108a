package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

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
		return a.picturesCutAt(ctx, cutMs(moment))
	})
	if err != nil {
		return nil, err
	}
	for _, p := range pictures {
		if found := p.At(moment); found != nil {
			return found, nil
		}
	}
	return nil, ErrNotKept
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

func (a *Archive) picturesCutAt(ctx context.Context, clockMs int64) ([]*shown.Picture, error) {
	seal, err := a.closingAt(ctx, clockMs)
	if seal == nil {
		return nil, err
	}
	if seal.PreviousMs >= stretchOf(clockMs) && seal.PreviousMs >= a.wantedFromMs()+expiryMarginMs {
		if _, err := a.seal(ctx, seal.PreviousMs); err != nil {
			return nil, fmt.Errorf("%w: %w", errMissing, err)
		}
	}
	if kept, found := a.leftovers.decoded.find(func(d decoded) bool { return d.archive == a && d.startMs == seal.StartMs }); found {
		return kept.pictures, nil
	}
	done, err := a.admit(ctx, a.searching)
	if err != nil {
		return nil, err
	}
	defer done()
	pace := a.requestPace()
	pictures, err := a.readPictures(ctx, seal, func() { pace.Yield(ctx) })
	if err == nil {
		a.leftovers.decoded.put(decoded{a, seal.StartMs, pictures})
	}
	return pictures, err
}

// readPictures returns nil for a stretch of the first version, which kept no tracks.
func (a *Archive) readPictures(ctx context.Context, seal *shelf.Seal, beforeStep func()) (pictures []*shown.Picture, err error) {
	err = a.readTracks(ctx, seal.StartMs, func(file io.ReaderAt, bytes int64) (err error) {
		pictures, err = shown.Read(file, bytes, beforeStep)
		return err
	})
	return pictures, err
}

// readTracks calls read with a stretch's tracks, if it has any, and again if they had to be repaired.
func (a *Archive) readTracks(ctx context.Context, startMs int64, read func(file io.ReaderAt, bytes int64) error) error {
	_, err := readWhole(ctx, a, startMs, func(seal *shelf.Seal) (*shelf.Seal, error) {
		if seal.Tracks == nil {
			return seal, nil
		}
		file, err := a.shelf.OpenTracks(seal)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if err := read(file, seal.Tracks.Bytes); err != nil {
			return nil, errors.Join(err, a.shelf.Check(seal)) // the library does not always pass on why
		}
		return seal, nil
	})
	return err
}

// decoded is the pictures of one stretch.
type decoded struct {
	archive  *Archive
	startMs  int64
	pictures []*shown.Picture
}
