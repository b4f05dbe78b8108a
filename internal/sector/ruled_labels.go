package sector

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/geo"
)

// A ruling holds while the sites keep its labels. The fusion cannot tell that alone, since it forgets its local tracks at an upgrade, a skip
// or a long silence, and has none for a vessel that is yet to cross the border. Nor will the label alone do: a site may give it to
// another vessel. So the sector follows each ruled label's reports, for as long as they go on from one another.

const (
	// After a longer gap, a label's last report says nothing about where its next should be.
	longestReckonedMs = 180_000
	// After a gap, labels that lie this near and move this much alike are still what the operator saw.
	companyGapMs, companyM, companyMps = 10_000, 500, 2
	// That is no longer so once a label has missed this many steps. Its site has let it go, and may give it to a neighbour.
	mostMissed = 60
)

// fix is the newest report of a ruled label that is surely of the vessel that the operator saw.
type fix struct {
	TimeMs int64 `json:"time_ms"`
	// State is zero while that is the operator's own report, if the act is an earlier version's and has only its identity.
	State api.State `json:"state,omitzero"`
	MMSI  uint32    `json:"mmsi,omitempty"`
	// StrayMs and Stray are the label's newest report, if that did not go on from this one.
	StrayMs int64     `json:"stray_ms,omitempty"`
	Stray   api.State `json:"stray,omitzero"`
	// EveryMs is the longest that its site has lately taken to report it again.
	EveryMs int64 `json:"every_ms,omitempty"`
	// Missed counts the steps since in which its site spoke, and the other part was reported in the sector's waters.
	Missed int `json:"missed,omitempty"`
	// Station is where a merge's label last lay beside the other part. It is nil if the two did not move alike.
	Station *station `json:"station,omitempty"`
}

// sequel takes a label for another vessel's only after more than a stray report or two.
func (t *fix) sequel() tracking.Sequel {
	const strayForMs = 5000
	return tracking.Sequel{NewestMs: t.TimeMs, Reused: t.State != api.State{} && t.StrayMs-t.TimeMs > strayForMs}
}

// reading is what one step has for a ruling, by part and label.
type reading struct {
	TimeMs  int64      `json:"time_ms"`
	Reports [2][][]fix `json:"reports"` // oldest first
	Spoke   [2][]bool  `json:"spoke"`   // the label's site has a scan in it
}

// following returns the rulings once they have read the batches of a step. Only the finals' are kept, so the order of arrival has no part in them.
func (r rulings) following(second *tracking.Second, within func(lat, lon float64) bool) rulings {
	if len(r) == 0 {
		return r
	}
	bySite := map[string][]*tracking.Batch{}
	for _, b := range slices.SortedStableFunc(slices.Values(second.Batches), func(a, b *tracking.Batch) int { return cmp.Compare(a.TimeMs, b.TimeMs) }) {
		bySite[second.Sites[b.Site].ID] = append(bySite[second.Sites[b.Site].ID], b)
	}
	r = slices.Clone(r)
	read := map[api.ReportID][]fix{}
	for i := range r {
		if r[i].holdsAt(second.TimeMs) || r[i].isJustUndoneAt(second.TimeMs) {
			news := r[i].read(second.TimeMs, bySite, read)
			r[i].keepUnsettled(news)
			r[i].follow(news, within)
		}
	}
	return r
}

// read keeps each label's reports in read, for the other rulings that name it.
func (r *ruling) read(timeMs int64, bySite map[string][]*tracking.Batch, read map[api.ReportID][]fix) reading {
	news := reading{TimeMs: timeMs}
	for part, labels := range r.Parts {
		for _, label := range labels {
			label.TimeMs = 0
			if _, done := read[label]; !done {
				read[label] = fixesIn(bySite[label.Site], label.Label)
			}
			news.Reports[part], news.Spoke[part] = append(news.Reports[part], read[label]), append(news.Spoke[part], len(bySite[label.Site]) > 0)
		}
	}
	return news
}

func (r *ruling) follow(news reading, within func(lat, lon float64) bool) {
	reports := news.Reports
	for part := range r.Parts {
		r.Fixes[part] = r.fixesOf(part)
		others := sync.OnceValue(func() []fix {
			return slices.Concat(slices.Concat(reports[1-part]...), r.Fixes[1-part], straysOf(r.Fixes[1-part]))
		})
		expected := slices.ContainsFunc(reports[1-part], func(fixes []fix) bool {
			return slices.ContainsFunc(fixes, func(other fix) bool { return within(other.State.Lat, other.State.Lon) })
		})
		for k := range r.Parts[part] {
			last := &r.Fixes[part][k]
			if expected && news.Spoke[part][k] {
				last.Missed++
			}
			for _, next := range reports[part][k] {
				switch {
				case next.TimeMs <= last.TimeMs:
				case last.goesOnAs(&next, others):
					next.Station, next.EveryMs = last.Station, last.everyMsAfter(&next)
					*last = next
				default:
					last.StrayMs, last.Stray = next.TimeMs, next.State
				}
			}
		}
	}
	if !r.Split {
		r.noteStations()
	}
}

// straysOf lets two labels find each other after a gap, though their sites never report in the same second.
func straysOf(fixes []fix) (strays []fix) {
	for _, t := range fixes {
		if stray := (fix{TimeMs: t.StrayMs, State: t.Stray}); t.StrayMs != 0 && t.mayReturnAs(&stray) {
			strays = append(strays, stray)
		}
	}
	return strays
}

// Fixes returns what some sources of a cut's tracks said, for a merge or a split to begin from. One that is not found is zero.
func (c *Cut) Fixes(reports []api.ReportID) (fixes []api.Fix) {
	fixes = make([]api.Fix, len(reports))
	for k, id := range reports {
		if report, found := c.Report(api.Source{Site: id.Site, Label: id.Label, TimeMs: id.TimeMs}); found {
			fixes[k] = api.Fix{TimeMs: id.TimeMs, State: report.State, MMSI: report.MMSI}
		}
	}
	return fixes
}

// firstFixes are the act's own. A label may never be reported again for its vessel, so its next report cannot stand in for them.
func firstFixes(act *api.Act) (fixes [2][]fix) {
	for part, side := range act.Tracks {
		for k := 0; k < len(side.Fixes) && len(side.Fixes) == len(side.Reports); k++ {
			given := &side.Fixes[k]
			fixes[part] = append(fixes[part], fix{TimeMs: min(given.TimeMs, act.EffectMs), State: given.State, MMSI: given.MMSI})
		}
	}
	if act.Kind == api.Merge {
		setFirstStations(fixes)
	}
	return fixes
}

// fixesOf returns a part's fixes in a list of their own.
func (r *ruling) fixesOf(part int) []fix {
	if len(r.Fixes[part]) == len(r.Parts[part]) {
		return slices.Clone(r.Fixes[part])
	}
	var first []fix
	for _, report := range r.Parts[part] {
		first = append(first, fix{TimeMs: min(report.TimeMs, r.FromMs)})
	}
	return first
}

func fixesIn(batches []*tracking.Batch, label string) (fixes []fix) {
	key := tracking.KeyOf(label)
	for _, b := range batches {
		if report, found := b.Report(key); found {
			fixes = append(fixes, fix{TimeMs: b.TimeMs, State: report.State, MMSI: report.MMSI})
		}
	}
	return fixes
}

// goesOnAs reports whether a label's next report can be of the same vessel, by its own course or by the other part's reports.
// It asks for those only after a gap.
func (t *fix) goesOnAs(next *fix, others func() []fix) bool {
	if t.leadsTo(next) {
		return !t.hasGapBefore(next) || !t.isOffStationAs(next, others())
	}
	return t.mayReturnAs(next) && next.keepsCompany(others()) && !t.isOffStationAs(next, others())
}

// hasGapBefore reports whether a site may have let a label go before its next report. One that reports slowly has not done so each time.
func (t *fix) hasGapBefore(next *fix) bool {
	return next.TimeMs-t.TimeMs > max(companyGapMs, t.EveryMs*5/2)
}

// everyMsAfter lets the interval grow only by steps, or one gap would make a slow site of a quick one, and hide the next gap.
func (t *fix) everyMsAfter(next *fix) int64 {
	return max(min(next.TimeMs-t.TimeMs, 2*t.EveryMs+companyGapMs/2), t.EveryMs*3/4)
}

// leadsTo reports whether a label's later report can be of the same vessel.
func (t *fix) leadsTo(next *fix) bool {
	switch {
	case t.MMSI != 0 && next.MMSI != 0:
		return t.MMSI == next.MMSI
	case next.TimeMs-t.TimeMs > longestReckonedMs:
		return false
	}
	return t.reaches(next, max(t.TimeMs, t.StrayMs), float64(t.speedMps()/2))
}

// mayReturnAs reports whether a label's report after a gap can be of the same vessel, however that has turned.
func (t *fix) mayReturnAs(next *fix) bool {
	renamed := t.MMSI != 0 && next.MMSI != 0 && t.MMSI != next.MMSI
	if renamed || t.Missed > mostMissed || next.TimeMs-t.TimeMs <= companyGapMs {
		return false
	}
	return t.reaches(next, t.TimeMs, t.speedMps()+next.speedMps())
}

// reaches reports whether a vessel could be at a later report, if it has strayed from its course since some time at up to some speed.
func (t *fix) reaches(next *fix, sinceMs int64, strayMps float64) bool {
	const slackM, slackMps, sigmas = 100, 1, 4
	if t.State == (api.State{}) {
		return true
	}
	gapS := float64(next.TimeMs-sinceMs) / 1000
	return t.missM(next) <= slackM+float64((slackMps+strayMps)*gapS)+float64(sigmas*t.sigmaM(next))
}

// sigmaM is that of the way between two reports.
func (t *fix) sigmaM(other *fix) float64 {
	return math.Sqrt(t.State.Cov[0] + t.State.Cov[4] + other.State.Cov[0] + other.State.Cov[4])
}

func (t *fix) speedMps() float64 { return lengthOf(t.State.Ve, t.State.Vn) }

// keepsCompany reports whether a report lies beside one of the other part's, and moves as that does.
func (t *fix) keepsCompany(others []fix) bool {
	return slices.ContainsFunc(others, func(other fix) bool {
		return t.isOfATimeWith(other) && t.missM(&other) <= companyM && t.movesLike(&other)
	})
}

func (t *fix) movesLike(other *fix) bool {
	return lengthOf(t.State.Ve-other.State.Ve, t.State.Vn-other.State.Vn) <= companyMps+t.unsureMps(other)
}

// unsureMps is how far the velocities in two reports of one vessel may differ: by their errors, and by a turn between their times.
func (t *fix) unsureMps(other *fix) float64 {
	const sigmas, radiansPerS = 1.5, 0.05
	sigmaMps := math.Sqrt(t.State.Cov[7] + t.State.Cov[9] + other.State.Cov[7] + other.State.Cov[9])
	return float64(sigmas*sigmaMps) + float64(radiansPerS*t.speedMps()*t.apartS(other))
}

func (t *fix) apartS(other *fix) float64 { return math.Abs(float64(other.TimeMs-t.TimeMs)) / 1000 }

// missM is how far another report lies from where this one's course leads.
func (t *fix) missM(other *fix) float64 { return lengthOf(t.wayTo(other)) }

func (t *fix) wayTo(other *fix) (eastM, northM float64) {
	scale, gapS := geo.ScaleAt(t.State.Lat), float64(other.TimeMs-t.TimeMs)/1000
	eastM = float64(geo.WrapLon(other.State.Lon-t.State.Lon)*scale.EastM) - float64(t.State.Ve*gapS)
	northM = float64((other.State.Lat-t.State.Lat)*scale.NorthM) - float64(t.State.Vn*gapS)
	return eastM, northM
}

func lengthOf(east, north float64) float64 {
	return math.Sqrt(float64(east*east) + float64(north*north))
}
