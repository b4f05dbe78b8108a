package score

import "coastpic/internal/trial/truth"

// Stratum is a kind of vessel, or a circumstance, that is scored apart. A vessel-second is in several.
type Stratum int

// The strata.
const (
	All    Stratum = iota
	Honest         // nobody lies about it, and it is no odd object: any warning on it is needless
	Broadcasting
	Dark
	Strait
	DarkInStrait
	OpenSea
	Turning
	Moored
	Anchored
	Long
	Alongside
	Shadowing
	Weaving
	Misdescribed
	Stealthy
	Relayed    // some report of it rests on another site's track
	WrongSite  // some report of it comes from a site with a fault
	Recovering // or from one whose fault ended in the last 20 s
	Spoofing
	Pulled     // for 20 s or more
	SpoofedFar // from here on, strata count from a lie's first second
	DraggedFar
	NewFault     // excused: a fault or a lie that touches it began in the last 20 s
	Undetectable // excused: its broadcast was always false, no tracker could place it, and its flags say so
	Strict       // all, where any unflagged track outside its ellipse ends a lie's excuse
	Unexcused    // all, with nothing excused
	StratumCount
)

var stratumNames = [StratumCount]string{
	"all", "honest", "broadcasting", "dark", "strait", "dark in the strait", "open sea", "turning", "moored", "anchored",
	"over 100 m", "alongside", "shadowing", "weaving", "misdescribed", "stealthy", "relayed",
	"wrong site", "site recovering", "spoofing", "pulled", "spoofed over 150 m", "dragged over 150 m",
	"excused: new fault", "excused: undetectable", "all, strictly excused", "all, with nothing excused",
}

// farM is the displacement beyond which a spoof or a drag must be noticed.
const farM = 150

// strataSet says which strata a vessel-second is in.
type strataSet [StratumCount]bool

// strataOf gives the strata that follow from one second's truth alone.
func strataOf(vessel *truth.Vessel) strataSet {
	has, hasNone := vessel.Strata.Has, func(s truth.Strata) bool { return vessel.Strata&s == 0 }
	return strataSet{
		All: true, Unexcused: true, Honest: hasNone(falseBroadcasts|truth.Pulled|truth.Odd) && vessel.DraggedM == 0,
		Broadcasting: !has(truth.Dark), Dark: has(truth.Dark), Strait: has(truth.InStrait), DarkInStrait: has(truth.Dark | truth.InStrait),
		OpenSea: hasNone(truth.InStrait | truth.Moored), Turning: has(truth.Turning), Moored: has(truth.Moored), Anchored: has(truth.Anchored),
		Long: has(truth.Long), Alongside: has(truth.Alongside), Shadowing: has(truth.Shadowing), Weaving: has(truth.Weaving),
		Misdescribed: has(truth.Misdescribed), Stealthy: has(truth.Stealthy),
		Spoofing: has(truth.Spoofing), SpoofedFar: vessel.SpoofedM > farM, DraggedFar: vessel.DraggedM > farM,
	}
}
