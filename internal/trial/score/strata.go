package score

import (
	"coastpic/internal/coast"
	"coastpic/internal/trial/truth"
)

// Stratum is a circumstance that is scored apart. A vessel-second is in several.
type Stratum int

// The strata.
const (
	All Stratum = iota
	Dark
	Strait
	DarkInStrait
	OpenSea
	Turning
	Moored
	Relayed    // some report of it rests on another site's track
	NearSeam   // it is in the margin of another region
	WrongSite  // some report of it comes from a site with a fault
	Recovering // or from one whose fault ended in the last 20 s
	Spoofing
	StratumCount
)

var stratumNames = [StratumCount]string{
	"all", "dark", "strait", "dark in the strait", "open sea", "turning", "moored", "relayed", "near a seam",
	"wrong site", "site recovering", "spoofing",
}

// strataSet says which strata a vessel-second is in.
type strataSet [StratumCount]bool

func strataOf(vessel *truth.Vessel, layout *coast.Layout) strataSet {
	has := vessel.Strata.Has
	set := strataSet{
		All: true, Dark: has(truth.Dark), Strait: has(truth.InStrait), DarkInStrait: has(truth.Dark | truth.InStrait),
		OpenSea: !has(truth.InStrait) && !has(truth.Moored), Turning: has(truth.Turning), Moored: has(truth.Moored),
		Spoofing: has(truth.Spoofing),
	}
	for _, neighbour := range layout.Regions[layout.Home(vessel.Lat, vessel.Lon)].Neighbours() {
		set[NearSeam] = set[NearSeam] || layout.Regions[neighbour].Hears(vessel.Lat, vessel.Lon)
	}
	return set
}
