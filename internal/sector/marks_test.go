package sector_test

import (
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/marks"
	"coastpic/internal/sector"
)

func shownIn(cut *sector.Cut) (tracks []api.Track) {
	for _, tile := range cut.Tiles {
		tracks = append(tracks, tile.Tracks()...)
	}
	return tracks
}

func (f *duty) wantClassed(class api.Class, want ...string) {
	f.Helper()
	for _, cut := range []*sector.Cut{f.live, f.final} {
		var got []string
		for _, track := range shownIn(cut) {
			if track.Identity == class {
				got = append(got, track.ID)
			}
		}
		if !slices.Equal(got, want) {
			f.Fatalf("revision %d has %v as %s, want %v", cut.Revision, got, class, want)
		}
	}
}

func radarsReport(texts ...string) func(string, int) []api.Report {
	return func(site string, second int) []api.Report {
		if !isRadar(site) {
			return nil
		}
		return parseReports(second, texts...)
	}
}

func TestAClassFollowsADarkVesselThroughAMergeNewRulesAndTheMergesUndoing(t *testing.T) {
	for _, label := range []string{"1", "2"} { // one of them loses its id
		f := newDuty(t)
		f.reports = radarsReport("1,ve=5", "2,e=-300,ve=5", "3,n=2000")
		f.run(30)
		patrol := f.trackOf("a", label)
		class := f.act(api.PutClass, api.Operation{Identity: api.Own, Tracks: []api.Sighting{loggedSighting(patrol)}})
		f.run(12)
		f.wantClassed(api.Own, patrol.ID)
		merge := f.act(api.Merge, api.Operation{Tracks: []api.Sighting{loggedSighting(f.trackOf("a", "1")), loggedSighting(f.trackOf("a", "2"))}})
		f.run(90)
		f.upgrade()
		f.run(15)
		f.wantClassed(api.Own, f.trackOf("a", label).ID)
		f.act(api.Undo, api.Operation{Undoes: merge})
		f.run(15)
		f.wantClassed(api.Own, f.trackOf("a", label).ID)
		f.act(api.Undo, api.Operation{Undoes: class})
		f.run(12)
		f.wantClassed(api.Own)
	}
}

func TestAMemberOfALongListAlertsInItsFirstPictureAndAClassGoesBeforeTheList(t *testing.T) {
	f, list := newDuty(t), &api.List{ID: "wanted", Identity: api.Suspect, Alert: true}
	for k := range uint32(10_000) {
		list.MMSI = append(list.MMSI, 235_020_000-2*k)
	}
	f.reports = func(site string, second int) []api.Report {
		if site != "ais" || second < 5 {
			return nil
		}
		return parseReports(second, "1,mmsi=235000002", "2,n=2000,mmsi=235000003")
	}
	f.run(2)
	f.act(api.PutList, api.Operation{List: list})
	for len(shownIn(f.live)) == 0 {
		f.run(1)
	}
	member := f.trackOf("ais", "1")
	if raised := f.alerts(api.AlertListed); len(raised) != 1 || raised[0].Tracks[0] != member.ID || member.Identity != api.Suspect {
		t.Fatalf("the member is %q, and the alerts are %+v", member.Identity, raised)
	}
	f.act(api.PutClass, api.Operation{Identity: api.Neutral, Tracks: []api.Sighting{loggedSighting(member)}})
	f.run(15)
	f.wantClassed(api.Neutral, member.ID)
	f.wantClassed(api.Suspect)
	f.act(api.RemoveList, api.Operation{List: &api.List{ID: list.ID}})
	f.run(65)
	if raised := f.alerts(api.AlertListed); len(raised) != 1 || raised[0].EndedMs == 0 {
		t.Errorf("without the list, the alerts are %+v", raised)
	}
}

func TestAManualTrackPassesItsDistressNoteAndClassToTheRadarsAndIsNeverLost(t *testing.T) {
	f := newDuty(t)
	f.reports = radarsReport("1,e=400,ve=1")
	f.run(30)
	id := marks.TrackID(f.act(api.PutTrack, api.Operation{Manual: &api.ManualTrack{Lat: originLat, Lon: originLon, SigmaM: 500, Ve: 1, Name: "Puffin", Distress: true}}))
	f.run(2)
	f.act(api.PutNote, api.Operation{Text: "two aboard", Tracks: []api.Sighting{{ID: id}}})
	f.act(api.PutClass, api.Operation{Identity: api.Friend, Tracks: []api.Sighting{{ID: id}}})
	f.run(100)
	f.wantClassed(api.Friend, id)

	f.act(api.MergeTrack, api.Operation{Manual: &api.ManualTrack{ID: id}, Tracks: []api.Sighting{loggedSighting(f.trackOf("a", "1"))}})
	f.run(100)
	host := f.trackOf("a", "1")
	f.wantClassed(api.Friend, host.ID)
	if note, _ := f.watch().NoteOn(id, alerts.Now); len(shownIn(f.final)) != 1 || note.Track != host.ID || host.Flags&api.Distress == 0 || host.Particulars.Name != "Puffin" {
		t.Fatalf("after the merge the note is %+v, and the final has %+v", note, shownIn(f.final))
	}
	if all := f.watch().LatestAlerts(); len(all) != 1 || all[0].EndedMs != 0 || all[0].AtLatest().Tracks[0] != host.ID || !strings.Contains(all[0].Reason, "operator has entered that Puffin") {
		t.Fatalf("the alerts are %s", asJSON(all))
	}
	f.act(api.RemoveTrack, api.Operation{Manual: &api.ManualTrack{ID: id}})
	f.run(70)
	if all := f.watch().LatestAlerts(); len(all) != 1 || all[0].EndedMs == 0 || f.trackOf("a", "1").Particulars != nil {
		t.Errorf("after its removal the alerts are %s", asJSON(all))
	}
}

func TestEveryRevisionHasTheMarksOfItsOwnSecond(t *testing.T) {
	f := newDuty(t)
	f.reports = radarsReport("1,ve=5")
	f.run(30)
	f.silent["c"] = true
	f.run(3)
	f.act(api.PutTrack, api.Operation{Manual: &api.ManualTrack{Lat: originLat, Lon: originLon, SigmaM: 500}})
	f.act(api.PutClass, api.Operation{Identity: api.Own, Tracks: []api.Sighting{loggedSighting(f.trackOf("a", "1"))}})
	f.run(3)
	f.scan(35.9, "c", 30, f.reports("c", 30))
	cuts := f.apply(36.1, sector.Record{}).Cuts
	for _, cut := range cuts {
		text, marked := asJSON(shownIn(cut)), cut.TimeMs >= milliseconds(33)
		if len(cuts) != 7 || strings.Contains(text, `"manual"`) != marked || strings.Contains(text, `"own"`) != marked {
			t.Errorf("revision %d, of %d cuts, has %s", cut.Revision, len(cuts), text)
		}
	}
}

func TestFinalsHaveTheSameMarksAfterARestart(t *testing.T) {
	var digests [2][]string
	for run := range digests {
		f := newDuty(t)
		f.reports = radarsReport("1,ve=5", "2,e=-300,ve=5")
		for second := range 70 {
			f.run(1)
			switch second {
			case 25, 36:
				f.act(api.PutClass, api.Operation{Identity: api.Own, Tracks: []api.Sighting{loggedSighting(f.trackOf("a", []string{"1", "2"}[second%2]))}})
				f.act(api.PutTrack, api.Operation{Manual: &api.ManualTrack{Lat: originLat, Lon: originLon, SigmaM: 500, Ve: 1}})
			case 55:
				if run == 1 {
					f.sector = must(sector.Open(f.layout, 0, f.final.Snapshot()))
					_, fromMs := f.sector.ReplayFromMs()
					f.take(replay(f.sector, f.log, fromMs))
				}
			case 40:
				f.act(api.Merge, api.Operation{Tracks: []api.Sighting{loggedSighting(f.trackOf("a", "1")), loggedSighting(f.trackOf("a", "2"))}})
			}
			digests[run] = append(digests[run], f.final.Digest())
		}
	}
	if !slices.Equal(digests[0], digests[1]) {
		t.Error("the finals differ")
	}
}
