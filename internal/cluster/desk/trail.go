package desk

import (
	"math"
	"net/http"
	"slices"

	"coastpic/api"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/trail"
)

func (d *Desk) getTrail(w http.ResponseWriter, r *http.Request) {
	q, ok := parse(w, r, sightings)
	if !ok {
		return
	}
	q.Sure, q.Trail = false, trail.Question{FromMs: q.FromMs, ToMs: q.ToMs}
	if !d.nameVessel(w, r, &q.Trail) {
		return
	}
	s, ok := d.gather(w, r, q)
	if !ok {
		return
	}
	answer.Long(w, r, func() any {
		found := d.followHeirs(r, s, &q)
		points, holes := found.Trail(q.Trail)
		return struct {
			Points []api.TrailPoint `json:"points"`
			Gaps   []api.TrailGap   `json:"gaps"`
			gaps
		}{points, holes, s.gaps}
	})
}

// followHeirs puts the sectors' findings together. A search goes backwards, and so learns that an id has joined another only once it
// has passed the later times. If the watch no longer knows of that either, those are searched again under the heir's id.
func (d *Desk) followHeirs(r *http.Request, s survey, q *question) (found trail.Found) {
	const mostHeirs = 16
	asked := *q
	for heirs := 0; ; heirs++ {
		if len(s.MissingSectors) > 0 {
			found.Lack(asked.Trail.FromMs, q.ToMs, api.SectorUnavailable)
		}
		for _, one := range s.bySector {
			found.Add(one.Trail)
		}
		heir, isNew := found.Heir(q.Trail)
		if !isNew {
			return found
		}
		if heirs == mostHeirs {
			found.Lack(heir.TimeMs, q.ToMs, api.NotSearched)
			return found
		}
		q.Trail.IDs = append(slices.Clip(q.Trail.IDs), heir.ID)
		asked.Trail.IDs, asked.Trail.FromMs = []string{heir.ID}, heir.TimeMs
		s = d.survey(r, asked)
	}
}

// nameVessel reads which vessel a request is about, or answers it. The watch knows the other ids of an id's vessel.
func (d *Desk) nameVessel(w http.ResponseWriter, r *http.Request, q *trail.Question) (ok bool) {
	var mmsi int64
	id := r.FormValue("id")
	if err := readNumber(r, "mmsi", &mmsi); err != nil || mmsi > math.MaxUint32 || (mmsi == 0) == (id == "") {
		answer.Errorf(w, http.StatusBadRequest, "give either mmsi, a number such as 235000001, or id, a track's")
		return false
	}
	if q.MMSI = uint32(mmsi); mmsi != 0 {
		return true
	}
	identify := about(oneTrack, id)
	identify.Sure = false
	s, ok := d.gather(w, r, identify)
	q.IDs = []string{id}
	for _, found := range s.bySector {
		if found.Identity != nil {
			q.Know(found.Identity.ID)
			q.Know(found.Identity.Was...)
		}
	}
	return ok
}
