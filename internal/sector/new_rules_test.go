package sector_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// steadyLog has two sites that see four vessels, one of them in a zone, and a tick at each cut.
func steadyLog(seconds int, events map[int]sector.Record) (entries []logEntry) {
	zone := api.Zone{ID: "z", Polygon: [][2]float64{{originLon + 0.05, originLat - 0.1}, {originLon + 0.05, originLat + 0.1}, {originLon + 0.3, originLat}}}
	events[2] = sector.Record{Act: &api.Act{ID: "zone", Kind: api.PutZone, Operation: api.Operation{Zone: &zone}}}
	for second := range seconds {
		now := float64(second)
		entries = append(entries,
			logEntry{milliseconds(now), scanOf("a", now)}, logEntry{milliseconds(now + 0.1), scanOf("b", now-2)},
			logEntry{milliseconds(now + 0.3), events[second]}, logEntry{stampMs: milliseconds(now + 0.5)})
	}
	return entries
}

func cutAt(cuts []*sector.Cut, second float64, revision int) *sector.Cut {
	return cuts[slices.IndexFunc(cuts, func(c *sector.Cut) bool { return c.TimeMs == milliseconds(second) && c.Revision == revision })]
}

func idsOf(cut *sector.Cut) (ids []string) {
	for _, tile := range cut.Tiles {
		for _, track := range tile.Tracks() {
			ids = append(ids, track.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

// noteOn is a note on the vessel that site a calls 1.
func noteOn(id string, second float64) sector.Record {
	seen := api.Sighting{ID: id, Reports: []api.ReportID{{Site: "a", Label: "1", TimeMs: milliseconds(second)}}}
	return sector.Record{Act: &api.Act{ID: "note", Kind: api.PutNote, Operation: api.Operation{Text: "board her", Tracks: []api.Sighting{seen}}}}
}

// checkCarriedOn checks that a later second has the vessels and the open alert of an earlier one, and the note.
func checkCarriedOn(t *testing.T, before, after *sector.Cut) {
	t.Helper()
	if was, is := idsOf(before), idsOf(after); len(was) != 4 || !slices.Equal(was, is) {
		t.Errorf("the ids were %v, and at %d are %v", was, after.TimeMs-epochMs, is)
	}
	if !after.Watched() {
		return
	}
	was, _ := before.Watch()
	is, _ := after.Watch()
	if len(was.Raised) != 1 || len(is.Raised) != 1 || is.Raised[0].ID != was.Raised[0].ID || is.Raised[0].EndedMs != 0 {
		t.Errorf("the alerts were %s, and are %s", asJSON(was.Raised), asJSON(is.Raised))
	}
	if notes := is.Notes(alerts.Now); len(notes) != 1 || !slices.Contains(idsOf(after), notes[0].Track) {
		t.Errorf("the notes are %+v", notes)
	}
}

func TestAPanicStopsOnlyThePicturesAndOnlyUntilASkip(t *testing.T) {
	for _, chains := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		t.Run(fmt.Sprint("final and live: ", chains), func(t *testing.T) {
			sector.PanicAt(t, "poison", chains[0], chains[1])
			poison := scanOf("a", 29.9)
			poison.Scan.Tracks[0].Label = "poison"
			layout := halvedCoast()
			id := idsOf(cutAt(replay(sector.New(layout, 0), steadyLog(30, map[int]sector.Record{}), 0), 25, 0))[0]
			entries := steadyLog(80, map[int]sector.Record{30: poison, 44: noteOn(id, 28), 55: actOn("skip", api.Skip, "")})
			cuts := replay(sector.New(layout, 0), entries, 0)
			if stuck := cutAt(cuts, 50, 0); stuck.Err() == nil || stuck.Digest() != sector.NoPictures || stuck.Tiles[1].Tracks() != nil {
				t.Errorf("a picture after the panic has the error %v, and the digest %s", stuck.Err(), stuck.Digest())
			}
			for _, after := range []*sector.Cut{cutAt(cuts, 56, 0), cutAt(cuts, 79, 0), cutAt(cuts, 45, sector.FinalRevision), cutAt(cuts, 65, sector.FinalRevision)} {
				checkCarriedOn(t, cutAt(cuts, 29, 0), after)
			}
			checkResumes(t, layout, entries, cuts)
		})
	}
}

func TestASkipLeavesEveryReplicaTheSameAlertsAboutASilentSite(t *testing.T) {
	for name, poisonedAt := range map[string]int{"it fell silent before the panic": 30, "during the panic": 10} {
		t.Run(name, func(t *testing.T) {
			sector.PanicAt(t, "poison", true, true)
			poison := scanOf("a", float64(poisonedAt)-0.1)
			poison.Scan.Tracks[0].Label = "poison"
			entries := slices.DeleteFunc(steadyLog(65, map[int]sector.Record{poisonedAt: poison, 55: actOn("skip", api.Skip, "")}), func(e logEntry) bool {
				return e.record.Scan != nil && e.stampMs > milliseconds(20) && e.record.Scan.Tracks[0].Label != "poison"
			})
			layout := halvedCoast()
			cuts := replay(sector.New(layout, 0), entries, 0)
			watch, _ := cutAt(cuts, 64, 0).Watch()
			if !slices.ContainsFunc(watch.Raised, func(a *api.Alert) bool { return a.Kind == api.AlertBlind && a.EndedMs == 0 }) {
				t.Error("no alert says that the sites are silent")
			}
			checkResumes(t, layout, entries, cuts)
		})
	}
}

// underNewRules opens a snapshot as it is stored, without its cache, and replays a log.
func underNewRules(layout *coast.Layout, index int, snapshot sector.Snapshot, entries []logEntry) (*sector.Sector, []*sector.Cut) {
	s := must(sector.Open(layout, index, sector.Snapshot{Lasting: must(sector.ParseSnapshot(snapshot.Bytes())).Lasting}))
	_, fromMs := s.ReplayFromMs()
	return s, replay(s, entries, fromMs)
}

// upgrade replaces one of the sectors by one that has opened the final of some second.
func (p *pair) upgrade(index int, finalS float64) (cuts []*sector.Cut) {
	p.sectors[index], cuts = underNewRules(p.layout, index, cutAt(p.cuts[index], finalS, sector.FinalRevision).LastSnapshot(), p.logs[index])
	return cuts
}

func TestNewRulesCarryOnFromASnapshotAndTheActsSince(t *testing.T) {
	layout, events := halvedCoast(), map[int]sector.Record{
		5: putSite("1", newcomer), 6: actOn("2", api.Quarantine, newcomer.ID), 7: limit("3", "b", api.Limits{Reports: 77}),
		200: limit("4", "a", api.Limits{Crowd: 66}),
	}
	old := replay(sector.New(layout, 0), steadyLog(200, events), 0)
	events[201] = noteOn(idsOf(cutAt(old, 190, 0))[0], 190)
	entries := steadyLog(390, events)
	s, cuts := underNewRules(layout, 0, cutAt(old, 188, sector.FinalRevision).Snapshot(), entries)
	for _, after := range []*sector.Cut{cutAt(cuts, 350, 0), cutAt(cuts, 389, 0), cutAt(cuts, 340, sector.FinalRevision), cutAt(cuts, 375, sector.FinalRevision)} {
		checkCarriedOn(t, cutAt(old, 190, 0), after)
	}
	if terms := s.Sites().Terms(); len(terms) != 3 || terms[0].Limits.Crowd != 66 || terms[1].Limits.Reports != 77 || terms[2].Standing != sector.Quarantined {
		t.Errorf("the sites' terms are %+v", terms)
	}
	if got := counted(s.Apply(milliseconds(390), scanOf("a", 280))); got["duplicate"] != 4 {
		t.Errorf("a repeat from before gets %v", got)
	}
	if got := s.Apply(milliseconds(390), events[6]).Receipt; got.Verdict != api.Duplicate {
		t.Errorf("an act from before gets %+v", got)
	}
}

func TestNewRulesRaiseTheSameAlertsHoweverFarBackTheyReplay(t *testing.T) {
	entries := slices.DeleteFunc(steadyLog(90, map[int]sector.Record{}), func(e logEntry) bool { return e.record.Scan != nil && e.stampMs > milliseconds(30) })
	snapshot := cutAt(replay(sector.New(halvedCoast(), 0), entries, 0), 39, sector.FinalRevision).LastSnapshot()
	raised := func(fromSecond float64) string {
		s := must(sector.Open(halvedCoast(), 0, snapshot))
		watch, _ := cutAt(replay(s, entries, milliseconds(fromSecond)), 89, 0).Watch()
		return asJSON(watch.Raised)
	}
	if near, far := raised(35), raised(20); near != far { // that depends on the newest stretch that a replica has
		t.Errorf("one replica has\n%s\nand another\n%s", near, far)
	}
}

// Site a states a sigma of 10 m, and its tracks swing by 60 m every few seconds.
func TestNewRulesDoNotTrustASiteThatWasFoundWrong(t *testing.T) {
	var entries []logEntry
	for second := range 70 {
		now := float64(second)
		scan := &api.Scan{Site: "a", TimeMs: milliseconds(now)}
		for k := range 8 {
			scan.Tracks = append(scan.Tracks, parseReport(fmt.Sprintf("%d,e=%d,n=%d,ve=4", k, -5000+60*((second+k)/5%2), 900*k), now))
		}
		if second < 45 || second > 62 {
			entries = append(entries, logEntry{milliseconds(now), sector.Record{Scan: scan}})
		}
		entries = append(entries, logEntry{stampMs: milliseconds(now + 0.5)})
	}
	old := replay(sector.New(halvedCoast(), 0), entries, 0)
	_, cuts := underNewRules(halvedCoast(), 0, cutAt(old, 44, sector.FinalRevision).LastSnapshot(), entries)
	first := cutAt(cuts, 63, 0)
	if len(idsOf(first)) != 8 {
		t.Fatalf("the ids are %v", idsOf(first))
	}
	for _, tile := range first.Tiles {
		for _, track := range tile.Tracks() {
			if track.Cov[0] < 30*30 {
				t.Errorf("in the first second under new rules, a track is %+v", track)
			}
		}
	}
}

// Every node is stopped at second 30.7, and the new rules begin 20 s later.
func TestTheLastSecondsBeforeEveryNodeIsStoppedForAnUpgradeGetTheirFinals(t *testing.T) {
	var entries []logEntry
	for second := range 31 {
		entries = append(entries, scanEntry("a", float64(second), "1,ve=2"))
	}
	entries = withEveryTick(entries, 30.7)
	last := cutAt(replay(sector.New(smallCoast(), 0), entries, 0), 20, sector.FinalRevision)
	s := must(sector.Open(smallCoast(), 0, last.LastSnapshot()))
	cuts := replay(s, append(entries, logEntry{stampMs: milliseconds(52)}), 0)
	if !slices.ContainsFunc(cuts, func(c *sector.Cut) bool { return c.Final && c.TimeMs == milliseconds(25) }) {
		t.Error("second 25 has accepted reports, and no final under either rules")
	}
}

// The first cut under the new rules is a final, which closes the second of the ship's one broadcast.
func TestTheFirstPictureAfterAnUpgradeHasWhatClosedJustBeforeIt(t *testing.T) {
	f := newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		if site == "ais" && second == 20 {
			return parseReports(second, "moored,mmsi=235000001,status=5")
		}
		return nil
	}
	f.run(30)
	f.upgrade()
	f.second++
	f.run(5)
	f.trackOf("ais", "moored")
}

// A node with an empty disk may take over before it has heard of any division.
func TestATakeOverUnderOtherBoundsKeepsADivisionThatTheNodeHasNotHeardOf(t *testing.T) {
	p := dividedPair(t)
	wider := halvedCoast().Coast
	wider.Bounds.North++
	s := must(sector.Open(coast.NewLayout(wider), 0, cutAt(p.cuts[0], 55, sector.FinalRevision).LastSnapshot()))
	if s.Apply(milliseconds(75), sector.Record{}); !slices.Equal(s.Divisions(), p.layout.Divisions) {
		t.Errorf("it has passed %+v", s.Divisions())
	}
}
