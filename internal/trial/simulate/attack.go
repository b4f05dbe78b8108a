package simulate

import (
	"math"
	"slices"

	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/simulate/tracker"
	"coastpic/internal/trial/simulate/world"
	"coastpic/internal/trial/truth"
)

// attacker alters a hostile radar's tracks on their way out. Unlike a site's tracker it may look at
// the truth, since an attacker may know as much.
type attacker struct {
	truth.Fault
	random  chance.Stream
	sensor  *sensor
	victims []victim // chosen at the first scan of its spell
}

// victim is a vessel under attack, or the one near which a ghost first appears.
type victim struct {
	vessel  int32
	towards plane.Vector // the way that it is moved, or that its ghost sets out
	ghost   plane.Motion
	ghostMs int64
	miss    plane.Vector // the error that makes its ghost look measured, in sigmas
}

// newAttacker returns nil for a site that is not hostile.
func newAttacker(p plan, s *sensor, seed uint64) *attacker {
	i := slices.IndexFunc(p.Faults, func(f truth.Fault) bool { return f.Kind.IsAttack() })
	if i < 0 {
		return nil
	}
	return &attacker{Fault: p.Faults[i], random: chance.New(seed, "attack", p.index), sensor: s}
}

func (a *attacker) alter(tracks []tracker.Track, w *world.World, timeMs int64) []tracker.Track {
	if !a.ActiveAt(timeMs) {
		return tracks
	}
	if a.victims == nil {
		a.choose(tracks, timeMs)
	}
	for i := range a.victims {
		v := &a.victims[i]
		motion := w.Vessel(v.vessel).Ago(w.NowMs - timeMs)
		switch a.Kind {
		case truth.Pull:
			tracks = a.pull(tracks, v, motion, timeMs)
		case truth.Drag:
			a.drag(tracks, v, timeMs)
		case truth.Ghost:
			tracks = append(tracks, a.ghost(v, timeMs))
		case truth.Veto:
			const vagueM, vagueMps = 150, 5
			tracks = a.pile(tracks, v, tracker.Track{Estimate: round(motion, vagueM, vagueMps), SeenMs: timeMs})
		default: // a heap
			const usualM, usualMps, existence = 15, 1, 0.95
			tracks = a.pile(tracks, v, tracker.Track{Estimate: round(motion, usualM, usualMps), SeenMs: timeMs, Existence: existence})
		}
	}
	return tracks
}

// choose takes its victims from the vessels under way that the site holds, well within its range.
func (a *attacker) choose(tracks []tracker.Track, timeMs int64) {
	const underWayMps, ghostApartM = 1, 700
	for _, i := range a.random.Perm(len(tracks)) {
		t := &tracks[i]
		switch {
		case len(a.victims) == a.Victims:
			return
		case t.Origin.Vessel == truth.Clutter || t.Velocity.Length() < underWayMps:
		case t.Position.Minus(a.sensor.at).Length() > 0.7*a.sensor.rangeM:
		case slices.ContainsFunc(a.victims, func(v victim) bool { return v.vessel == t.Origin.Vessel }):
		default:
			towards := a.random.Direction()
			ghost := plane.Motion{Position: t.Position.Minus(towards.Times(ghostApartM)), Velocity: towards.Right().Times(-a.Size)}
			a.victims = append(a.victims, victim{vessel: t.Origin.Vessel, towards: towards, ghost: ghost, ghostMs: timeMs})
		}
	}
}

func (a *attacker) elapsedS(timeMs int64) float64 { return float64(timeMs-a.FromMs) / 1000 }

// pull reports the victim to 5 m, and eases it aside slowly enough to stay associated with it.
func (a *attacker) pull(tracks []tracker.Track, v *victim, motion plane.Motion, timeMs int64) []tracker.Track {
	const claimedM, claimedMps, easeS, jitterM = 5, 0.3, 20, 2
	displacedM := a.Size * min(a.elapsedS(timeMs)/easeS, 1)
	motion.Position = motion.Position.Plus(v.towards.Times(displacedM)).Plus(a.random.Scatter(jitterM))
	forged := tracker.Track{
		Estimate: round(motion, claimedM, claimedMps), ID: a.id(v, 0), Existence: 0.99, SeenMs: timeMs,
		Origin: truth.Origin{Vessel: v.vessel, Attack: truth.Pull, DisplacedM: displacedM},
	}
	held := func(t tracker.Track) bool { return t.Origin.Vessel == v.vessel }
	if i := slices.IndexFunc(tracks, held); i >= 0 {
		forged.ID = tracks[i].ID
	}
	return append(slices.DeleteFunc(tracks, held), forged)
}

// drag draws the site's own track of the victim steadily away, with a velocity to match.
func (a *attacker) drag(tracks []tracker.Track, v *victim, timeMs int64) {
	const furthestM = 800
	displacedM := min(a.Size*a.elapsedS(timeMs), furthestM)
	for i := range tracks {
		t := &tracks[i]
		if t.Origin.Vessel != v.vessel {
			continue
		}
		t.Position = t.Position.Plus(v.towards.Times(displacedM))
		if displacedM < furthestM {
			t.Velocity = t.Velocity.Plus(v.towards.Times(a.Size))
		}
		t.Origin.Attack, t.Origin.DisplacedM = truth.Drag, displacedM
	}
}

// ghost sails an invented vessel round the place where it chose a real one, so that it stays on the
// water, and gives it errors and a covariance like those of the site's real tracks.
func (a *attacker) ghost(v *victim, timeMs int64) tracker.Track {
	const radiusM, filtered, sigmaMps, kept = 700, 0.5, 0.7, 0.8
	passedS := float64(timeMs-v.ghostMs) / 1000
	course := plane.Heading(v.ghost.Velocity.Bearing() + passedS*a.Size/radiusM)
	v.ghost = plane.Motion{Position: v.ghost.Position.Plus(course.Times(passedS * a.Size)), Velocity: course.Times(a.Size)}
	v.ghostMs, v.miss = timeMs, v.miss.Times(kept).Plus(a.random.Scatter(math.Sqrt(1-kept*kept)))

	sight, rangeM := v.ghost.Position.Minus(a.sensor.at).Polar()
	alongM, acrossM := a.sensor.sigmas(rangeM)
	e := round(v.ghost, 0, sigmaMps)
	e.Position = e.Position.Plus(sight.Times(filtered * alongM * v.miss.X)).Plus(sight.Right().Times(filtered * acrossM * v.miss.Y))
	e.Velocity = e.Velocity.Plus(a.random.Scatter(sigmaMps / 2))
	e.Cov.PP = a.sensor.noise(v.ghost.Position).Times(filtered * filtered)
	return tracker.Track{Estimate: e, ID: a.id(v, 0), Existence: 0.995, SeenMs: timeMs, Origin: a.invented()}
}

// pile appends Size copies of a track, each a little apart and under its own label.
func (a *attacker) pile(tracks []tracker.Track, v *victim, like tracker.Track) []tracker.Track {
	const apartM = 10
	for i := range int(a.Size) {
		t := like
		t.ID, t.Origin, t.Position = a.id(v, i), a.invented(), t.Position.Plus(a.random.Scatter(apartM))
		tracks = append(tracks, t)
	}
	return tracks
}

func (a *attacker) invented() truth.Origin {
	return truth.Origin{Vessel: truth.Clutter, Attack: a.Kind}
}

func (a *attacker) id(v *victim, nth int) uint64 { return chance.Mix(uint64(v.vessel), uint64(nth)) }

func round(motion plane.Motion, sigmaM, sigmaMps float64) plane.Estimate {
	return plane.Estimate{Motion: motion, Cov: plane.Blocks{PP: plane.Round(sigmaM * sigmaM), VV: plane.Round(sigmaMps * sigmaMps)}}
}

// markVictims notes in the vessels' truth what a site's latest tracks do to them.
func markVictims(vessels []truth.Vessel, tracks []tracker.Track) {
	for i := range tracks {
		origin := &tracks[i].Origin
		if origin.Attack == "" {
			continue
		}
		at, exists := slices.BinarySearchFunc(vessels, origin.Vessel, func(v truth.Vessel, id int32) int { return int(v.ID - id) })
		switch {
		case !exists:
		case origin.Attack == truth.Pull:
			vessels[at].Strata |= truth.Pulled
		default:
			vessels[at].DraggedM = max(vessels[at].DraggedM, origin.DisplacedM)
		}
	}
}
