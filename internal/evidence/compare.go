package evidence

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shown"
)

// ErrUpgraded says that nothing in an export contradicts the cluster, and that not all of it can be made again.
var ErrUpgraded = errors.New("the cluster has had an upgrade or new rules since")

// ErrExpired says that the cluster can neither bear an export out nor contradict it.
var ErrExpired = errors.New("the cluster does not keep all of that time, so it cannot be made again")

// Compare makes the export again from a cluster's own record, and holds every file against that.
func (v Verified) Compare(ctx context.Context, source Source) error {
	err := v.compare(ctx, &export{Request: v.Request, source: source})
	if err == nil || errors.Is(err, ErrUpgraded) {
		return err
	}
	var kept keptTimes
	if source.decode(ctx, "/v1/history", &kept) == nil && kept.mayLack(v.Request) {
		return ErrExpired
	}
	if again := v.compare(ctx, &export{Request: v.Request, source: source, recut: v.files}); errors.Is(again, ErrUpgraded) {
		return fmt.Errorf("%w. Nor can its pictures' regions, which are not those that the cluster has now", again)
	}
	if v.signature != nil {
		return err
	}
	// The programs that did not sign also left out what other sectors had of the area.
	if again := v.compare(ctx, &export{Request: v.Request, source: source, narrow: true}); errors.Is(again, ErrUpgraded) {
		return fmt.Errorf("%w. It also lacks what other sectors have of the area: export it again", again)
	}
	return err
}

// keptTimes is what a cluster says of its history.
type keptTimes struct {
	FromMs    int64 `json:"from_ms"`
	ExpiredMs int64 `json:"expired_ms"`
	Sectors   []struct {
		Gaps          []span `json:"gaps"`
		ReportsFromMs int64  `json:"reports_from_ms"`
		TracksFromMs  int64  `json:"tracks_from_ms"`
	} `json:"sectors"`
	Unproven []span `json:"unproven"`
}

type span struct {
	FromMs int64 `json:"from_ms"`
	ToMs   int64 `json:"to_ms"`
}

// mayLack reports whether the cluster may have lost any of what an export rests on. Its alerts reach to when it was made.
func (k keptTimes) mayLack(r Request) bool {
	missing := k.Unproven
	for _, sector := range k.Sectors {
		missing = slices.Concat(missing, sector.Gaps)
		if expiredMs := max(sector.ReportsFromMs, sector.TracksFromMs); expiredMs > 0 {
			missing = append(missing, span{0, expiredMs + marginMs})
		}
	}
	overlaps := func(s span) bool { return s.FromMs <= max(r.ToMs, r.AsOfMs) && r.FromMs <= s.ToMs }
	return r.FromMs < max(k.FromMs, k.ExpiredMs) || slices.ContainsFunc(missing, overlaps)
}

func (v Verified) compare(ctx context.Context, e *export) error {
	file, err := v.files.Open(picturesFile)
	if err != nil {
		return err
	}
	defer file.Close()
	e.claimed = &claimed{lines: bufio.NewReader(file)}
	genuine, err := e.writeFiles(ctx, func(string) (io.Writer, error) { return io.Discard, nil })
	if err != nil {
		return fmt.Errorf("the cluster cannot make it again: %w", err)
	}
	differing := slices.DeleteFunc(slices.Sorted(maps.Keys(genuine)), func(name string) bool { return genuine[name] == v.sums[name] })
	lasting := func(name string) bool {
		return slices.Contains([]string{requestFile, picturesFile, tracksFile, reportsFile}, name)
	}
	if e.Stored && len(differing) > 0 && !slices.ContainsFunc(differing, lasting) {
		e.claimed.older = e.isOfOlderRules(ctx)
	}
	unchecked := "the tracks' sources"
	if e.claimed.remote {
		unchecked = "its remote tracks, the other tracks' sources"
	}
	switch upgraded := e.claimed.stored > 0 || e.claimed.older && len(differing) > 0; {
	case len(genuine) != len(v.sums), slices.ContainsFunc(differing, lasting), !upgraded && len(differing) > 0:
		return fmt.Errorf("it is not what the cluster has: %v differ, or a file was added", differing)
	case upgraded && len(differing) > 0:
		return fmt.Errorf("%w. Its reports and rounded tracks are the cluster's, but %s and %v can no longer be checked", ErrUpgraded, unchecked, differing)
	case upgraded:
		return fmt.Errorf("%w. Its reports, lists and rounded tracks are the cluster's, but %s can no longer be checked", ErrUpgraded, unchecked)
	}
	return nil
}

// claimed reads an export's pictures in step with the cluster's.
type claimed struct {
	lines  *bufio.Reader
	stored int  // of them, those that are whole on one side and rounded on the other
	older  bool // some are of other rules than the cluster runs now
	remote bool // some of the stored ones have remote tracks, which were not compared
}

// standIn returns the export's next picture in the place of the cluster's, if either rounds to the other. The tracks and the reports
// are then made from it, and so are checked too. Otherwise it returns the cluster's.
func (c *claimed) standIn(genuine *api.Picture) (_ *api.Picture, line []byte) {
	genuineLine := append(genuine.AppendJSON(nil), '\n')
	if c == nil {
		return genuine, genuineLine
	}
	line, _ = c.lines.ReadBytes('\n') // if there is none, the checksums differ
	var own api.Picture
	c.older = c.older || genuine.Stored
	if bytes.Equal(line, genuineLine) || json.Unmarshal(line, &own) != nil || !roundsTo(own, genuine) && !roundsTo(*genuine, &own) {
		return genuine, genuineLine
	}
	c.stored++
	c.remote = c.remote || slices.ContainsFunc(own.Tracks, isRemote) || slices.ContainsFunc(genuine.Tracks, isRemote)
	return &own, line
}

func isRemote(track api.Track) bool { return track.Flags&api.Remote != 0 }

// roundsTo leaves out the remote tracks, since a stored picture has one only as its fixes come.
func roundsTo(whole api.Picture, stored *api.Picture) bool {
	if slices.ContainsFunc(stored.Tracks, isRemote) {
		stored = new(*stored)
		stored.Tracks = slices.DeleteFunc(slices.Clone(stored.Tracks), isRemote)
		stored.Seal()
	}
	whole.Tracks = slices.DeleteFunc(slices.Clone(whole.Tracks), isRemote)
	// History rounds a track at a seam into its region, so each may be rounded either way.
	places := map[[2]float64]bool{}
	for _, track := range stored.Tracks {
		places[[2]float64{track.Lat, track.Lon}] = true
	}
	tracks := shown.Within(whole.Tracks, func(lat, lon float64) bool { return places[[2]float64{lat, lon}] })
	rounded := new(shown.Rounder).Round(shown.Moment{}, [][]api.Track{tracks}).Tracks(func(_, _ float64) bool { return true })
	made := api.Picture{
		Region: whole.Region, TimeMs: whole.TimeMs, Version: whole.Version, Revision: whole.Revision, Final: whole.Final, Stored: true, Tracks: rounded,
		Unheard: whole.Unheard, MissedMs: whole.MissedMs,
	}
	made.Seal()
	return stored.Stored && made.Digest == stored.Digest
}
