package naming

import (
	"cmp"
	"slices"

	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/show"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
)

// Name gives every shown vessel its id, and the next memory its missing vessels and gaps. It takes the two lists of
// ListCutOff, and the parts that are shown. It returns how the operators' merges are drawn, and what has become of them.
func Name(
	next, before, final *state.Memory, cutOff, dropped []state.Gone, parts []show.ListedPart,
	vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment,
) ([]*Merger, state.Merges) {
	bequeath(vessels, s, now.TimeMs)
	gone := withoutBorrowedIDs(newestOfEach(slices.Concat(before.Gone, cutOff, listEmptied(before, vessels, s, now))), now)
	links := linksOf(vessels, s, sites, now)
	parted := giveIDsBack(links, vessels, s, sites, now)
	unlistShownAgain(before.Vessels, vessels, assignIDs(vessels, links, parted, gone, s, sites, final, now), now.TimeMs)
	followHomes(vessels, gone, s, sites, now.StepS, now.TimeMs)
	keepLinkedIDs(links, vessels, gone, s, now.TimeMs)
	nameWholes(parts, vessels)
	flagAbsorbers(vessels, s)
	gaps := followGaps(before, final, slices.Concat(gone, dropped), vessels, s, sites, now)
	ruleOutPartners(vessels, parted)
	gone = listBySender(stillGone(gone, vessels, now.TimeMs), vessels, now.TimeMs)
	next.Gone, next.Gaps = gone, gaps
	return mergersOf(links, vessels, s), followMerges(vessels, s, sites, now)
}

// flagAbsorbers marks the vessels that list the id of a hidden one which is still reported.
func flagAbsorbers(vessels []state.Vessel, s *scene.Scene) {
	hidden := map[trackid.ID]bool{}
	for _, g := range state.Where(vessels, func(v *state.Vessel, g int32) bool {
		return isHidden(v) && v.EverShown && s.Groups[g].Standing == scene.Current
	}) {
		hidden[vessels[g].ID] = true
	}
	state.EachOf(vessels, func(v *state.Vessel, _ int32) {
		if slices.ContainsFunc(v.Was[:], func(id trackid.ID) bool { return id != 0 && hidden[id] }) {
			v.Ambiguous = true
		}
	})
}

// nameWholes gives each part the id of its whole, and its host back.
func nameWholes(parts []show.ListedPart, vessels []state.Vessel) {
	for g := range vessels {
		vessels[g].WholeID = 0
	}
	for _, p := range parts {
		if vessels[p.Group].Host = p.Host; p.Whole != scene.None {
			vessels[p.Group].WholeID = cmp.Or(vessels[p.Whole].ShownAs, vessels[p.Whole].ID)
		}
	}
}
