package archive

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// longestRangeMs bounds one request for stored pictures, which keeps its place until it has been read.
const longestRangeMs = 60_000

var errStillComputing = errors.New("this node's replica has yet to compute some of that time: try again")

// ServeStored answers GET /v1/regions/{region}/pictures from this node's replica of the region's sector.
func (h *History) ServeStored(w http.ResponseWriter, r *http.Request) {
	box, err := boxParameter(r)
	revision := r.URL.Query().Get("revision")
	if err == nil && revision != "" && revision != "0" {
		err = errors.New("give revision=0, or leave it out for the finals: no other revision is stored")
	}
	fromMs, _ := timeParameter(r, "from_ms", 0) // what is no number becomes 0
	toMs, _ := timeParameter(r, "to_ms", 0)
	if err == nil && (fromMs <= 0 || toMs < fromMs || toMs-fromMs > longestRangeMs) {
		err = errors.New("give from_ms and to_ms in Unix milliseconds, in order, and at most a minute apart")
	}
	if err != nil {
		answer.Errorf(w, http.StatusBadRequest, "%v", err)
		return
	}
	var within func(lat, lon float64) bool
	if box != nil {
		within = box.Contains
	}
	layout := h.Layout()
	h.serveLines(w, r, layout, OfTracks, func(a *Archive, region int, _, _ int64, lines *bufio.Writer) error {
		return a.storedBetween(r.Context(), fromMs, toMs, revision == "", box, func(stored *shown.Picture) error {
			picture := PictureOf(stored, layout, region, within)
			picture.Seal()
			_, err := lines.Write(append(picture.AppendJSON(lines.AvailableBuffer()), '\n'))
			return err
		})
	})
}

// PictureOf returns a region's part of a stored picture, without its digest. If within is not nil, it has only those tracks.
func PictureOf(stored *shown.Picture, layout *coast.Layout, region int, within func(lat, lon float64) bool) *api.Picture {
	revision := RevisionOf(stored.Moment)
	layout = layout.At(cutMs(stored.Moment))
	index := layout.Regions[region].Sector
	return &api.Picture{
		Region: layout.Regions[region].ID, TimeMs: stored.TimeMs, Version: sector.Version(stored.TimeMs, revision), Revision: revision,
		Final: stored.Final, Stored: true, Unheard: stored.Unheard, MissedMs: stored.MissedMs,
		Tracks: stored.Tracks(func(lat, lon float64) bool {
			return (within == nil || within(lat, lon)) && layout.RegionAt(index, lat, lon) == region
		}),
	}
}

// storedBetween calls each for the finals or the revisions 0 of some seconds, in order. They may lack the tracks outside a box, which may be nil.
// It leaves out those that were never shown, or are not kept, or are not cut yet, and fails for any other.
func (a *Archive) storedBetween(
	ctx context.Context, fromMs, toMs int64, final bool, box *coast.Bounds, each func(*shown.Picture) error,
) error {
	if err := a.checkBegun(); err != nil {
		return err
	}
	done, err := a.admit(ctx, a.searchingFrom(fromMs))
	if err != nil {
		return err
	}
	defer done()
	wanted := shown.Selection{Box: box, Moments: func(m shown.Moment) bool { return m.Final == final && fromMs <= m.TimeMs && m.TimeMs <= toMs }}
	pace, read := a.requestPace(), new(shelf.Seal)
	var pictures []*shown.Picture // of the stretch that was last read
	m := shown.Moment{TimeMs: (min(fromMs, a.clockMs.Load()+1) + 999) / 1000 * 1000, Final: final}
	for ; m.TimeMs <= toMs && a.hasCut(m.TimeMs, RevisionOf(m)) && err == nil; m.TimeMs += 1000 {
		if cutMs(m) > read.ClockMs {
			if err := a.awaitComputed(ctx, cutMs(m)); err != nil {
				return err
			}
			pictures, _ = a.recent.list() // first, so that a stretch which closes meanwhile is not missed
		}
		if cutMs(m) > read.ClockMs && pictureAt(pictures, m) == nil {
			seal, err := a.storingAt(ctx, cutMs(m))
			if seal != nil {
				read = seal
				pictures, err = a.readPictures(ctx, seal, wanted, func() { pace.Yield(ctx) })
			}
			if err != nil {
				return err
			}
		}
		if p := pictureAt(pictures, m); p != nil {
			err = each(p)
		}
	}
	return err
}

// awaitComputed returns once the replica has handed over the cut of some time, if it made one.
func (a *Archive) awaitComputed(ctx context.Context, cutMs int64) error {
	for began := time.Now(); cutMs > a.recent.sealedThroughMs() && a.owed.has(cutMs); {
		if time.Since(began) > maxWait || !sleep.For(ctx, lookAgainAfter/2) {
			return cmp.Or(ctx.Err(), errStillComputing)
		}
	}
	return nil
}
