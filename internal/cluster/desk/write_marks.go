package desk

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"coastpic/api"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/marks"
)

// hasRoom answers the request if no more marks of a kind may stand.
func (x *write) hasRoom(kind api.ActKind, plural string) bool {
	count := x.before.newestMarks().Counts[kind]
	return count < marks.Most[kind] || !x.refuse(fmt.Errorf("there are %d %s already: remove one first", count, plural))
}

func (x *write) putClass() {
	id := x.r.PathValue("id")
	var body struct {
		Identity *api.Class `json:"identity"`
		// A class that was read can be sent back.
		Track string `json:"track"`
		api.Signature
	}
	if !x.decode(&body, `a class, such as {"identity": "suspect"}`) {
		return
	}
	if body.Identity == nil {
		x.refuse(errors.New(`the class has no "identity": give an empty one to remove it`))
		return
	}
	if !x.lookAtVessel(id) {
		return
	}
	act, done := x.saveEverywhere(api.PutClass, func() (api.Operation, bool) {
		o, standing := api.Operation{Identity: *body.Identity}, x.before.classes()
		for _, class := range standing {
			o.Replaces = append(o.Replaces, class.Act)
		}
		if _, found := x.before.bestAcquainted(); found.Identity == nil && len(standing) > 0 && o.Identity == "" { // its vessel is long gone
			o.Tracks = []api.Sighting{{ID: standing[0].Track}}
			return o, true
		}
		_, found, ok := x.before.locate(x.w, id)
		if ok {
			o.Tracks = []api.Sighting{found.sighting()}
		}
		return o, ok && (len(standing) > 0 || o.Identity == "" || x.hasRoom(api.PutClass, "classes"))
	})
	if done {
		answer.JSON(x.w, http.StatusOK, api.Classing{Track: act.Tracks[0].ID, Identity: act.Identity, Signature: act.Signature()})
	}
}

func (x *write) putList() {
	list := api.List{ID: x.r.PathValue("id")}
	if !x.decode(&list, `a list, such as {"mmsi": [235000001], "identity": "own"}`) || x.refuse(x.checkList(list)) || !x.lookAnywhere(watchLists, list.ID) {
		return
	}
	slices.Sort(list.MMSI)
	list.MMSI, list.Written = slices.Compact(list.MMSI), nil
	act, done := x.saveEverywhere(api.PutList, func() (api.Operation, bool) {
		return api.Operation{List: new(list)}, len(x.before.newestMarks().Lists) > 0 || x.hasRoom(api.PutList, "lists")
	})
	if done {
		list.Written = new(act.Signature())
		answer.JSON(x.w, http.StatusOK, list)
	}
}

func (x *write) checkList(list api.List) error {
	switch {
	case list.ID != x.r.PathValue("id"):
		return errors.New(`the body's "id" is not the path's`)
	case list.MMSI == nil:
		return errors.New(`the list has no "mmsi": give all its members, since it replaces the whole list`)
	}
	return marks.Check(&api.Act{Kind: api.PutList, Operation: api.Operation{List: &list}})
}

func (x *write) removeList() {
	id := x.r.PathValue("id")
	x.look(watchLists, id)
	x.answerWithAct(api.RemoveList, func() (api.Operation, bool) {
		stands := len(x.before.newestMarks().Lists) > 0
		if !stands {
			x.before.notFound(x.w, "there is no list %.80q", id)
		}
		return api.Operation{List: &api.List{ID: id}}, stands
	})
}

func (x *write) putTrack() {
	var body struct {
		api.ManualTrack
		Lat *float64 `json:"lat"`
		Lon *float64 `json:"lon"`
	}
	if !x.decode(&body, `a track, such as {"lat": 50.75, "lon": -1.22, "sigma_m": 500}`) {
		return
	}
	if body.Lat == nil || body.Lon == nil || !x.layout().Coast.Bounds.Contains(*body.Lat, *body.Lon) {
		x.refuse(errors.New(`the track needs a "lat" and a "lon" within the coast's bounds`))
		return
	}
	if !x.lookAnywhere(marked, "") {
		return
	}
	act, done := x.saveEverywhere(api.PutTrack, func() (api.Operation, bool) {
		const dayMs, aheadMs = 86_400_000, 10_000
		track, nowMs := body.ManualTrack, slices.Max(joined(x.before, func(f findings) []int64 { return []int64{f.NowMs} }))
		track.ID, track.Lat, track.Lon = marks.TrackID(x.r.Header.Get(keyHeader)), *body.Lat, *body.Lon
		if track.TimeMs = cmp.Or(track.TimeMs, nowMs); track.TimeMs < nowMs-dayMs || track.TimeMs > nowMs+aheadMs {
			return api.Operation{}, !x.refuse(fmt.Errorf(`"time_ms" is %d: give Unix milliseconds within the last day, or leave it out for now`, track.TimeMs))
		}
		track.TimeMs = min(track.TimeMs, nowMs)
		return api.Operation{Manual: &track}, x.hasRoom(api.PutTrack, "manual tracks")
	})
	if done {
		answer.JSON(x.w, http.StatusOK, struct {
			*api.ManualTrack
			Entered api.Signature `json:"entered"`
		}{act.Manual, act.Signature()})
	}
}

// hasManual answers the request if there is no such manual track.
func (x *write) hasManual(id string) bool {
	stands := slices.ContainsFunc(x.before.newestMarks().Manual, func(t api.ManualTrack) bool { return t.ID == id })
	if !stands {
		x.before.notFound(x.w, "there is no manual track %.40q", id)
	}
	return stands
}

func (x *write) removeTrack() {
	id := x.r.PathValue("id")
	x.look(marked, "")
	x.answerWithAct(api.RemoveTrack, func() (api.Operation, bool) {
		return api.Operation{Manual: &api.ManualTrack{ID: id}}, x.hasManual(id)
	})
}

func (x *write) mergeManual(id, host string) {
	if !x.lookAtVessel(host) {
		return
	}
	x.answerWithAct(api.MergeTrack, func() (api.Operation, bool) {
		_, found, ok := x.before.locate(x.w, host)
		if !ok || found.Identity.Lost != nil && x.refuse(fmt.Errorf("track %s is no longer shown, so the merge would leave none", host)) {
			return api.Operation{}, false
		}
		return api.Operation{Manual: &api.ManualTrack{ID: id}, Tracks: []api.Sighting{found.sighting()}}, x.hasManual(id)
	})
}
