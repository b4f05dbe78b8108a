package promises

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"unique"

	"coastpic/api"
	"coastpic/internal/sector"
)

// trackID takes one word: a run has millions of tracks, and few ids.
type trackID = unique.Handle[string]

// track is what is kept of one in a picture: enough to find it in another region's or second's, and to say where.
type track struct {
	id        trackID
	lat, lon  float32
	sources   int32 // how many of its picture's are its own, after those of the tracks before it
	border    bool
	remote    bool
	plainShip bool
}

func (t track) String() string { return fmt.Sprintf("%s (%.5f, %.5f)", t.id.Value(), t.lat, t.lon) }

// renaming is one entry of a track's `was` or `maybe_was`.
type renaming struct {
	was, is trackID
	maybe   bool
}

func tracksOf(got *api.Picture) (tracks []track, renamings []renaming) {
	tracks = make([]track, len(got.Tracks))
	for i := range got.Tracks {
		t := &got.Tracks[i]
		tracks[i] = track{unique.Make(t.ID), float32(t.Lat), float32(t.Lon), int32(len(t.Sources)), t.Flags&api.Border != 0, t.Flags&api.Remote != 0, isPlainShip(t)}
		for k, was := range slices.Concat(t.Was, t.MaybeWas) {
			renamings = append(renamings, renaming{unique.Make(was), tracks[i].id, k >= len(t.Was)})
		}
	}
	return tracks, renamings
}

// shownTrack is a track in its picture.
type shownTrack struct {
	*track
	in *picture
}

func (t shownTrack) String() string {
	return fmt.Sprintf("%s in %s (%.5f, %.5f; %d sources)", t.id.Value(), t.in.region, t.lat, t.lon, t.sources)
}

// listing is the track that lists a label, and the age of the report.
type listing struct {
	shownTrack
	ageMs int32
}

// unseenFinals returns the finals that fell due during the run and were not served in it, in order of time.
func (r *record) unseenFinals(due Timeline) (unseen []pictureName) {
	for _, second := range due {
		for _, tile := range r.layout.Regions {
			if name := (pictureName{tile.ID, second.TimeMs, sector.FinalRevision}); r.pictures[name] == nil {
				unseen = append(unseen, name)
			}
		}
	}
	return unseen
}

// chart puts the regions' pictures of one revision together, second by second.
type chart struct {
	*record
	revision int
	scans    [][]*scan // by site, in order of time
	// These go back through all earlier seconds.
	byID    map[trackID]career
	byLabel map[source]listing // the last
	vessels map[int32]bool     // the true ones of which a report is listed
	whole   map[int64]bool     // the seconds of which every region's picture was had

	tracks                                              int
	idTwice, vesselTwice, reportTwice, missing, renamed Finding
	straddling                                          Finding // the doubles whose two tracks are in different sectors, and not flagged
	lostIDs                                             Finding // those of the renamed that were past their youth, and that the truth bears out
}

// career is an id's last showing, and the time of its first.
type career struct {
	shownTrack
	firstMs int64
}

// checkWholePictures holds the regions' pictures of one revision, put together, to showing each vessel once. It
// returns what is only counted: any tracker now and then loses a vessel or its name.
func (r *record) checkWholePictures(f *findings) (counted []Finding) {
	var charts [sector.FinalRevision + 1]*chart
	var charting sync.WaitGroup
	for revision := range charts {
		charting.Go(func() { charts[revision] = r.chart(revision) })
	}
	charting.Wait()
	first, final := charts[0], charts[sector.FinalRevision]
	for _, c := range charts {
		f.add(c.row(EachIDOnce, c.idTwice), c.row(EachVesselOnce, c.vesselTwice), c.row(EachReportOnce, c.reportTwice))
	}
	f.add(final.row(IDsLast, final.lostIDs), final.row(NoneDropped, final.missing))
	unheard := r.checkBorderFlags(f)
	f.unshown = append(final.findUnshown(f), final.findUnshownVessels(f)...)
	counted = []Finding{first.row(firstRenamesOpenly, first.renamed), final.row(finalRenamesOpenly, final.renamed)}
	if len(r.layout.Sectors) > 1 {
		counted = append(counted, first.row(firstOnOneSide, first.straddling), final.row(finalOnOneSide, final.straddling), unheard)
	}
	return counted
}

func (c *chart) row(promise Promise, breaches Finding) Finding {
	breaches.Promise, breaches.Examined = promise, c.tracks
	return breaches
}

func (r *record) chart(revision int) *chart {
	c := &chart{
		record: r, revision: revision, scans: r.scansInOrder(),
		byID: map[trackID]career{}, byLabel: map[source]listing{}, vessels: map[int32]bool{}, whole: map[int64]bool{},
	}
	for timeMs := r.startMs; timeMs <= r.endMs; timeMs += 1000 {
		var pictures []*picture
		c.whole[timeMs] = true
		for _, tile := range r.layout.Regions {
			if contents := r.pictures[pictureName{tile.ID, timeMs, revision}]; len(contents) > 0 {
				pictures = append(pictures, contents[0])
			} else {
				c.whole[timeMs] = false
			}
		}
		c.enterSecond(pictures)
	}
	return c
}

func (c *chart) enterSecond(pictures []*picture) {
	var successions []succession
	for _, p := range pictures {
		c.tracks += len(p.tracks)
		sources := c.shelf.take(p.sources)
		for i := range p.tracks {
			own := shownTrack{&p.tracks[i], p}
			if former, found := c.predecessor(own, sources[:own.sources]); found {
				labels := sources[:own.sources]
				c.checkGap(former, own, labels)
				if former.id != own.id {
					successions = append(successions, succession{former, own, c.oneVessel(former, own, labels), c.isOwedThroughout(former, own, labels)})
				}
			}
			c.enterID(own)
			c.enterLabels(own, sources[:own.sources])
			sources = sources[own.sources:]
		}
	}
	for _, s := range successions {
		c.checkRenaming(s)
	}
}

func (c *chart) enterID(own shownTrack) {
	last, shown := c.byID[own.id]
	if shown && last.in.timeMs == own.in.timeMs {
		c.idTwice.breach("revision %d of %d has %v and %v", c.revision, own.in.timeMs, last.shownTrack, own)
	}
	c.byID[own.id] = career{own, cmp.Or(last.firstMs, own.in.timeMs)}
}

// enterLabels takes two tracks for one vessel if they share half of the labels of either, so that a change of name cannot hide
// a double. Fewer are nearly always two vessels side by side, between which the regions have placed a label differently.
func (c *chart) enterLabels(own shownTrack, sources []source) {
	var rival shownTrack
	var labels, reports int32
	for _, one := range sources {
		other, listed := c.byLabel[one.ageless()]
		if listed && other.in.timeMs == own.in.timeMs && other.in != own.in && other.id != own.id {
			if rival, labels = other.shownTrack, labels+1; other.ageMs == one.ageMs {
				reports++
			}
		}
		c.byLabel[one.ageless()] = listing{own, one.ageMs}
		if c.revision == sector.FinalRevision {
			c.vessels[c.voyages.origin(one, own.in.timeMs)] = true
		}
	}
	if labels > 0 && c.sectorOf(own.in.pictureName) != c.sectorOf(rival.in.pictureName) {
		if !own.border && !rival.border {
			c.straddling.breach("in revision %d of %d, %v shares %d labels with %v", c.revision, own.in.timeMs, own, labels, rival)
		}
		return
	}
	if labels > 0 && 2*labels >= min(own.sources, rival.sources) {
		c.vesselTwice.breach("in revision %d of %d, %v shares %d labels with %v", c.revision, own.in.timeMs, own, labels, rival)
	}
	if reports > 0 {
		c.reportTwice.breach("in revision %d of %d, %v shares %d reports with %v", c.revision, own.in.timeMs, own, reports, rival)
	}
}

func (s source) ageless() source { return source{label: s.label, site: s.site} }
