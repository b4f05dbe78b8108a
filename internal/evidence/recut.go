package evidence

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/coast"
)

// When a coast is cut into other regions, the cluster deals its stored tracks and its reports out to the new ones. An older
// export then has the same content in other pictures, and in another order. So it is held against the cluster's a whole
// second at a time, and what agrees is copied.

var errDiffers = errors.New("it differs from the cluster's")

func (e *export) copyPictures(ctx context.Context, to io.Writer) error {
	var all []region
	if _, err := e.regions(ctx, func(_ region, listed []region) bool { all = listed; return false }); err != nil {
		return err
	}
	line, _ := e.claimed.lines.ReadBytes('\n') // if a line is cut short or left over, the checksums differ
	for timeMs := (e.FromMs + 999) / 1000 * 1000; timeMs <= e.ToMs; timeMs += 1000 {
		var pictures []api.Picture
		for ; ; line, _ = e.claimed.lines.ReadBytes('\n') {
			var own api.Picture
			if json.Unmarshal(line, &own) != nil || own.TimeMs != timeMs {
				break
			}
			e.table.add(&own)
			if _, err := to.Write(line); err != nil {
				return err
			}
			pictures = append(pictures, own)
		}
		if err := e.checkSecond(ctx, timeMs, pictures, all); err != nil {
			return err
		}
	}
	return nil
}

// checkSecond requires that every track of some pictures rounds to a stored one, and that they lack none in the area.
func (e *export) checkSecond(ctx context.Context, timeMs int64, pictures []api.Picture, all []region) error {
	whole, ids := api.Picture{TimeMs: timeMs}, map[string]bool{}
	for _, own := range pictures {
		whole.Tracks = append(whole.Tracks, own.Tracks...)
	}
	for i := range whole.Tracks {
		ids[whole.Tracks[i].ID] = true
	}
	stored := api.Picture{TimeMs: timeMs, Stored: true}
	for _, r := range all {
		mayShow := func(t api.Track) bool {
			return r.Bounds.MayShow(coast.Bounds{West: t.Lon, South: t.Lat, East: t.Lon, North: t.Lat})
		}
		if !e.showsTracks(r, all) && !slices.ContainsFunc(whole.Tracks, mayShow) {
			continue
		}
		genuine, err := e.picture(ctx, r.ID, timeMs)
		if errors.Is(err, errNotKept) {
			continue
		} else if err != nil {
			return err
		}
		isAnother := func(own api.Picture) bool { return own.Version != genuine.Version || own.Revision != 0 || own.Final }
		if !genuine.Stored || slices.ContainsFunc(pictures, isAnother) {
			return errDiffers
		}
		e.claimed.stored++
		stored.Tracks = append(stored.Tracks, slices.DeleteFunc(genuine.Tracks, func(t api.Track) bool { return !ids[t.ID] && !e.Box.Contains(t.Lat, t.Lon) })...)
	}
	slices.SortFunc(stored.Tracks, func(a, b api.Track) int { return strings.Compare(a.ID, b.ID) })
	stored.Seal()
	if e.Stored { // both sides are rounded already
		whole.Stored = true
		slices.SortFunc(whole.Tracks, func(a, b api.Track) int { return strings.Compare(a.ID, b.ID) })
		whole.Seal()
	}
	if e.Stored && whole.Digest != stored.Digest || !e.Stored && !roundsTo(whole, &stored) {
		return errDiffers
	}
	return nil
}

func (e *export) copyReports(ctx context.Context, to io.Writer) error {
	file, err := e.recut.Open(reportsFile)
	if err != nil {
		return err
	}
	defer file.Close()
	own, genuine := lineCounts{}, lineCounts{}
	err = eachLine(io.TeeReader(file, to), func(line []byte) error { _, err := own.Write(line); return err })
	if err := errors.Join(err, e.listReports(ctx, genuine)); err != nil {
		return err
	}
	if !maps.Equal(own, genuine) {
		return errDiffers
	}
	return nil
}

// lineCounts takes one line in each write, and counts it by its hash.
type lineCounts map[[sha256.Size]byte]int

func (c lineCounts) Write(line []byte) (int, error) {
	c[sha256.Sum256(bytes.TrimSpace(line))]++
	return len(line), nil
}
