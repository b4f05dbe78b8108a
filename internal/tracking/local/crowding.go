package local

import "coastpic/internal/tracking/portable"

// Crowding is how a local track lies among its vessel's neighbours.
type Crowding struct {
	Rivals  float32 // about how many of them its ellipse holds
	Mixing  float32 // the same, as far as the tracks of some site that reports its vessel slide
	InCrowd bool    // it has several, that move alike
	Slides  bool    // it does not move as its vessel does
}

// Sliding pools the crowding of a site's local tracks. Each counts as far as it has rivals.
type Sliding struct{ tracks, slid float64 }

// Note counts a local track in.
func (s *Sliding) Note(c Crowding) { s.count(c, 1) }

// Forget takes back a Note.
func (s *Sliding) Forget(c Crowding) { s.count(c, -1) }

func (s *Sliding) count(c Crowding, times float64) {
	if c.Rivals > 0 {
		weight := float64(times * float64(c.Rivals/(1+c.Rivals)))
		if s.tracks += weight; c.Slides {
			s.slid += weight
		}
	}
}

// Add takes in one second's local tracks.
func (s *Sliding) Add(second Sliding) {
	const pooled = 3000
	keep := pooled / (pooled + second.tracks)
	s.tracks, s.slid = float64(keep*s.tracks)+second.tracks, float64(keep*s.slid)+second.slid
}

// Certainty returns how surely, from 0 to 1, the site's tracks slide.
func (s *Sliding) Certainty() float64 {
	const byChance, plainly, few = 0.002, 0.005, 3 // two shares of the tracks, and a number of them
	if s.slid <= few {
		return 0
	}
	return portable.Ramp((s.slid-few)/s.tracks, byChance, plainly)
}
