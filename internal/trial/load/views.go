package load

import (
	"math"
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/trial/truth"
)

// Mix is how many consoles there are of each kind.
type Mix struct {
	Coast     int // on 12,000 vessels, which is all of the full coast
	Strait    int
	Local     int // on about 500 vessels, around one site after another
	Whole     int // on the whole coast, reading whole pictures
	Revisions int // on the strait as well, reading every revision as whole pictures
}

const coastViewVessels, localViewVessels = 12_000, 500

func (m Mix) total() int { return m.Coast + m.Strait + m.Local + m.Whole + m.Revisions }

// view is what one console looks at.
type view struct {
	box                      coast.Bounds
	strait, whole, revisions bool
}

// view returns the view of one of the consoles. It is the same in every share.
func (m Mix) view(index int, c coast.Coast, strait coast.Bounds, vessels []truth.Vessel) view {
	aroundSite := func(place, of, count int) view {
		return view{box: boxAround(c.Sites[place*len(c.Sites)/of], count, vessels, c.Bounds)}
	}
	switch {
	case index < m.Coast:
		return aroundSite(index, m.Coast, coastViewVessels)
	case index < m.Coast+m.Local:
		return aroundSite(index-m.Coast, m.Local, localViewVessels)
	case index < m.Coast+m.Local+m.Whole:
		return view{box: c.Bounds, whole: true}
	case strait.Check() != nil: // the scenario has none
		strait = c.Bounds
	}
	return view{box: strait, strait: true, revisions: index >= m.total()-m.Revisions}
}

// boxAround returns the least square, centred on a site, that holds a number of vessels.
func boxAround(site coast.Site, count int, vessels []truth.Vessel, whole coast.Bounds) coast.Bounds {
	if len(vessels) <= count {
		return whole
	}
	// A larger sea is sampled, or thousands of consoles would hold the sites up for a minute.
	stride := max(1, len(vessels)/coastViewVessels)
	scale, reachesM := geo.ScaleAt(site.Lat), make([]float64, len(vessels)/stride)
	count /= stride
	for i := range reachesM {
		v := &vessels[i*stride]
		reachesM[i] = max(math.Abs(v.Lat-site.Lat)*scale.NorthM, math.Abs(geo.WrapLon(v.Lon-site.Lon))*scale.EastM)
	}
	slices.Sort(reachesM)
	lat, lon := reachesM[count]/scale.NorthM, min(179, reachesM[count]/scale.EastM)
	return coast.Bounds{
		West: geo.WrapLon(site.Lon - lon), South: max(-90, site.Lat-lat),
		East: geo.WrapLon(site.Lon + lon), North: min(90, site.Lat+lat),
	}
}
