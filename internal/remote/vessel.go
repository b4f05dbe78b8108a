package remote

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// A track is drawn once for a turn of turnMs, with an ellipse that holds to its end. The blocks' turns begin in different seconds.
const turnMs = 30_000

// turn is one of a block's.
type turn struct {
	number  int64
	phaseMs int64
}

func turnAt(key uint16, timeMs int64) turn {
	phaseMs := int64(key) % (turnMs / 1000) * 1000
	return turn{(timeMs + phaseMs) / turnMs, phaseMs}
}

func (t turn) endMs() int64 { return (t.number+1)*turnMs - t.phaseMs }

// View is all that a track depends on, besides its fixes and its turn. Views are compared, to see whether a drawing still serves.
type View struct {
	layout *coast.Layout
	sector int
	barred string // each site between two zero bytes
}

// ViewOf returns that of one of a layout's sectors, in which some sites' fixes do not count.
func ViewOf(layout *coast.Layout, sector int, barred []string) View {
	if len(barred) == 0 {
		return View{layout: layout, sector: sector}
	}
	return View{layout, sector, "\x00" + strings.Join(slices.Compact(slices.Sorted(slices.Values(barred))), "\x00") + "\x00"}
}

func (v View) bars(site string) bool {
	return v.barred != "" && strings.Contains(v.barred, "\x00"+site+"\x00")
}

func (v View) holds(lat, lon float64) bool { return v.layout.SectorAt(lat, lon) == v.sector }

// isLeft reports whether a box about some place reaches into another sector.
func (v View) isLeft(s *api.State, eastM, northM float64) bool {
	if len(v.layout.Sectors) == 1 {
		return false
	}
	scale := geo.ScaleAt(s.Lat)
	east, north := min(eastM/scale.EastM, 89), northM/scale.NorthM
	box := coast.Bounds{West: geo.WrapLon(s.Lon - east), South: s.Lat - north, East: geo.WrapLon(s.Lon + east), North: s.Lat + north}
	for _, region := range v.layout.Regions {
		if region.Sector != v.sector && region.Bounds.Overlaps(box) {
			return true
		}
	}
	return false
}

// vessel is a track, and its fixes, and the one that it rests on.
type vessel struct {
	api.Track
	fixes  []fix
	lead   *fix
	region int
}

// vesselsOf appends those of some fixes, which are in order of vessel. It keeps the list, and changes it.
func (v View) vesselsOf(vessels []vessel, fixes []fix, turn turn) []vessel {
	fixes = slices.DeleteFunc(fixes, func(f fix) bool { return f.superseded || f.fixMs+KeptMs < turn.endMs()-turnMs || v.bars(f.site) })
	sources := make([]api.Source, len(fixes))
	for len(fixes) > 0 {
		count := leading(fixes, func(f *fix) bool { return f.mmsi == fixes[0].mmsi && f.seat == fixes[0].seat })
		vessels = append(vessels, v.vesselOf(fixes[:count], sources[:count:count], turn))
		fixes, sources = fixes[count:], sources[count:]
		if last := len(vessels) - 1; last > 0 && vessels[last-1].MMSI == vessels[last].MMSI {
			vessels[last-1].Flags |= api.MMSIConflict
			vessels[last].Flags |= api.MMSIConflict
		}
	}
	return vessels
}

// vesselOf gives all the weight to the first copy of the newest fix.
func (v View) vesselOf(fixes []fix, sources []api.Source, turn turn) vessel {
	place := 0
	for i := range fixes {
		f := &fixes[i]
		sources[i] = api.Source{Site: f.site, Label: f.label, TimeMs: f.timeMs}
		if cmp.Or(cmp.Compare(f.fixMs, fixes[place].fixMs), cmp.Compare(fixes[place].timeMs, f.timeMs)) > 0 {
			place = i
		}
	}
	lead := &fixes[place]
	sources[place].Weight = 1
	t := api.Track{
		ID: idOf(lead.mmsi, lead.seat), MMSI: lead.mmsi, Existence: lead.existence, HeadingDeg: lead.headingDeg, Status: lead.status,
		SeenMs: lead.seenMs, Flags: api.Remote | api.Unconfirmed, Sources: sources, Witnesses: 1,
	}
	t.State, t.BoundM = lead.reckon(turn)
	for i := range fixes {
		if p := &fixes[i].particulars; *p != (api.Particulars{}) && (t.Particulars == nil || i == place) {
			t.Particulars = p
		}
	}
	if alerts.IsCall(&api.Report{MMSI: t.MMSI, Status: t.Status}) {
		t.Flags |= api.Distress
	}
	if v.isLeft(&t.State, math.Sqrt(chiSquare99*t.Cov[gaussian.EE]), math.Sqrt(chiSquare99*t.Cov[gaussian.NN])) {
		t.Flags |= api.Border
	}
	return vessel{t, fixes, lead, v.layout.Locate(t.Lat, t.Lon)}
}

// timeMs is when its newest fix came.
func (v *vessel) timeMs() int64 { return v.lead.timeMs }
