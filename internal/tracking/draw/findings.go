package draw

import (
	"math"

	register "coastpic/internal/identity"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/naming"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
)

// DisplacedM returns, by MMSI, how far each broadcast lies from the echo that it has left, or has leapt to where radars miss it.
// Most `disputed` tracks have no such thing against them, and the flag does not say which do.
func (s *Step) DisplacedM() map[uint32]float64 {
	displaced, berths := map[uint32]float64{}, map[uint32]*state.Vessel{}
	var unsettled []int // no other is in any doubt
	for k := range s.memory.Outlines {
		if !s.memory.Outlines[k].IsSettled() {
			unsettled = append(unsettled, k)
		}
	}
	for _, k := range unsettled {
		if v := s.memory.Vessels[k]; v.RestedMMSI != 0 && v.Dark && v.Shown {
			berths[v.RestedMMSI] = v
		}
	}
	for _, k := range unsettled {
		var way gaussian.Vector
		switch v := s.memory.Vessels[k]; {
		case v.Told.MMSI == 0:
			continue
		case v.Echo != scene.None:
			way = wayTo(v, s.memory.Vessels[v.Echo])
		case v.HasLeapt() && v.Silence > v.Sightings:
			way = v.Leap.Back()
		case berths[v.Told.MMSI] != nil && v.IsSuspect() && v.Sightings == 0:
			way = wayTo(v, berths[v.Told.MMSI])
		default:
			continue
		}
		mmsi := s.memory.Vessels[k].Told.MMSI
		displaced[mmsi] = max(displaced[mmsi], math.Sqrt(way.LengthM2()))
	}
	return displaced
}

func wayTo(v *state.Vessel, other *state.Vessel) gaussian.Vector {
	return v.Fix.WayTo(&other.Fix, float64(other.Fix.TimeMs-v.Fix.TimeMs)/1000)
}

// Events returns what has become of ids after some time. See naming.Events.
func (s *Step) Events(afterMs int64) []register.Event {
	return naming.Events(s.memory, afterMs, s.now.TimeMs)
}

// AwakeShare returns the share of the local tracks that the rules have seen in the step. Most of its cost follows that.
func (s *Step) AwakeShare() float64 { return s.awakeShare }

// Forgotten counts the missing vessels whose ids, or whose broadcasts' doubts, the step had no room to keep.
func (s *Step) Forgotten() int { return s.now.Forgotten }

// HasHung reports whether a site's scans have stopped bringing news, by its place in the step's sites.
func (s *Step) HasHung(site int) bool {
	return site < len(s.memory.Sites) && s.memory.Sites[site].HasHung()
}

// MayHaveHung reports whether only tracks with an MMSI show that a radar or camera is alive, while its others are stuck. Those may be
// its own echoes, or fixes that it passes on. So this only warns that its waters may be unwatched: nothing is left out for it.
func (s *Step) MayHaveHung(site int) bool {
	return site < len(s.memory.Sites) && s.memory.Sites[site].Motion.DarkStuck
}

// Merges returns what has become of the operators' merges, after a final's step.
func (s *Step) Merges() state.Merges { return s.merges }

// Belief returns the existence of the track with some id before a newcomer's cap, or 0 if the step shows none.
func (s *Step) Belief(id string) float64 {
	v := s.shownAs(trackid.Parse(id))
	if v == nil {
		return 0
	}
	return statedExistence(v)
}

// UnsureMs returns when the track with some id last may have changed places with another, or 0. Its flag may have been up before.
func (s *Step) UnsureMs(id string) int64 {
	v := s.shownAs(trackid.Parse(id))
	if v == nil {
		return 0
	}
	return v.UnsureMs
}
