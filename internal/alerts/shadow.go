package alerts

import (
	"slices"

	"coastpic/api"
)

// A dark vessel that passes behind an island comes back as a new track, with nothing to say who it
// is but its motion. It is linked to a lost one only if neither could be taken for any other.
const (
	longestShadowMs = 300_000
	// A new track is tried between these ages: its speed has settled, and it is still new.
	youngestMs, oldestMs = 5000, 15_000
	mostCandidates       = 512 // on each side
)

func (f *fleet) linkAcrossShadows() {
	newcomers, missing := f.newcomers(), f.lately()
	suitors := make([]int, len(newcomers)) // how many missing vessels fit each newcomer
	fits := make([][]int, len(missing))
	for m, place := range missing {
		for n, i := range newcomers {
			if f.lost[place].Vessel.fits(&f.tracks[i].State, f.timeMs) {
				fits[m], suitors[n] = append(fits[m], n), suitors[n]+1
			}
		}
	}
	for m, place := range missing {
		if len(fits[m]) != 1 || suitors[fits[m][0]] != 1 {
			continue
		}
		heir, returned := newcomers[fits[m][0]], *f.lost[place]
		if f.hasStandIn(&returned.Vessel, f.tracks[heir].ID) {
			continue
		}
		returned.ReturnedAs = f.tracks[heir].ID
		f.lost[place] = &returned
		f.join(heir, &returned.Vessel)
		f.vessels[heir].reacquire(f.timeMs)
	}
}

func (f *fleet) newcomers() (places []int) {
	for i := range f.vessels {
		ageMs := f.timeMs - f.vessels[i].BornMs
		if ageMs >= youngestMs && ageMs <= oldestMs && f.tracks[i].MMSI == 0 {
			places = append(places, i)
		}
	}
	return places[:min(len(places), mostCandidates)]
}

// lately returns the places of the vessels that may yet come out of a shadow, newest first.
func (f *fleet) lately() (places []int) {
	for i, l := range slices.Backward(f.lost) {
		if f.timeMs-l.LostMs > longestShadowMs || len(places) == mostCandidates {
			break
		}
		if l.ReturnedAs == "" && l.LostMs-l.Vessel.BornMs >= establishedMs {
			places = append(places, i)
		}
	}
	return places
}

// hasStandIn reports whether some track but one is where a missing vessel should be, and moves as it did.
// The vessel was then a second track of that one, or is hidden in its echo.
func (f *fleet) hasStandIn(v *vessel, except string) bool {
	const radiusM = 300
	for j := range f.grid.near(v.expected(f.timeMs), radiusM) {
		t := &f.tracks[j]
		// A broadcast says just where its hull is, so one that is clear of the place is only passing.
		passing := broadcasts(t) && positionOf(&t.State).distanceM(v.expected(f.timeMs)) > float64(lengthM(t)/2)+alongsideM/2
		if t.ID != except && !passing && v.fits(&t.State, f.timeMs) {
			return true
		}
	}
	return false
}

// fits reports whether a state is where the vessel would be, moving as it did. The vessel is
// allowed a change of velocity in proportion to its speed.
func (v *vessel) fits(now *api.State, timeMs int64) bool {
	const sigmas, manoeuvre = 2.5, 0.1
	const widestM = 25 // or a track that is wide for its hull, or for a doubt, would fit every vessel near it
	then, gapS := &v.Fix, secondsOf(timeMs-v.SeenMs)
	changeMps := vector{sigmaMps(then), sigmaMps(now)}.length() + float64(manoeuvre*speedOf(then))
	if velocityOf(now).minus(velocityOf(then)).length() > sigmas*changeMps {
		return false
	}
	run := velocityOf(then).plus(velocityOf(now)).times(gapS / 2)
	missM := positionOf(then).to(positionOf(now)).minus(run).length()
	return missM <= sigmas*vector{sigmaM(then) + min(sigmaM(now), widestM), changeMps * gapS / 2}.length()
}
