package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/sector"
)

// ErrBusy says that to answer now would delay more urgent work.
var ErrBusy = errors.New("there are no cores to spare for this picture: ask again shortly")

// ErrStoreFailed says that a past picture is kept in a store outside the cluster, which cannot be read.
var ErrStoreFailed = errors.New("that second is kept in the store, which cannot be read just now: see coastpic status")

var errPanicked = fmt.Errorf("%w: the step that was to make it panicked", ErrNotKept)

var errFinalLate = errors.New("that second's final is late, after an outage or for want of a neighbour's mail: ask again shortly, or for revision 0")

var errNoNews = errors.New("no late report has changed this region since the revision that the stream has had")

// answer answers a question from this node's own replica.
func (h *Hub) answer(ctx context.Context, q question) (answer []byte, err error) {
	if h.sectorOf(q.Region).window.reach(ctx, q.Version).newest() < q.Version {
		return nil, errOutOfReach
	}
	t, err := h.lookUp(ctx, q)
	if err != nil {
		return nil, err
	}
	switch {
	case q.Kind == wholePicture && q.RecentOnly:
		return h.revise(ctx, t, t.since(q.Streamed))
	case q.Kind == wholePicture:
		return inTurn(ctx, h, t, t.sealed)
	case q.Kind == bearingLines:
		return inTurn(ctx, h, t, t.bearings)
	case q.Kind == compactPicture:
		return h.frame(ctx, q.Region, t)
	}
	picture, err := h.pictureFor(ctx, t, q)
	if err != nil {
		return nil, err
	}
	switch q.Kind {
	case explanation:
		return h.explain(ctx, q, t, picture)
	case matchingTracks:
		return within(ctx, h, deadline.In(deadline.Revision), answerTimeout, func() ([]byte, error) { return q.Search.in(picture) })
	default:
		return nil, fmt.Errorf("node %s knows no question %q: run one release on all nodes", h.config.Node, q.Kind)
	}
}

// lookUp finds the cut that a question is about, in the window or else in the history.
func (h *Hub) lookUp(ctx context.Context, q question) (*tile, error) {
	if q.Version.timeMs() == q.TimeMs {
		window := h.sectorOf(q.Region).window
		if window.owes(q.Version) {
			return nil, errFinalLate
		}
		t, absent := window.find(q.Version, q.Region)
		if t != nil {
			return t, nil
		} else if absent && q.Revision == 0 {
			return nil, ErrNeverPublished
		} else if absent {
			return nil, ErrNotKept
		}
	}
	if q.RecentOnly {
		return nil, ErrNotKept
	}
	if q.MayBeStored || q.Kind == compactPicture || q.Kind == matchingTracks { // neither has sources, or needs more than a centimetre
		if t, err := recall(ctx, h.config.Stored, q); !errors.Is(err, ErrNotKept) && (err != nil || !t.cut.LacksRemote) {
			return t, err
		}
	}
	return recall(ctx, h.config.History, q)
}

func recall(ctx context.Context, past Past, q question) (*tile, error) {
	if past == nil {
		return nil, ErrNotKept
	}
	cut, err := past(ctx, q.Region, q.TimeMs, q.Revision)
	if errors.Is(err, ErrNotKept) && !errors.Is(err, ErrNeverPublished) {
		return nil, ErrNotKept
	} else if err != nil {
		return nil, err
	}
	return &tile{stamp: stamp(cut.Version), recalled: true, cut: &cut}, nil
}

// frame returns a tile's compact form, which is made once for all the nodes.
func (h *Hub) frame(ctx context.Context, region int, t *tile) (frame []byte, err error) {
	t.framing.Lock()
	defer t.framing.Unlock()
	if t.frame != nil {
		return t.frame, nil
	}
	header := compact.Header{Region: h.config.Layout().Regions[region].ID, TimeMs: t.timeMs(), Version: int64(t.stamp), Revision: t.revision(), Final: t.final()}
	t.frame, err = inTurn(ctx, h, t, func() ([]byte, error) {
		tracks, unheard, err := t.tracks()
		part := t.remotePart()
		if err != nil {
			return nil, err
		}
		return encodeClusters(header, unheard, len(tracks), h.asKept(region, t, tracks), part), nil
	})
	return t.frame, err
}

// asKept rounds tracks as history does. A version's frame may be made from either, and must be the same.
func (h *Hub) asKept(region int, t *tile, tracks []api.Track) iter.Seq[*api.Track] {
	if t.recalled && t.cut.Stored {
		return (&api.Picture{Tracks: tracks}).EachTrack
	}
	layout := h.config.Layout().At(sector.CutMs(t.timeMs(), t.revision()))
	index := layout.Regions[region].Sector
	return shown.AsKept(tracks, func(lat, lon float64) bool { return layout.RegionAt(index, lat, lon) == region })
}

// revise draws a revision for streams, as urgently as its news deserves. A late scan must show within 2 s, so the revision of its own second
// goes even before the final step. If cores are short, those of the seconds after are the ones to be left out.
func (h *Hub) revise(ctx context.Context, t *tile, news sector.News) ([]byte, error) {
	due := h.due(t.stamp)
	patience := min(time.Until(due), deadline.Revision)
	switch left := h.left(t.stamp); {
	case news == sector.NoNews:
		return nil, errNoNews
	case news == sector.OlderScans:
		patience = max(left-deadline.Picture, idleWithin) // it must not hold up the stream's next
	case left >= 0:
		due, patience = deadline.In(max(left-deadline.Revision+deadline.LateScan, deadline.Picture)), deadline.Revision
	}
	return within(ctx, h, due, patience, t.sealed)
}

// idleWithin is enough to get a turn on a node that has nothing else to do.
const idleWithin = 20 * time.Millisecond

// left is how long a version has until a revision that was cut with it is due.
func (h *Hub) left(s stamp) time.Duration {
	return deadline.Revision - time.Duration(h.config.NowMs()-sector.CutMs(s.timeMs(), s.revision()))*time.Millisecond
}

// due returns when a recent version is due at its readers. A revision that is as good as late has only idle cores, so
// that a node which has fallen behind spends the rest on catching up.
func (h *Hub) due(s stamp) time.Time {
	switch left := h.left(s); {
	case s.revision() == 0:
		return deadline.In(deadline.Picture)
	case s.final() && left > -deadline.Past: // nothing will make up for it
		return deadline.In(left)
	case left < deadline.Picture:
		return deadline.In(deadline.Past)
	default:
		return deadline.In(left)
	}
}

// inTurn does some work on a tile. Only a recent revision 0 or final is still begun once it is overdue. Readers choose
// how many of the others there are, and overdue work goes before all else.
func inTurn[T any](ctx context.Context, h *Hub, t *tile, work func() (T, error)) (result T, err error) {
	due, patience := h.due(t.stamp), answerTimeout
	if t.recalled {
		due, patience = deadline.In(deadline.Past), deadline.Past
	} else if !t.eager() {
		patience = min(time.Until(due), deadline.Revision)
	}
	return within(ctx, h, due, patience, work)
}

// within does some work in its turn, if that comes within some patience.
func within[T any](ctx context.Context, h *Hub, due time.Time, patience time.Duration, work func() (T, error)) (result T, err error) {
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if h.config.Queue.Do(waiting, due, func() { result, err = work() }) != nil {
		h.metrics.turnedAway.Inc()
		return result, cmp.Or(ctx.Err(), ErrBusy)
	}
	return result, err
}

// whole returns a tile's picture, in its turn.
func (h *Hub) whole(ctx context.Context, t *tile) (*api.Picture, error) {
	return inTurn(ctx, h, t, t.picture)
}
