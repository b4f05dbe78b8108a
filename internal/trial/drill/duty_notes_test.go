package drill

import (
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/sector"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
	"coastpic/internal/trial/truth"
)

// Every vessel of an honest simulated coast gets a note. Five minutes later some are still shown under the very same id.
func TestANoteStaysOnAVesselThatKeepsItsID(t *testing.T) {
	known.Bug(t, "W-4")
	for _, name := range []string{"bay+real", "harbour"} {
		loaded, err := scenario.Load(name)
		if err != nil {
			t.Fatal(err)
		}
		simulator, err := simulate.New(loaded, simulate.Options{Seed: 1, Endless: true})
		if err != nil {
			t.Fatal(err)
		}
		layout, judge := coast.NewLayout(simulator.Coast()), NewJudge(simulator.Truth(), nil)
		s, written := sector.New(layout, 0), map[string]int32{} // the true vessel, by the id that its note was written on
		var live *sector.Cut
		for second := range 360 {
			step, _ := simulator.Next()
			for _, scan := range step.Truth.Scans {
				for _, origin := range scan.Origins {
					judge.origins[label{scan.Site, origin.Label}] = origin.Vessel
				}
			}
			for i := range step.Arrivals {
				sound, err := sector.Screen(layout.Coast.Bounds, &step.Arrivals[i].Scan, new(api.Acknowledgement))
				if err != nil {
					continue
				}
				for _, cut := range s.Apply(step.Arrivals[i].ReceivedMs, sector.Record{Scan: sound}).Cuts {
					if cut.Final || cut.Watched() {
						cut.Prepare()
					}
					if cut.Watched() {
						live = cut
					}
				}
			}
			if second == 63 { // a note that went by its reports to another track at once is not counted
				memory, _ := live.Watch()
				for id := range written {
					if note, _ := memory.NoteOn(id, alerts.Now); note.Track != id || note.Text != id {
						delete(written, id)
					}
				}
			}
			if second != 60 {
				continue
			}
			for _, track := range live.LiveTracks() {
				seen := api.Sighting{ID: track.ID}
				for _, source := range track.Sources {
					seen.Reports = append(seen.Reports, api.ReportID{Site: source.Site, Label: source.Label, TimeMs: source.TimeMs})
				}
				written[track.ID] = judge.vesselsOf(track.ID, live.LiveTracks())[0]
				s.Apply(s.ClockMs(), sector.Record{Act: &api.Act{ID: track.ID, Kind: api.PutNote, Operation: api.Operation{Text: track.ID, Tracks: []api.Sighting{seen}}}})
			}
		}
		memory, _ := live.Watch()
		tracks, same, moved := live.LiveTracks(), map[bool]int{}, map[bool]int{}
		for _, track := range tracks {
			if vessel, noted := written[track.ID]; noted && vessel != truth.Clutter && judge.vesselsOf(track.ID, tracks)[0] == vessel {
				same[track.MMSI != 0]++
				if note, _ := memory.NoteOn(track.ID, alerts.Now); !strings.Contains(note.Text, track.ID) {
					moved[track.MMSI != 0]++
				}
			}
		}
		if moved[true]+moved[false] > 0 {
			t.Errorf("%s: among the true vessels that still have their id, %d of %d without an MMSI have lost their note to another track, and %d of %d with one",
				name, moved[false], same[false], moved[true], same[true])
		}
	}
}
