package scenario

import "coastpic/internal/trial/truth"

// Theme is what a varied coast has, beyond the random coast of the same seed.
type Theme string

// The themes that are no gathering.
const (
	Plain             Theme = ""
	Ring              Theme = "ring"     // honest relays that give each other's tracks a fixed weight
	Sizeless          Theme = "sizeless" // broadcasts that state no size
	DisplacedReceiver Theme = "receiver" // all of one receiver's positions are about 100 m out
)

// Themes lists every theme but Plain. The last is a fault.
var Themes = []Theme{Theme(FishingFleet), Theme(Convoy), Theme(Anchorage), Ring, Sizeless, DisplacedReceiver}

// theme gives most coasts one.
func (d dice) theme(s *Scenario) {
	const plainShare = 0.35
	themes := Themes
	if s.Honest {
		themes = themes[:len(themes)-1]
	}
	if d.happens(plainShare) {
		return
	}
	gather := func(fewest, most float64, apartM Span) {
		s.Gatherings = []Gathering{{Kind: GatheringKind(s.Theme), Vessels: int(d.magnitude(fewest, most)), ApartM: apartM, DarkShare: d.share()}}
	}
	switch s.Theme = themes[d.IntN(len(themes))]; s.Theme {
	case Theme(FishingFleet):
		gather(20, 400, Span{50, 150})
	case Theme(Convoy):
		gather(4, 16, Span{450, 900})
	case Theme(Anchorage):
		gather(10, 120, Span{60, 600})
	case Ring:
		s.Radars.Count = max(s.Radars.Count, 2)
		sites := min(s.Masts(), 2+d.IntN(7))
		s.Relays = Relays{Loops: s.Masts() / sites, LoopSites: sites, Weight: Span{0.2, 0.7}}
	case Sizeless:
		s.Receivers.Count, s.Fleet.DarkShare = max(s.Receivers.Count, 1), s.Fleet.DarkShare/2
		s.Fleet.SizelessShare = min(1, d.between(0.3, 1.5))
	case DisplacedReceiver:
		s.Receivers.Count, s.Fleet.DarkShare = max(s.Receivers.Count, 1), s.Fleet.DarkShare/2
		s.Faults = []Fault{{Kind: truth.PositionOffset, Count: 1, Size: Span{70, 130}, InLoop: d.happens(s.shareInLoops())}}
	}
}
