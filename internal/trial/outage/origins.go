package outage

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/trial/truth"
)

// origins is which vessel has fed each label, and from when. A vessel that broadcasts a false position is
// left out: it is rightly in two places, and whether it is found out is no matter of seams.
type origins map[siteLabel][]spell

type siteLabel struct{ site, label string }

type spell struct {
	fromMs int64
	vessel int32
}

func (o origins) learn(second truth.Second) {
	spoofing := map[int32]bool{}
	for _, v := range second.Vessels {
		spoofing[v.ID] = v.Strata.Has(truth.Spoofing)
	}
	for _, scan := range second.Scans {
		for _, origin := range scan.Origins {
			if spoofing[origin.Vessel] {
				origin.Vessel = truth.Clutter
			}
			label := siteLabel{scan.Site, origin.Label}
			if spells := o[label]; len(spells) == 0 || spells[len(spells)-1].vessel != origin.Vessel {
				o[label] = append(spells, spell{scan.TimeMs, origin.Vessel})
			}
		}
	}
}

func (o origins) ofReport(source api.Source) int32 {
	for _, s := range slices.Backward(o[siteLabel{source.Site, source.Label}]) {
		if s.fromMs <= source.TimeMs {
			return s.vessel
		}
	}
	return truth.Clutter
}

// ofTrack returns the vessel that fed more than half of a track's real sources, or else Clutter.
func (o origins) ofTrack(track *api.Track) int32 {
	vessels := make([]int32, len(track.Sources))
	for i, source := range track.Sources {
		vessels[i] = o.ofReport(source)
	}
	vessels = slices.DeleteFunc(vessels, func(vessel int32) bool { return vessel == truth.Clutter })
	slices.Sort(vessels)
	for half, k := len(vessels)/2, 0; k+half < len(vessels); k++ {
		if vessels[k] == vessels[k+half] {
			return vessels[k]
		}
	}
	return truth.Clutter
}
