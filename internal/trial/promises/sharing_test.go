package promises

import (
	"encoding/json"
	"testing"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/internal/sector"
)

var sharingBreaks = []planted{
	{"a guest sees a vessel that says own", NothingLeaks, showGuest(func(t *api.Track) { t.Identity = api.Own })},
	{"a guest sees a classed id", NothingLeaks, showGuest(func(t *api.Track) { t.ID = "HIDDEN" })},
	{"a guest sees a classed vessel's heir", NothingLeaks, showGuest(func(t *api.Track) { t.Was = []string{"HIDDEN"} })},
	{"a guest sees a listed MMSI", NothingLeaks, showGuest(func(t *api.Track) { t.MMSI = 235000001 })},
	{"a guest sees beyond its waters", NothingLeaks, showGuest(func(t *api.Track) { t.Lat += 0.001 })},
	{"a guest sees sources", NothingLeaks, showGuest(func(t *api.Track) { t.Sources = []api.Source{{Site: "radar-001"}} })},
	{"a guest draws beyond its waters", NothingLeaks, func(s *story) {
		s.more = func(r *record) {
			tracks, _ := compact.Tracks(compact.AppendTrack(nil, &api.Track{ID: "T1"}, 0))
			text, _ := json.Marshal(tracks)
			r.toldGuest("n1", 0, text)
		}
	}},
	{"a class is not shown", MarksShown, func(s *story) {
		s.more = func(r *record) { r.marks.confirm(r.marks.own, s.traveller(), r.startMs) }
	}},
	{"a manual track is not shown", MarksShown, func(s *story) {
		s.more = func(r *record) { r.marks.confirm(r.marks.manual, "M1", r.startMs) }
	}},
	{"a passage ends early", TruePassages, givePassages(func(p *passages) { p.answer.Passages[0].LeftMs-- })},
	{"a passage is of a vessel elsewhere", TruePassages, givePassages(func(p *passages) { p.box.North = p.box.South })},
}

func TestEachPlantedBreakOfSharingIsCaught(t *testing.T) {
	plantEach(t, perfectStory(t), sharingBreaks)
}

func TestWhatSharingAllowsRaisesNoAlarm(t *testing.T) {
	perfect := perfectStory(t)
	for promise, plant := range map[Promise]func(*story){
		NothingLeaks: showGuest(func(t *api.Track) { t.ID = "LATER" }),
		TruePassages: givePassages(func(*passages) {}),
		MarksShown: func(s *story) {
			s.more = func(r *record) { r.marks.confirm(r.marks.manual, s.traveller(), r.startMs) }
		},
	} {
		s := perfect.clone()
		plant(s)
		if row := s.check(t).finding(promise); row.Broken > 0 || row.Examined == 0 {
			t.Errorf("%+v", row)
		}
	}
}

// showGuest changes a track at the northern edge of its waters. One vessel was classed before the guest asked, and one after.
func showGuest(change func(*api.Track)) func(*story) {
	return func(s *story) {
		s.more = func(r *record) {
			r.marks.own = map[string]int64{"HIDDEN": 1, "235000001": 1, "LATER": 3}
			waters := guestWaters(s.layout.Coast.Bounds)
			shown := api.Track{ID: "T1", State: api.State{Lat: waters.North, Lon: waters.West}}
			change(&shown)
			r.toldGuest("n1", 2, (&api.Picture{Tracks: []api.Track{shown}}).AppendJSON(nil))
		}
	}
}

// givePassages changes the true answer about the whole coast in one second.
func givePassages(change func(*passages)) func(*story) {
	return func(s *story) {
		timeMs := s.picture(0).TimeMs
		p := passages{box: s.layout.Coast.Bounds.Widened(10_000), span: span{timeMs, timeMs}}
		for _, tile := range s.layout.Regions {
			for _, t := range s.find(tile.ID, timeMs, sector.FinalRevision).Tracks {
				p.answer.Passages = append(p.answer.Passages, api.Passage{ID: t.ID, EnteredMs: timeMs, LeftMs: timeMs})
			}
		}
		change(&p)
		s.more = func(r *record) { r.passages = []passages{p} }
	}
}
