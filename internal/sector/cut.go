package sector

import (
	"crypto/sha256"
	"encoding/hex"
	"iter"
	"slices"
	"strings"
	"sync"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/bearing"
	"coastpic/internal/coast"
	"coastpic/internal/marks"
	"coastpic/internal/remote"
	"coastpic/internal/sector/border"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/prefetch"
)

// Cut is one version of a sector's picture. What it is made from is fixed, and each region's part is computed
// when it is first asked for. Its methods are safe on any goroutine, in any order, and callers share what they return.
type Cut struct {
	TimeMs   int64
	Version  int64
	Revision int
	Final    bool
	// Tiles are the sector's regions, in the layout's order.
	Tiles []*Tile

	sites   Sites
	step    func() *tracking.Step // nil for a final in a long silence
	tracks  func() []api.Track    // the step's own, and so the neighbours' too
	side    *border.Side
	border  func() reviewed
	lack    *lack
	callers *callers
	merged  alerts.Merged
	watch   func() watched // nil but for the revision 0 of a live step's own second
	after   *state         // nil but for a final
	input   *finalInput    // likewise
	missed  bool           // see missedAfterMs

	overlay func() *marks.Overlay // of a live cut; nil if there are no marks

	sheet    func() *remote.Sheet // nil if there can be no remote vessels
	ahead    remote.LazyFixes     // nil for a final
	arrivals func() []api.Track   // nil if it has accepted no late fixes for the second

	drawLines func() error // nil if there can be no bearings
	lines     bearing.Sheet

	outOfOrder bool

	// These go with the watch.
	receipts receipts
	rulings  rulings
	heirs    []string
	backMs   int64 // when the log's last outage ended
}

// Tile is one region's part of a cut: the tracks whose positions lie in it.
type Tile struct {
	Region int // its place in the layout
	// Err computes the tracks. If it returns an error, there is no picture, and Tracks and Picture return nil.
	Err func() error
	// Tracks returns the picture's tracks but for the remote ones. They are ready before its binary form and digest are.
	Tracks func() []api.Track
	// Picture returns the picture and its binary form.
	Picture func() (*api.Picture, []byte)
	// Binary returns the binary form alone. For a revision in between, that is all that Err computes.
	Binary func() []byte
	// Since says, without drawing anything, what a revision in between has that an earlier one of its second lacks. It is nil for other cuts.
	Since func(revision int) News

	// If there may be remote vessels, Near is the tile without them, and Remote gives them. Otherwise both are nil.
	Near   *Tile
	Remote func() *remote.Part
	digest func() string
}

// News is what a revision tells a reader who has an earlier one.
type News int

// The kinds of news, from the least.
const (
	// NoNews means that no site which reports the region's vessels has had a scan accepted for the second, or one before it.
	NoNews News = iota
	// OlderScans are late ones of earlier seconds, which are also the newest that their sites have for this one.
	OlderScans
	// OwnScans are late ones of this very second. No earlier second can show them.
	OwnScans
)

func (s *Sector) finalCut() *Cut {
	c := s.newCut(s.final.timeMs, FinalRevision, s.final.step)
	c.tracks, c.border, c.after, c.callers = s.final.tracks, s.final.border, s.state(), s.final.callers
	overlay := s.overlayAt(c.TimeMs, c.step, c.tracks, c.border)
	c.tracks = s.marked(overlay, c.tracks)
	if c.input, c.merged = s.final.input, s.final.input.merged; s.Overtakes() && !s.FinalsOnly {
		c.after = s.lighten(c.after, c.TimeMs)
	}
	if c.lack = s.final.lack; len(s.post.Neighbours) > 0 {
		s.post.keepNotice(c)
	}
	c.tile(s.layout, s.index, c.sortedInto(s.layout, s.index))
	s.addBearings(c, &c.input.bearings)
	s.addRemote(c, &c.input.fixes, overlay)
	s.final.step = nil // it pins the memory before
	return c
}

func (s *Sector) liveCut(timeMs int64, revision int) *Cut {
	c := s.newCut(timeMs, revision, s.live.drawing(timeMs).step)
	c.tracks, c.border, c.lack, c.callers = s.live.tracks, s.live.border, s.live.lack, new(s.watch.Callers)
	if timeMs == s.live.timeMs {
		c.watch, c.receipts, c.rulings, c.heirs, c.backMs = s.watch.step, s.receipts, s.watch.Rulings, s.heirs(), s.post.Outage.ThroughMs
		c.overlay = s.live.overlay
		c.tile(s.layout, s.index, c.sortedInto(s.layout, s.index))
	} else {
		c.overlay = s.overlayAt(timeMs, c.step, c.tracks, c.border)
		c.redraw(s.layout, s.index, s.batches)
	}
	s.addBearings(c, new(s.bearings))
	s.addRemote(c, new(s.fixes.At(timeMs)), c.overlay)
	return c
}

func (s *Sector) newCut(timeMs int64, revision int, step func() *tracking.Step) *Cut {
	return &Cut{
		TimeMs: timeMs, Version: Version(timeMs, revision), Revision: revision, Final: revision == FinalRevision,
		sites: s.sites, step: step, side: s.side, merged: s.watch.Rulings.mergedAt(timeMs),
	}
}

// sortedInto deals out the step's own tracks to the regions.
func (c *Cut) sortedInto(layout *coast.Layout, sector int) func(region int) []api.Track {
	byRegion := link(func() [][]api.Track {
		byRegion := make([][]api.Track, len(layout.Regions))
		tracks, own := c.tracks(), layout.Sectors[sector].Regions
		if !c.hasRemote() && len(layout.Regions) == 1 && len(tracks) > 0 && len(*c.callers) == 0 { // nothing below would change them
			return [][]api.Track{slices.Clip(tracks)}
		}
		places := make([][]int32, len(byRegion))
		for i := range tracks {
			home := layout.RegionAt(sector, tracks[i].Lat, tracks[i].Lon)
			places[home] = append(places[home], int32(i))
		}
		register := c.border().Register
		parallel.Each(len(own), 1, func(k int) {
			copies := make([]api.Track, len(places[own[k]]))
			for at, i := range places[own[k]] {
				copies[at] = tracks[i]
			}
			shown := register.Shown(c.side, c.lack.doubt, c.TimeMs, copies)
			for i := range shown {
				c.callers.mark(&shown[i], c.merged, c.TimeMs)
				c.joinFixes(&shown[i])
			}
			if len(shown) > 0 {
				byRegion[own[k]] = shown
			}
		})
		return byRegion
	})
	return func(region int) []api.Track { return byRegion()[region] }
}

// redraw makes the tiles of an earlier second than the step's, which are drawn one by one.
func (c *Cut) redraw(layout *coast.Layout, sector int, batches []acceptedBatch) {
	tracksIn := func(region int) iter.Seq[*api.Track] {
		return func(yield func(*api.Track) bool) {
			register := c.border().Register
			for track := range c.redrawn(coast.Reach{Layout: layout, Sector: sector, Region: region}) {
				if !register.Shows(c.side, c.lack.doubt, c.TimeMs, track) {
					continue
				}
				c.joinFixes(track)
				if c.callers.mark(track, c.merged, c.TimeMs); !yield(track) {
					return
				}
			}
		}
	}
	c.tile(layout, sector, func(region int) (tracks []api.Track) {
		for track := range tracksIn(region) {
			track.Sources = slices.Clone(track.Sources)
			tracks = append(tracks, *track)
		}
		return tracks
	})
	if c.Eager() {
		return
	}
	// Streams want nine of these a second, and only as bytes. So each track is written while it is in the cache, and is not kept.
	for _, t := range c.Tiles {
		var binary []byte
		t.Err = sync.OnceValue(func() error {
			return try(func() { binary = c.header(layout, t.Region).SealWith(tracksIn(t.Region)) })
		})
		t.Binary = func() []byte {
			_ = t.Err()
			return binary
		}
		t.Since = func(revision int) (news News) {
			area := coast.Reach{Layout: layout, Sector: sector, Region: t.Region}
			if try(func() { news = c.newsSince(CutMs(c.TimeMs, revision), c.step().SitesIn(area), batches) }) != nil {
				return OwnScans // so that the reader learns of the panic
			}
			return news
		}
	}
}

func (c *Cut) newsSince(clockMs int64, sites []bool, batches []acceptedBatch) (news News) {
	for _, b := range slices.Backward(batches) {
		switch {
		case b.acceptedMs < clockMs:
			return news
		case b.TimeMs > c.TimeMs || b.Site >= len(sites) || !sites[b.Site]:
		case secondOf(b.TimeMs) == c.TimeMs:
			return OwnScans
		default:
			news = OlderScans
		}
	}
	return news
}

// own leaves out the tracks that a neighbour shows.
func (c *Cut) own(tracks []api.Track) []api.Track { return c.border().Own(c.side, c.TimeMs, tracks) }

func (c *Cut) tile(layout *coast.Layout, sector int, tracksIn func(region int) []api.Track) {
	for _, region := range layout.Sectors[sector].Regions {
		var tracks []api.Track
		draw := sync.OnceValue(func() error { return try(func() { tracks = tracksIn(region) }) })
		t := &Tile{Region: region, Err: draw}
		t.Tracks = func() []api.Track {
			_ = draw()
			return tracks
		}
		t.Picture = sync.OnceValues(func() (*api.Picture, []byte) {
			if draw() != nil {
				return nil, nil
			}
			picture := c.header(layout, region)
			picture.Tracks = tracks
			return picture, picture.SealWith(readAhead(tracks))
		})
		t.Binary = func() []byte {
			_, binary := t.Picture()
			return binary
		}
		c.Tiles = append(c.Tiles, t)
	}
}

// readAhead yields some tracks, and meanwhile asks memory for what the next ones point at, which lies all over the heap.
func readAhead(tracks []api.Track) iter.Seq[*api.Track] {
	const ahead = 4
	return func(yield func(*api.Track) bool) {
		for i := range tracks {
			far, near := &tracks[min(i+2*ahead, len(tracks)-1)], &tracks[min(i+ahead, len(tracks)-1)]
			prefetch.Value(far.Particulars)
			prefetch.Slice(far.Sources)
			prefetch.Text(far.ID)
			if near.Particulars != nil {
				prefetch.Text(near.Particulars.Name)
			}
			if len(near.Sources) > 0 {
				prefetch.Text(near.Sources[0].Label)
			}
			if !yield(&tracks[i]) {
				return
			}
		}
	}
}

func (c *Cut) header(layout *coast.Layout, region int) *api.Picture {
	return &api.Picture{
		Region: layout.Regions[region].ID, TimeMs: c.TimeMs, Version: c.Version, Revision: c.Revision, Final: c.Final,
		Unheard: c.Unheard(), MissedMs: c.MissedMs(), Bearings: c.linesIn(region),
	}
}

// AwakeShare is that of the cut's step, if it has one.
func (c *Cut) AwakeShare() (share float64, stepped bool) {
	if c.step == nil || c.step() == nil {
		return 0, false
	}
	return c.step().AwakeShare(), true
}

// Unheard returns the sectors whose mail the cut lacks.
func (c *Cut) Unheard() []string { return c.lack.unheard }

// MissedMs returns the newest second whose mail is known to have been missed, or 0.
func (c *Cut) MissedMs() int64 { return c.lack.missedMs() }

// RegionAt returns the region in which the cut shows a track that lies at a point.
func (c *Cut) RegionAt(lat, lon float64) int { return c.side.RegionAt(lat, lon) }

// DueMs is the time at which the cut fell due.
func (c *Cut) DueMs() int64 { return CutMs(c.TimeMs, c.Revision) }

// Eager reports whether the cut is a final, or a revision 0 that is published or has a step of its own. Every replica prepares those, read or not.
func (c *Cut) Eager() bool { return c.Revision == 0 && !c.missed || c.Watched() || c.Final }

// PassedOver reports whether the cut is a revision 0 that an outage has made useless, or one in between whose final did not come. A cluster does not publish those.
func (c *Cut) PassedOver() bool { return c.missed }

// Prepare runs the cut's step now, and any before it that have not run. Later cuts rest on them.
func (c *Cut) Prepare() {
	switch {
	case c.Final:
		c.after.sound()
		c.after.fixes.Settle(c.TimeMs)
		c.border()
	case c.Watched():
		c.watch()
		c.ahead.Get()
	default:
		c.RunStep()
	}
}

// RunStep runs the cut's own step of the tracking, and draws nothing. Err tells of a panic.
func (c *Cut) RunStep() {
	if c.step != nil {
		_ = try(func() { c.step() })
	}
}

// Err draws an eager cut. It returns a *StepError if that has no pictures, or no alerts, because a step has panicked.
func (c *Cut) Err() error {
	if c.Prepare(); c.Watched() && c.watch().failure != nil {
		return c.watch().failure
	}
	return c.Tiles[0].Err()
}

// HasPictures draws an eager cut, and reports whether that went without a panic.
func (c *Cut) HasPictures() bool { return c.Tiles[0].Err() == nil }

// NoPictures is the digest of a cut whose step has panicked.
var NoPictures = strings.Repeat("0", 2*sha256.Size)

// Digest stands for the pictures of all the regions. It is the SHA-256 of their digests, in order.
func (c *Cut) Digest() string {
	c.Prepare()
	parallel.Each(len(c.Tiles), 1, func(i int) { c.Tiles[i].Digest() })
	hash := sha256.New()
	for _, t := range c.Tiles {
		if t.Digest() == "" {
			return NoPictures
		}
		hash.Write([]byte(t.Digest()))
	}
	return hex.EncodeToString(hash.Sum(nil))
}

// Audit returns what the sector knew about its sites at a final.
func (c *Cut) Audit() []api.SiteAudit {
	if memory := c.after.sound(); memory != nil {
		return memory.Audit(c.sites.At(c.TimeMs))
	}
	return nil
}

// AuditShown returns the audit that consoles had beside a revision 0: that of the newest final before it.
func (c *Cut) AuditShown() []api.SiteAudit {
	if c.step == nil || c.step() == nil || c.step().Final() == nil {
		return nil
	}
	return c.step().Final().Audit(c.sites.At(c.TimeMs))
}

// Report returns the report, as it was sent, that one of the picture's sources names.
func (c *Cut) Report(source api.Source) (api.Report, bool) {
	site, known := c.sites.places[source.Site]
	if !known || c.step == nil || c.step() == nil {
		return api.Report{}, false
	}
	return c.step().Report(c.sites.numbers[site], source.Label, source.TimeMs)
}
