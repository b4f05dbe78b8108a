package border

import (
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/geo"
)

// Titles go by ids, and two sectors' trackers can put an id on different vessels. Each would then leave one vessel to the other.
// So a claim is also a duty: whatever id its labels have since come under, the title's holder shows them. Both sectors work out
// the duties from the same two notices, so they agree on those however their trackers differ.

// pledge is the part of a claim that duties rest on.
type pledge struct {
	ID       string
	TimeMs   int64 // of its notice
	Lat, Lon float64
	Labels   []tracking.Label
}

// noteClaimed gives each label near the border to one claim, of those that the neighbours' finals of this second read too.
func (v *review) noteClaimed(earlier []pledge, own, heard []Claim) {
	for _, p := range earlier {
		if p.TimeMs+NoticeDueAfterMs > v.timeMs {
			v.Pledges = append(v.Pledges, p)
		} else {
			v.claim(p)
		}
	}
	for _, c := range heard {
		v.claim(c.pledge(v.timeMs))
	}
	for _, c := range own {
		if !v.inland.Contains(c.Lat, c.Lon) {
			v.Pledges = append(v.Pledges, c.pledge(v.timeMs))
		}
	}
}

func (c *Claim) pledge(timeMs int64) pledge { return pledge{c.ID, timeMs, c.Lat, c.Lon, c.Labels} }

func (v *review) claim(p pledge) {
	for _, label := range p.Labels {
		if v.Claimed == nil {
			v.Claimed, v.ClaimedAt = map[tracking.Label]string{}, map[string][2]float64{}
		}
		if rival, contested := v.Claimed[label]; !contested || v.isOlder(p.ID, rival) {
			v.Claimed[label], v.ClaimedAt[p.ID] = p.ID, [2]float64{p.Lat, p.Lon}
		}
	}
}

// canBe reports whether a claim's vessel can have got to a track. If not, its site has given the label to another.
func (r Register) canBe(id string, timeMs int64, track *api.Track) bool {
	const slackM, slackMps = 300, 10
	at, seconds := r.ClaimedAt[id], float64(timeMs-r.TimeMs+NoticeDueAfterMs)/1000
	return geo.Within(slackM+float64(seconds*(slackMps+math.Abs(track.Ve)+math.Abs(track.Vn))), at[0], at[1], track.Lat, track.Lon)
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
		case !claimed, !r.canBe(id, timeMs, track):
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
