package state

import (
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/integrity"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scratch"
)

// Moment is what every stage knows of the time and the sites.
type Moment struct {
	Second
	ClosedMs  int64 // no more reports can come for times up to this
	Knowledge Knowledge
	Learns    bool
	AnyMoving bool              // of the sites
	Forgotten int               // the ids of missing vessels that there is no room for
	Floors    []local.SlipFloor // by site
	Monitor   *integrity.Monitor
	Hulls     Allowances
	Watchers  []Watcher
	Covers    func() []Watcher // of every radar and camera, with only its place and range
	Excerpt   *Excerpt
	Contested []int32 // the places of vessels that are not awake, and whose ids another has claimed
}

// Origin returns the site whose track a local track of some site repeats, or else that site. One match may be chance, but a new local track
// has shown nothing else.
func Origin(t *local.Track, site int32, now *Moment) int32 {
	if c := &t.Copying; (c.IsProven() || c.Matches >= local.ExactMatch && t.TimeMs-t.SinceMs < local.SettledMs) && uint(c.Of) < uint(len(now.Sites)) {
		return c.Of
	}
	if c := &t.Copying; c.Shadowing > 0 && uint(c.Shadowed) < uint(len(now.Sites)) {
		return c.Shadowed
	}
	return site
}

// Numbers returns the sites' places, by id.
func (m *Moment) Numbers() map[string]int {
	numbers := make(map[string]int, len(m.Sites))
	for number := range m.Sites {
		numbers[m.Sites[number].ID] = number
	}
	return numbers
}

// AsSent returns where a local track's report puts its vessel now, with no correction.
func (m *Moment) AsSent(t *local.Track) gaussian.Point {
	return m.PointOf(t.Report, t.TimeMs, m.TimeMs)
}

// Meridian is where longitudes are measured from, so that they can simply be subtracted.
func (m *Moment) Meridian() float64 { return m.Sites[0].Lon }

// SetPoint sets a point to where a report of one time puts its vessel at another, and returns the scale at the report.
func (m *Moment) SetPoint(point *gaussian.Point, r *scan.Reading, fromMs, toMs int64) geo.Scale {
	scale := geo.ScaleAt(r.Lat)
	point.Lat, point.Lon, point.Ve, point.Vn = r.Lat, geo.WrapLon(r.Lon-m.Meridian()), r.Ve, r.Vn
	point.Advance(float64(toMs-fromMs)/1000, scale)
	return scale
}

// PointOf returns where a report of one time puts its vessel at another.
func (m *Moment) PointOf(r *scan.Reading, fromMs, toMs int64) (point gaussian.Point) {
	m.SetPoint(&point, r, fromMs, toMs)
	return point
}

// MoveAlike reports whether two estimates that differ by d may have the same velocity, give or take a slow drift.
func MoveAlike(d gaussian.Vector, a, b *gaussian.Matrix) bool {
	const driftMps, gate = 1, 10
	return a.Speed().Plus(1, b.Speed()).Plus(1, gaussian.Round(driftMps*driftMps)).Distance(d.U, d.V) < gate
}

// SiteNumber returns the place of the site with some id, or -1.
func (m *Moment) SiteNumber(id string) int {
	return slices.IndexFunc(m.Sites, func(site coast.Site) bool { return site.ID == id })
}

// HeardMs returns the time up to which a site whose newest scan has some time has said all that it will.
func (m *Moment) HeardMs(newestMs int64) int64 {
	const scanSlackMs = 1500
	return max(newestMs, m.OverMs()-scanSlackMs)
}

// OverMs is ClosedMs, unless a live step reads a final from before an outage. No report comes as late as that is old.
func (m *Moment) OverMs() int64 {
	const longestLeadMs = 15_000
	return max(m.ClosedMs, m.TimeMs-longestLeadMs)
}

// Place returns a point's latitude and longitude.
func (m *Moment) Place(p *gaussian.Point) (lat, lon float64) {
	return max(-90, min(90, p.Lat)), geo.WrapLon(p.Lon + m.Meridian())
}

// IsTurnOf spreads a review of numbered things over the seconds. Errors change slowly, so looking more often would learn little.
func (m *Moment) IsTurnOf(number int64) bool { return IsTurnAt(m.TimeMs, number) }

// IsTurnAt is Moment.IsTurnOf, for any time.
func IsTurnAt(timeMs, number int64) bool { return (timeMs/scan.SecondMs+number)%ReviewEveryS == 0 }

// ReviewEveryS is the time between two turns of one thing.
const ReviewEveryS = 3

// IsWatchedAt reports whether some radar or camera at work has a point within its range.
func (m *Moment) IsWatchedAt(p *gaussian.Point) bool {
	return scratch.HasAny(m.Watchers, func(w *Watcher) bool {
		_, within := w.CellOf(p)
		return within
	})
}

// SightOf returns the way from a site's mast to a point.
func (m *Moment) SightOf(site int32, p *gaussian.Point, scale geo.Scale) gaussian.Vector {
	mast := m.MastOf(int(site))
	return p.From(&gaussian.Point{Lat: mast.Lat, Lon: mast.Lon}, scale)
}
