package desk

import (
	"math"
	"net/http"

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
	unconfirmed, ok := d.nameVessel(w, r, &q.Trail)
	if !ok {
		return
	}
	s, ok := d.gather(w, r, q)
	if !ok {
		return
	}
	answer.Long(w, r, func() any {
		var found trail.Found
		if len(s.MissingSectors) > 0 {
			found.Lack(q.FromMs, q.ToMs, api.SectorUnavailable)
		}
		for _, one := range s.bySector {
			found.Add(one.Trail)
		}
		points, holes := found.Trail(q.Trail)
		return struct {
			Points      []api.TrailPoint `json:"points"`
			Gaps        []api.TrailGap   `json:"gaps"`
			Unconfirmed bool             `json:"unconfirmed,omitempty"`
			gaps
		}{points, holes, unconfirmed, s.gaps}
	})
}

// nameVessel reads which vessel a request is about, or answers it. The watch knows the other ids of an id's vessel,
// and whether they may be another's.
func (d *Desk) nameVessel(w http.ResponseWriter, r *http.Request, q *trail.Question) (unconfirmed, ok bool) {
	var mmsi int64
	id := r.FormValue("id")
	if err := readNumber(r, "mmsi", &mmsi); err != nil || mmsi > math.MaxUint32 || (mmsi == 0) == (id == "") {
		answer.Errorf(w, http.StatusBadRequest, "give either mmsi, a number such as 235000001, or id, a track's")
		return false, false
	}
	if q.MMSI = uint32(mmsi); mmsi != 0 {
		return false, true
	}
	identify := about(oneTrack, id)
	identify.Sure = false
	s, ok := d.gather(w, r, identify)
	q.IDs = []string{id}
	for _, found := range s.bySector {
		if found.Identity != nil {
			q.Know(found.Identity.ID)
			q.Know(found.Identity.Was...)
			unconfirmed = unconfirmed || found.Identity.Unconfirmed
		}
	}
	return unconfirmed, ok
}
