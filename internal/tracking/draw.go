package tracking

import (
	"math"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/tracking/fuse"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/scene"
)

// draw fuses some vessels at a time. It leaves out those that had no report by then.
func (s *Step) draw(timeMs int64, listings []listing) []api.Track {
	const usualLabelBytes, fetchedTogether = 4, 16
	heardMs := make([]int64, len(s.now.Sites))
	for site := range heardMs {
		heardMs[site] = s.now.heardMs(s.newestScanMs(site, timeMs))
	}
	tracks := make([]api.Track, len(listings))
	parallel.Ranges(len(listings), 128, func(first, end int) {
		// Go clears what it allocates. A little at a time, that is still in the cache when it is filled.
		count := 0
		for k := first; k < end; k++ {
			count += len(listings[k].members)
		}
		p := painter{Step: s, timeMs: timeMs, heardMs: heardMs, sources: make([]api.Source, 0, count)}
		p.letters.Grow(usualLabelBytes * count)
		for k := first; k < end; k++ {
			if (k-first)%fetchedTogether == 0 {
				p.fetch(listings[k:min(k+fetchedTogether, end)])
			}
			p.paint(&tracks[k], &listings[k])
		}
	})
	return slices.DeleteFunc(tracks, func(t api.Track) bool { return t.ID == "" })
}

// painter fuses one vessel after another, with one scratch space.
type painter struct {
	*Step
	timeMs  int64
	heardMs []int64 // by site

	sources []api.Source    // of all its tracks, end to end
	letters strings.Builder // of their labels, which lie together for whoever encodes them

	inputs    []input
	estimates []fuse.Estimate
	fuser     fuse.Fuser
	ahead     []*Reading
	fetched   float64 // means nothing
}

// input is one of a vessel's strands, as it was at the time that is drawn.
type input struct {
	strand
	member
	standing  scene.Standing
	broadcast bool
	fused     int // its place among the estimates, or none
	info      gaussian.Matrix
}

// An ellipse may be this much larger than the least possible, for the sake of accuracy.
const (
	darkBudget, broadcastBudget = 1.17, 1.12
)

// fetch reads ahead in some vessels' strands, and then in their reports. They lie all over the memory, and short loops
// let the waits overlap.
func (p *painter) fetch(listings []listing) {
	ahead, sum := p.ahead[:0], 0.0
	for k := range listings {
		for _, m := range listings[k].members {
			t := p.memory.strand(m)
			ahead, sum = append(ahead, t.report), sum+float64(t.updatedMs)+float64(t.offset[1])
		}
	}
	if p.timeMs == p.now.TimeMs { // or else most are newer than those that will be drawn
		for _, report := range ahead {
			sum += report.touch()
		}
	}
	p.ahead, p.fetched = ahead, sum
}

func (p *painter) paint(track *api.Track, l *listing) {
	p.recall(l)
	standing := p.sift()
	if len(p.inputs) == 0 {
		return
	}
	origin, scale := p.expected(l, p.timeMs)
	track.Sources = p.list(l.vessel, &origin)
	budget := darkBudget
	if !l.vessel.dark {
		budget = broadcastBudget
	}
	mean, cov, weights := p.fuser.Fuse(p.estimates, budget)
	if p.timeMs != p.now.TimeMs && max(math.Abs(mean.E), math.Abs(mean.N)) >= redrawnWithinM {
		return
	}
	origin.Move(mean, scale)
	cov.AddRound(l.vessel.doubtM2, 0)
	track.State = api.State{Ve: origin.Ve, Vn: origin.Vn, Cov: cov}
	track.Lat, track.Lon = p.now.place(&origin)
	dropNegativeZeros(&track.State)

	for k := range p.inputs {
		if in := &p.inputs[k]; in.fused != none {
			track.Sources[k].Weight, track.SeenMs = weights[in.fused], max(track.SeenMs, in.seenMs())
		}
	}
	l.vessel.describe(track)
	track.Flags |= flagIf(api.Ambiguous, l.vessel.ambiguous) | flagIf(api.Coasting, standing != scene.Current)
}

// recall sets the inputs to a vessel's strands as they were at the painter's time, and reads ahead in their reports.
func (p *painter) recall(l *listing) {
	p.inputs = slices.Grow(p.inputs[:0], len(l.members))
	for _, m := range l.members {
		if in := &p.inputs[:len(p.inputs)+1][len(p.inputs)]; p.strandAt(&in.strand, m, p.timeMs) {
			p.inputs, in.member = p.inputs[:len(p.inputs)+1], m
			p.fetched += in.report.touch()
		}
	}
}

// sift keeps the inputs that count, and returns the best standing among the vessel's own. If all of those have ended, it
// coasts on the ones that counted at its last report. Guests count only if it has something of its own.
func (p *painter) sift() scene.Standing {
	best, worst, newestMs := scene.Ended, scene.Current, int64(0)
	if len(p.inputs) > 0 && p.inputs[0].guest {
		p.inputs = p.inputs[:0]
	}
	for k := range p.inputs {
		in := &p.inputs[k]
		site, described := &p.memory.sites[in.site], &p.now.Sites[in.site]
		in.standing, in.broadcast = site.standing(&in.strand, described, p.heardMs[in.site]), site.isBroadcast(in.report, described)
		if worst = max(worst, in.standing); !in.guest {
			best, newestMs = min(best, in.standing), max(newestMs, in.timeMs)
		}
	}
	if worst == scene.Ended {
		p.inputs = slices.DeleteFunc(p.inputs, func(in input) bool {
			if best == scene.Ended {
				return newestMs > p.memory.sites[in.site].endMs(&in.strand, &p.now.Sites[in.site])
			}
			return in.standing == scene.Ended
		})
	}
	return best
}

// list returns a source for each input, as yet without weights, and sets the estimates of those that are fused.
func (p *painter) list(v *vessel, origin *gaussian.Point) []api.Source {
	start, echo := len(p.sources), p.now.blurOf(v).Plus(1, v.confusion)
	p.estimates = p.estimates[:0]
	anySound := false
	for k := range p.inputs {
		anySound = anySound || !p.inputs[k].guest && !p.inputs[k].astray
	}
	for k := range p.inputs {
		in := &p.inputs[k]
		e := p.now.estimate(&in.strand, int(in.site), in.broadcast, v, p.timeMs)
		label := in.longLabel
		if !in.key.hashed() {
			label = in.key.spell(&p.letters)
		}
		p.sources = append(p.sources, api.Source{Site: p.now.Sites[in.site].ID, Label: label, TimeMs: in.timeMs, Inflation: e.inflation, ShiftM: e.shiftM})
		if in.fused = none; in.guest || in.astray && anySound {
			continue
		}
		if !in.broadcast {
			e.cov.AddPosition(echo)
		}
		if in.broadcast || in.report.MMSI != 0 {
			e.cov.AddPosition(v.misplaced)
		}
		in.info.SetInverse(&e.cov)
		in.fused, p.estimates = len(p.estimates), append(p.estimates, fuse.Estimate{Mean: e.From(origin, e.scale), Info: &in.info, Worth: float64(in.worth)})
	}
	return slices.Clip(p.sources[start:])
}

// describe fills in what a track says besides its state and sources.
func (v *vessel) describe(track *api.Track) {
	const digits = 1e4
	track.ID, track.Existence = v.id.String(), min(math.Round(v.existence*digits), digits-1)/digits
	track.MMSI, track.Particulars, track.HeadingDeg, track.Status = v.mmsi, v.particulars, v.heading, v.status
	track.Flags = flagIf(api.Dark, v.dark) | flagIf(api.Disputed, v.disputed()) | flagIf(api.MMSIConflict, v.conflict) | flagIf(api.Distress, v.inDistress())
	for _, id := range slices.Backward(v.was[:]) {
		if id != 0 && id != v.id {
			track.Was = append(track.Was, id.String())
		}
	}
}

func flagIf(flag api.Flags, holds bool) api.Flags {
	if holds {
		return flag
	}
	return 0
}

// dropNegativeZeros makes the bytes independent of the sign of a zero, which the log does not keep.
func dropNegativeZeros(state *api.State) {
	for _, x := range []*float64{&state.Lat, &state.Lon, &state.Ve, &state.Vn} {
		if *x == 0 {
			*x = 0
		}
	}
	for i, x := range state.Cov {
		if x == 0 {
			state.Cov[i] = 0
		}
	}
}
