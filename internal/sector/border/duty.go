package border

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking"
)

// Titles go by ids, and two sectors' trackers can put an id on different vessels. Each would then leave one vessel to the other.
// So a claim is also a duty: whatever id its labels have since come under, the title's holder shows them. Both sectors work out
// the duties from the same two notices, so they agree on those however their trackers differ.

// pledge is the part of a claim that duties rest on.
type pledge struct {
	ID     string
	TimeMs int64 // of its notice
	Labels []tracking.Label
}

// noteClaimed gives each label near the border to one claim, of those that the neighbours' finals of this second read too.
func (v *review) noteClaimed(earlier []pledge, own, heard []Claim) {
	for _, p := range earlier {
		if p.TimeMs+NoticeDueAfterMs > v.timeMs {
			v.Pledges = append(v.Pledges, p)
		} else {
			v.claim(p.ID, p.Labels)
		}
	}
	for _, c := range heard {
		if v.offing.Contains(c.Lat, c.Lon) {
			v.claim(c.ID, c.Labels)
		}
	}
	for _, c := range own {
		if !v.inland.Contains(c.Lat, c.Lon) {
			v.Pledges = append(v.Pledges, pledge{c.ID, v.timeMs, c.Labels})
		}
	}
}

func (v *review) claim(id string, labels []tracking.Label) {
	for _, label := range labels {
		if v.Claimed == nil {
			v.Claimed = map[tracking.Label]string{}
		}
		if rival, contested := v.Claimed[label]; !contested || v.isOlder(id, rival) {
			v.Claimed[label] = id
		}
	}
}

// isOlder reports whether one id stands, if two are claimed for one vessel.
func (r Register) isOlder(id, rival string) bool {
	sinceMs, rivalMs := r.Titles[id].SinceMs, r.Titles[rival].SinceMs
	return sinceMs < rivalMs || sinceMs == rivalMs && id < rival
}

// duties counts those of a track's labels that the sector must show at a second, and those that its neighbours must.
func (r Register) duties(side *Side, timeMs int64, track *api.Track) (own, others int) {
	for _, source := range track.Sources {
		switch id, claimed := r.Claimed[tracking.Label{Site: source.Site, Label: source.Label}]; {
		case !claimed:
		case r.holdsTitle(side, timeMs, id):
			own++
		default:
			others++
		}
	}
	return own, others
}

func (r Register) holdsTitle(side *Side, timeMs int64, id string) bool {
	entry, titled := r.Titles[id]
	return titled && side.has(entry.regionAt(timeMs))
}

// owes reports whether a neighbour may be leaving a track to the sector, which does not own it. If its labels are all too new
// for any claim, the neighbour may have them under an id that the track only lists.
func (r Register) owes(side *Side, timeMs int64, track *api.Track) bool {
	if own, others := r.duties(side, timeMs, track); own+others > 0 {
		return own >= others
	}
	isOwn := func(id string) bool {
		return r.holdsTitle(side, timeMs, id) && r.Titles[id].SeenMs >= r.TimeMs-NoticeDueAfterMs
	}
	return slices.ContainsFunc(track.Was, isOwn) || slices.ContainsFunc(track.MaybeWas, isOwn)
}
