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
// twice, or else two ids that rest on the same report: so a change of name cannot hide it.
func (r *record) checkSeams(f *findings) {
	byID, bySource := map[string]shownTrack{}, map[source]shownTrack{}
	for timeMs := r.startMs; timeMs <= r.endMs; timeMs += 1000 {
		clear(byID)
		clear(bySource)
		for _, tile := range r.layout.Regions {
			if contents := r.pictures[pictureName{tile.ID, timeMs, region.FinalRevision}]; len(contents) > 0 {
				contents[0].checkIDs(byID, f)
				contents[0].checkVessels(bySource, f)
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

func (p *picture) checkVessels(bySource map[source]shownTrack, f *findings) {
	f.examined(EachVesselOnce, len(p.tracks))
	sources := p.sources
	for i := range p.tracks {
		own, rival, shared := shownTrack{&p.tracks[i], p}, shownTrack{}, 0
		for _, one := range sources[:own.sources] {
			if other, shown := bySource[one]; shown && other.in != p && other.id != own.id {
				rival, shared = other, shared+1
			}
			bySource[one] = own
		}
		if sources = sources[own.sources:]; shared > 0 {
			f.broken(EachVesselOnce, "in the finals of %d, %v shares %d sources with %v", p.timeMs, own, shared, rival)
		}
	}
}
