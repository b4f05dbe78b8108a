package promises

import (
	"fmt"
	"strings"

	"coastpic/api"
	"coastpic/internal/region"
)

// track is what is kept of one in a final: enough to find it in another region's, and to say where.
type track struct {
	id       string
	lat, lon float32
	sources  int // how many of its picture's are its own, after those of the tracks before it
}

func tracksOf(got *api.Picture) []track {
	tracks := make([]track, len(got.Tracks))
	for i := range got.Tracks {
		t := &got.Tracks[i]
		tracks[i] = track{strings.Clone(t.ID), float32(t.Lat), float32(t.Lon), len(t.Sources)}
	}
	return tracks
}

// shownTrack is a track in its picture.
type shownTrack struct {
	*track
	in *picture
}

func (t shownTrack) String() string {
	return fmt.Sprintf("%s in %s (%.5f, %.5f; %d sources)", t.id, t.in.region, t.lat, t.lon, t.sources)
}

// listing is the track that lists a label, and the age of the report.
type listing struct {
	shownTrack
	ageMs int32
}

// unseenFinals returns, for each region, the finals that fell due during the run and were not served in it.
func (r *record) unseenFinals(due Timeline) [][]pictureName {
	unseen := make([][]pictureName, len(r.layout.Regions))
	for index, tile := range r.layout.Regions {
		for _, second := range due {
			if name := (pictureName{tile.ID, second.TimeMs, region.FinalRevision}); r.shows(index, second.TimeMs) && r.pictures[name] == nil {
				unseen[index] = append(unseen[index], name)
			}
		}
	}
	return unseen
}

// checkSeams puts the regions' finals together, second by second. A vessel that two of them show has one id
// twice, or else two ids that rest on the same labels: so a change of name cannot hide it.
func (r *record) checkSeams(f *findings) {
	byID, byLabel := map[string]shownTrack{}, map[source]listing{}
	for timeMs := r.startMs; timeMs <= r.endMs; timeMs += 1000 {
		clear(byID)
		clear(byLabel)
		for _, tile := range r.layout.Regions {
			if contents := r.pictures[pictureName{tile.ID, timeMs, region.FinalRevision}]; len(contents) > 0 {
				contents[0].checkIDs(byID, f)
				contents[0].checkVessels(byLabel, f)
			}
		}
	}
}

func (p *picture) checkIDs(byID map[string]shownTrack, f *findings) {
	f.examined(EachIDOnce, len(p.tracks))
	for i := range p.tracks {
		own := shownTrack{&p.tracks[i], p}
		if other, shown := byID[own.id]; shown {
			f.broken(EachIDOnce, "the finals of %d have %v and %v", p.timeMs, other, own)
		}
		byID[own.id] = own
	}
}

// checkVessels takes two tracks for one vessel if they share half of the labels of either. Fewer than that
// are nearly always two vessels side by side, between which the regions have placed a label differently.
func (p *picture) checkVessels(byLabel map[source]listing, f *findings) {
	f.examined(EachVesselOnce, len(p.tracks))
	f.examined(EachReportOnce, len(p.tracks))
	sources := p.sources
	for i := range p.tracks {
		own, rival, labels, reports := shownTrack{&p.tracks[i], p}, shownTrack{}, 0, 0
		for _, one := range sources[:own.sources] {
			label := source{label: one.label, site: one.site} // a region that has lost copies lists an older report
			if other, shown := byLabel[label]; shown && other.in != p && other.id != own.id {
				if rival, labels = other.shownTrack, labels+1; other.ageMs == one.ageMs {
					reports++
				}
			}
			byLabel[label] = listing{own, one.ageMs}
		}
		if sources = sources[own.sources:]; labels > 0 && 2*labels >= min(own.sources, rival.sources) {
			f.broken(EachVesselOnce, "in the finals of %d, %v shares %d labels with %v", p.timeMs, own, labels, rival)
		}
		if reports > 0 {
			f.broken(EachReportOnce, "in the finals of %d, %v shares %d reports with %v", p.timeMs, own, reports, rival)
		}
	}
}
