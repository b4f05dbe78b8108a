package draw

import (
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/state"
)

// traitsOf returns each site's traits.
func traitsOf(sites local.Sites, now *state.Moment) []local.Traits {
	const faintly = 0.1
	all := make([]local.Traits, len(sites))
	for number := range sites {
		s := &sites[number]
		distrust, known := now.DistrustOf(number, s), now.Knowledge.Site(number, &now.Sites[number])
		all[number] = local.Traits{
			Site: s, LoopSigns: s.LoopSigns(),
			UsualLag: s.UsualLag(), YoungLag: s.YoungLag(), Lagging: s.Lagging(), Multiplying: s.Multiplying(),
			MayBlend: s.MayBlend(), MayHideLoop: s.MayHideLoop(),
			Distrust: distrust, Caught: s.Caught(distrust),
			Filtering: s.Surprise.Filtering(), Shaken: s.Responses.Filtering(),
			DoubtOfFollowing: doubtOfLead(&known.Lead),
			Corrected:        known.Record.Corrects() || now.Sites[number].MinSigmaM > 0,
		}
		t := &all[number]
		t.Understating = max(1+t.UsualLag, known.Record.Inflation, s.Surprise.Factor)
		t.MayLoop = t.Lagging > 0 || t.Caught > faintly || t.MayHideLoop > 0 || s.Slippage.Distrust > 0
		t.Plain = !t.Corrected && !t.MayLoop && t.Understating <= 1 && now.Floors[number] == 0
	}
	return all
}
