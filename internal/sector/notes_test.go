package sector_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
)

// Two vessels 20 km apart broadcast one MMSI. The one with the note passes behind an island.
func TestANoteStaysWithItsVesselAndNotItsNamesake(t *testing.T) {
	f, hidden := newDuty(t), false
	f.reports = func(site string, second int) []api.Report {
		texts := []string{"namesake,e=10000,ve=3", "noted,e=-10000,ve=-4"}
		if hidden {
			texts = texts[:1]
		}
		for i := range texts {
			if site == "ais" {
				texts[i] += ",mmsi=123456789"
			}
		}
		if site == "far-ais" {
			return nil
		}
		return parseReports(second, texts...)
	}
	f.run(30)
	noted := f.trackOf("a", "noted")
	f.act(api.PutNote, api.Operation{Text: "crew is armed", Tracks: []api.Sighting{loggedSighting(noted)}})
	f.run(10)
	hidden = true
	f.run(15)
	hidden = false
	f.run(60)
	back, namesake := f.trackOf("a", "noted").ID, f.trackOf("a", "namesake").ID
	_, found := f.watch().NoteOn(noted.ID, alerts.Now)
	if notes := f.watch().Notes(alerts.Now); notes[0].Track != back || !found {
		t.Errorf("the note was written on %s, which is now %s. It is on %s, and the namesake is %s. Found by its first id: %v", noted.ID, back, notes[0].Track, namesake, found)
	}
}

func TestUndoingAMergeGivesEachVesselItsOwnNoteBack(t *testing.T) {
	f := newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		if isRadar(site) {
			return parseReports(second, "1,ve=5", "2,e=-300,ve=5")
		}
		return nil
	}
	f.run(30)
	sides := []api.Sighting{loggedSighting(f.trackOf("a", "1")), loggedSighting(f.trackOf("a", "2"))}
	f.act(api.PutNote, api.Operation{Text: "cleared by customs", Tracks: sides[:1]})
	f.act(api.PutNote, api.Operation{Text: "crew is armed", Tracks: sides[1:]})
	f.run(2)
	want, merge := asJSON(f.watch().Notes(alerts.Now)), f.act(api.Merge, api.Operation{Tracks: sides})
	f.run(5)
	f.act(api.Undo, api.Operation{Undoes: merge})
	if f.run(70); asJSON(f.watch().Notes(alerts.Now)) != want {
		t.Errorf("the tracks are %v again, and the notes are\n%s\nin place of\n%s", idsOf(f.live), asJSON(f.watch().Notes(alerts.Now)), want)
	}
}

// A ferry is out of range between its calls, and has a new id each time. Its note is removed at its second call.
func TestARemovedNoteStaysRemovedThroughManyChangesOfID(t *testing.T) {
	f, call := newDuty(t), 0
	f.reports = func(site string, second int) []api.Report {
		if site == "ais" && call >= 0 {
			return parseReports(second, fmt.Sprint(call, ",mmsi=235000001,status=0"))
		}
		return nil
	}
	for k := range 100 {
		call = k
		f.run(5)
		if text, writes := map[int]string{0: "suspected of smuggling", 1: ""}[k]; writes {
			f.act(api.PutNote, api.Operation{Text: text, Tracks: []api.Sighting{loggedSighting(f.trackOf("ais", fmt.Sprint(k)))}})
			f.run(2)
		}
		if notes := f.watch().Notes(alerts.Now); k > 0 && len(notes) > 0 {
			t.Fatalf("at its call number %d the ferry has the notes %s", k+1, asJSON(notes))
		}
		call = -1
		f.run(15)
		f.second += 900
		f.run(15)
	}
}

func TestNotesPartWithTheirVesselsLongAfterAMerge(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		other := "2,e=-300,ve=5"
		f, merge := twoInLine(t, &other)
		if f.run(200); upgraded {
			f.upgrade()
		}
		f.run(100)
		f.act(api.Undo, api.Operation{Undoes: merge})
		f.run(70)
		for label, want := range map[string]string{"1": "ahead", "2": "astern"} {
			if note, _ := f.watch().NoteOn(f.trackOf("a", label).ID, alerts.Now); note.Text != want {
				t.Errorf("vessel %s has the note %q, want %q (upgraded: %v)", label, note.Text, want, upgraded)
			}
		}
	}
}

// A write stopped halfway, and this sector is given the act long after, when the radars use the labels again.
func TestANoteThatComesLateDoesNotGoByLabels(t *testing.T) {
	for _, lateS := range []int{60, 150, 3600} {
		t.Run(fmt.Sprint(lateS, " s"), func(t *testing.T) { noteLate(t, lateS) })
	}
}

func noteLate(t *testing.T, lateS int) {
	f, text := newDuty(t), "1,ve=5"
	f.reports = func(site string, second int) []api.Report {
		if !isRadar(site) {
			return nil
		}
		return parseReports(second, text)
	}
	f.run(20)
	seen := loggedSighting(f.trackOf("a", "1"))
	f.second, text = lateS, "1,n=8000"
	f.run(20)
	f.offer(api.Act{ID: "late", Kind: api.PutNote, Order: milliseconds(20), Operation: api.Operation{Text: "armed", Tracks: []api.Sighting{seen}}})
	f.run(5)
	if notes := f.watch().Notes(alerts.Now); len(notes) != 1 || notes[0].Track != seen.ID {
		t.Errorf("the note was on %s, another vessel is %s, and the notes are %s", seen.ID, f.trackOf("a", "1").ID, asJSON(notes))
	}
}

// While a note is on its way, the radars give its vessel's label to another.
func TestALateNoteDoesNotGoToTheVesselThatHasTakenItsLabels(t *testing.T) {
	for name, c := range map[string]struct{ before, own, other string }{
		"a neighbour of one that has kept its id": {"1,ve=5", "7,ve=5", "1,n=400,ve=5"},
		"far from one that this sector never had": {"", "9,n=-8000", "1,n=8000"},
	} {
		t.Run(name, func(t *testing.T) {
			f, texts := newDuty(t), []string{cmp.Or(c.before, c.own)}
			f.reports = func(site string, second int) []api.Report {
				if !isRadar(site) {
					return nil
				}
				return parseReports(second, texts...)
			}
			f.run(20)
			seen := api.Sighting{ID: "ABROAD", Reports: []api.ReportID{{Site: "a", Label: "1", TimeMs: milliseconds(19)}}}
			if c.before != "" {
				seen = loggedSighting(f.trackOf("a", "1"))
			}
			seen.SeenMs, seen.Lat, seen.Lon = milliseconds(19), originLat, originLon
			texts = []string{c.own}
			f.run(40)
			texts = []string{c.own, c.other}
			f.run(20)
			f.offer(api.Act{ID: "late", Kind: api.PutNote, Order: milliseconds(20), Operation: api.Operation{Text: "armed", Tracks: []api.Sighting{seen}}})
			f.run(5)
			if notes := f.watch().Notes(alerts.Now); len(notes) != 1 || notes[0].Track != seen.ID {
				t.Errorf("the note was on %s, another vessel is %s, and the notes are %s", seen.ID, f.trackOf("a", "1").ID, asJSON(notes))
			}
		})
	}
}

// The radar that first saw them has lost them, so neither can make its id anew from its first label.
func TestEachIDMeansItsOwnVesselAgainAfterAMergeIsUndone(t *testing.T) {
	for _, mergedS := range []int{5, 60, 700} {
		for _, order := range [][]string{{"1", "2"}, {"2", "1"}, {"7", "3"}, {"4", "9"}} {
			f := newDuty(t)
			f.reports = func(site string, second int) []api.Report {
				if site == "a" && second < 20 || site == "b" && second > 8 {
					return parseReports(second, order[0]+",ve=3", order[1]+",n=300,ve=3")
				}
				return nil
			}
			f.run(50)
			sides := []api.Sighting{loggedSighting(f.trackOf("b", order[0])), loggedSighting(f.trackOf("b", order[1]))}
			merge := f.act(api.Merge, api.Operation{Tracks: sides})
			f.run(mergedS)
			f.act(api.Undo, api.Operation{Undoes: merge})
			f.run(40)
			for k, side := range sides {
				if found, _ := f.watch().Identify(side.ID); found.ID != f.trackOf("b", order[k]).ID {
					t.Errorf("after %d s, with the labels %v, %s means %s, and the tracks are %v", mergedS, order, side.ID, found.ID, idsOf(f.live))
				}
			}
		}
	}
}

// Three boats lie 60 m apart. One or two are merged into the first, and that is undone. Then one of them is no longer reported.
func TestAVesselThatIsLostAfterAMergeIsUndoneIsNotTakenForTheOther(t *testing.T) {
	labels := []string{"1", "2", "3"}
	for merges := 1; merges <= 2; merges++ {
		for _, afterS := range []int{15, 80} {
			for _, leaves := range labels[:merges+1] {
				f, boats := newDuty(t), []string{"1", "2,n=60", "3,n=120"}
				f.reports = func(site string, second int) []api.Report {
					if isRadar(site) {
						return parseReports(second, boats...)
					}
					return nil
				}
				f.run(30)
				var acts []string
				for _, other := range labels[1 : merges+1] {
					sides := []api.Sighting{loggedSighting(f.trackOf("a", "1")), loggedSighting(f.trackOf("a", other))}
					acts = append(acts, f.act(api.Merge, api.Operation{Tracks: sides}))
					f.run(5)
				}
				for _, merge := range slices.Backward(acts) {
					f.act(api.Undo, api.Operation{Undoes: merge})
				}
				f.run(afterS)
				id := f.trackOf("a", leaves).ID
				boats = slices.DeleteFunc(boats, func(boat string) bool { return boat[:1] == leaves })
				f.run(30)
				if found, _ := f.watch().Identify(id); found.ID != id || found.Lost == nil {
					t.Errorf("after %d merges and %d s, boat %s was %s, and is %s", merges, afterS, leaves, id, asJSON(found))
				}
			}
		}
	}
}

// A vessel is split in two, and the half that keeps its id is merged with a neighbour. When both acts are undone, that half
// goes back to the other, which is no new track.
func TestANoteAndAnIDGoBackToATrackThatWasShownAllAlong(t *testing.T) {
	for _, splitS := range []int{5, 40, 90} {
		for _, labels := range [][]string{{"1", "2"}, {"2", "1"}, {"7", "3"}, {"4", "9"}} {
			f := newDuty(t)
			f.reports = func(site string, second int) []api.Report {
				if isRadar(site) {
					return parseReports(second, labels[0]+",ve=3", labels[1]+",n=300,ve=3")
				}
				return nil
			}
			f.run(30)
			before := []api.Track{f.trackOf("a", labels[0]), f.trackOf("a", labels[1])}
			for _, track := range before {
				f.act(api.PutNote, api.Operation{Text: track.ID, Tracks: []api.Sighting{loggedSighting(track)}})
			}
			split := f.act(api.Split, api.Operation{Tracks: []api.Sighting{loggedSighting(before[0], "a"), loggedSighting(before[0], "b")}})
			f.run(splitS)
			half := f.trackOf("a", labels[0])
			if half.ID != before[0].ID {
				half = f.trackOf("b", labels[0])
			}
			merge := f.act(api.Merge, api.Operation{Tracks: []api.Sighting{loggedSighting(half), loggedSighting(f.trackOf("a", labels[1]))}})
			f.run(16)
			f.act(api.Undo, api.Operation{Undoes: split})
			f.act(api.Undo, api.Operation{Undoes: merge})
			f.run(40)
			for k, track := range before {
				now := f.trackOf("a", labels[k]).ID
				found, _ := f.watch().Identify(track.ID)
				if note, _ := f.watch().NoteOn(now, alerts.Now); note.Text != track.ID || found.ID != now {
					t.Errorf("after %d s, with the labels %v, %s is now %s. It means %s, and the note is %q", splitS, labels, track.ID, now, found.ID, note.Text)
				}
			}
		}
	}
}

// The second vessel's note was on the first one's id while they were merged. Then the first gets another id.
func TestAFormerIDDoesNotGiveANoteThatAMergeOncePutOnIt(t *testing.T) {
	f, boats := newDuty(t), []string{"1,ve=3", "2,n=600,ve=3"}
	f.reports = func(site string, second int) []api.Report {
		if isRadar(site) {
			return parseReports(second, boats...)
		}
		return nil
	}
	f.run(30)
	sides := []api.Sighting{loggedSighting(f.trackOf("a", "1")), loggedSighting(f.trackOf("a", "2"))}
	merge := f.act(api.Merge, api.Operation{Tracks: sides})
	f.run(1)
	kept := slices.IndexFunc(sides, func(s api.Sighting) bool { return s.ID == f.trackOf("a", "1").ID })
	f.act(api.Undo, api.Operation{Undoes: merge})
	f.run(20)
	f.act(api.PutNote, api.Operation{Text: "the other's", Tracks: []api.Sighting{loggedSighting(f.trackOf("a", boats[1-kept][:1]))}})
	merge = f.act(api.Merge, api.Operation{Tracks: sides})
	f.run(5)
	f.act(api.Undo, api.Operation{Undoes: merge})
	f.run(70)
	renamed := "9" + boats[kept][1:]
	boats = slices.Delete(boats, kept, kept+1)
	f.run(25)
	boats = append(boats, renamed)
	f.run(20)
	if found, _ := f.watch().Identify(sides[kept].ID); found.ID != f.trackOf("a", "9").ID || found.ID == sides[kept].ID {
		t.Fatalf("%s means %s, and the tracks are %v", sides[kept].ID, found.ID, idsOf(f.live))
	}
	if note, written := f.watch().NoteOn(sides[kept].ID, alerts.Now); written {
		t.Errorf("%s has the note %+v", sides[kept].ID, note)
	}
}
