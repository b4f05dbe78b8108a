package region_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/region"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/gaussian"
)

// halvedCoast has its seam through the origin.
func halvedCoast() *coast.Layout {
	return coast.NewLayout(coast.Coast{
		Bounds: coast.Bounds{West: -2, South: 49, East: 0, North: 51}, SitesPerRegion: 1,
		Sites: []coast.Site{{ID: "a", Kind: coast.Radar, Lat: originLat, Lon: -1.5}, {ID: "b", Kind: coast.Radar, Lat: originLat, Lon: -0.5}},
	})
}

// crossing runs a vessel that two radars report along the seam, while some records are lost on their way to
// the other region. It fails unless every picture shows the vessel once, and under one id. Courses alone must
// see to that, except in the finals after 8 s without a handover: a region may then take the other for down.
type crossing struct {
	seconds   int64
	reportsAt func(second int64) []string // one for each radar
	lost      func(second int64, part region.Part) bool
}

func (c crossing) run(t *testing.T) {
	layout := halvedCoast()
	regions := []*region.Region{region.New(layout, 0), region.New(layout, 1)}
	shown, ids := map[string]int{}, map[string]bool{}
	finals, settled, handedMs := map[int64][]*region.Cut{}, map[int64]int{}, []int64{0, 0}
	var apply func(second int64, part region.Part) []api.Verdict
	apply = func(second int64, part region.Part) []api.Verdict {
		verdicts, cuts := regions[part.Region].Apply(epochMs+1000*second, part.Record)
		for _, cut := range cuts {
			picture := cut.Proposed()
			shown[fmt.Sprint((cut.TimeMs-epochMs)/1000, cut.Revision)] += len(picture.Tracks)
			for _, track := range picture.Tracks {
				ids[track.ID] = true
			}
			if cut.Final {
				finals[cut.TimeMs] = append(finals[cut.TimeMs], cut)
			}
			for _, handover := range cut.Handovers() {
				if c.lost(second, handover) {
					continue
				}
				apply(second, handover)
				handedMs[handover.Region] = handover.Record.Handover.TimeMs
				if receipt, needed := handover.Receipt(); needed && !c.lost(second, receipt) {
					apply(second, receipt)
				}
			}
		}
		return verdicts
	}
	for second := range c.seconds {
		for i, text := range c.reportsAt(second) {
			scan := &api.Scan{Site: layout.Coast.Sites[i].ID, TimeMs: epochMs + 1000*second, Tracks: []api.Report{parseReport(text, float64(second))}}
			home := must(region.Route(layout, scan, &api.Acknowledgement{}))[0]
			for _, margin := range region.Copies(layout, home, apply(second, home)) {
				if !c.lost(second, margin) {
					apply(second, margin)
				}
			}
		}
	}
	for second := range c.seconds - 12 {
		timeMs := epochMs + 1000*second
		slices.SortFunc(finals[timeMs], func(a, b *region.Cut) int { return a.Proposal().Region - b.Proposal().Region })
		region.Settle(finals[timeMs], func(part region.Part) { regions[part.Region].Apply(0, part.Record) })
		for _, final := range finals[timeMs] {
			settled[second] += len(final.Tracks())
		}
		silent := slices.Min(handedMs) != 0 && timeMs >= slices.Min(handedMs)+8000
		first, proposed := shown[fmt.Sprint(second, 0)], shown[fmt.Sprint(second, region.FinalRevision)]
		if first != 1 || settled[second] != 1 || proposed != 1 && (proposed != 2 || !silent) {
			t.Errorf("in second %d it was shown %d times, and %d in the final, as %d proposed", second, first, settled[second], proposed)
		}
	}
	if len(ids) != 1 {
		t.Errorf("it had the ids %v", ids)
	}
}

// astride puts a slow vessel on either side of the seam.
func astride(int64) []string { return []string{"1,e=-15,ve=0.2,sigma=15", "1,e=1,ve=0.2,sigma=16"} }

func TestAVesselOnASeamIsShownOnceThoughCopiesAreLost(t *testing.T) {
	crossing{80, astride, func(second int64, part region.Part) bool { return part.Record.Copy && second >= 40 && second < 48 }}.run(t)
}

func TestACourseOutlastsTheLossOfHandoversAndCopies(t *testing.T) {
	crossing{90, astride, func(second int64, part region.Part) bool {
		return second >= 20 && !part.Record.Copy || second >= 60 && second < 68
	}}.run(t)
}

// drifting is slower than it says, so a course laid down later would have it cross later.
func drifting(second int64) []string {
	text := fmt.Sprintf("1,e=%g,ve=1.5,sigma=15", -60-0.5*float64(second))
	return []string{text, text}
}

func TestARegionDoesNotGoByACourseThatItsNeighbourLacks(t *testing.T) {
	for _, from := range []int64{0, 20} {
		crossing{100, drifting, func(second int64, part region.Part) bool { return second >= from && !part.Record.Copy }}.run(t)
	}
}

func TestALostReceiptChangesNothing(t *testing.T) {
	crossing{100, drifting, func(second int64, part region.Part) bool {
		h := part.Record.Handover
		return h != nil && (second >= 29 || second >= 20 && h.From == part.Region)
	}}.run(t)
}

// A vessel is handed over by its own label, and then by that of one which lies beside it. It crosses later.
func TestOneLabelDoesNotTakeANameFromItsVessel(t *testing.T) {
	layout, name := halvedCoast(), tracking.Name{ID: 7, BornMs: 1}
	east, crossed := region.New(layout, 1), false
	for second, label := range map[int64]string{5: "1", 15: "2"} {
		handed := tracking.HandedTrack{Trace: tracking.Trace{
			Name: name, Labels: []tracking.SiteLabel{{Site: 1, Key: tracking.KeyOf(label)}},
			SeenMs: epochMs + 1000*(second-10), Point: gaussian.Point{Lat: originLat, Lon: -1.001},
		}}
		east.Apply(epochMs, region.Record{Handover: &region.Handover{To: 1, TimeMs: epochMs + 1000*second, Tracks: []tracking.HandedTrack{handed}}})
	}
	for second := range int64(60) {
		reports := []api.Report{parseReport("1,e=-100,ve=3", float64(second)), parseReport("2,e=-100,n=100", float64(second))}
		_, cuts := east.Apply(epochMs+1000*second, region.Record{Scan: &api.Scan{Site: "b", TimeMs: epochMs + 1000*second, Tracks: reports}, Copy: true})
		for _, cut := range cuts {
			for _, track := range cut.Proposed().Tracks {
				if crossed = true; track.ID != name.ID.String() {
					t.Fatalf("it crossed as %s, not as %s", track.ID, name.ID)
				}
			}
		}
	}
	if !crossed {
		t.Error("it was never shown")
	}
}

// The vessel is three seconds old when its sites fall silent, and has just been handed over with a course.
func TestAYoungTrackWithACourseKeepsItsIDThroughASilence(t *testing.T) {
	layout, ids := halvedCoast(), map[string]bool{}
	east := region.New(layout, 1)
	for second := range int64(60) {
		var record region.Record
		if second < 4 || second >= 30 {
			record.Scan = &api.Scan{Site: "b", TimeMs: epochMs + 1000*second, Tracks: []api.Report{parseReport("1,e=50", float64(second))}}
		}
		_, cuts := east.Apply(epochMs+1000*second, record)
		for _, cut := range cuts {
			for _, track := range cut.Proposed().Tracks {
				ids[track.ID] = true
			}
		}
	}
	if len(ids) != 1 {
		t.Errorf("it had the ids %v", ids)
	}
}

// Nothing comes for 40 s. The site then has the same vessel under its label, or has restarted and given it to another.
func TestAnIDOutlastsASilenceButNotAReusedLabel(t *testing.T) {
	for after, wantIDs := range map[string]int{"1,e=5000,ve=4": 1, "1,e=5600,ve=4": 2, "2,e=5000,ve=4": 2} {
		layout, ids := halvedCoast(), map[string]bool{}
		east := region.New(layout, 1)
		for second := range int64(100) {
			var record region.Record
			if second < 30 || second >= 70 {
				text := after
				if second < 30 {
					text = "1,e=5000,ve=4"
				}
				record.Scan = &api.Scan{Site: "b", TimeMs: epochMs + 1000*second, Tracks: []api.Report{parseReport(text, float64(second))}}
			}
			_, cuts := east.Apply(epochMs+1000*second, record)
			for _, cut := range cuts {
				picture := cut.Proposed()
				for _, track := range picture.Tracks {
					ids[track.ID] = true
				}
			}
		}
		if len(ids) != wantIDs {
			t.Errorf("with %q after the silence, the ids were %v", after, ids)
		}
	}
}

// The eastern region takes a broadcast in its waters for the disguise of a dark vessel in the western's, which may think otherwise.
func TestABroadcastIsNotHiddenBehindAVesselThatAnotherRegionShows(t *testing.T) {
	c := coast.Coast{Bounds: coast.Bounds{West: -2, South: 49, East: 0, North: 51}, SitesPerRegion: 2, Sites: []coast.Site{
		{ID: "a", Kind: coast.Radar, Lat: originLat, Lon: -1.1, RangeM: 30_000},
		{ID: "b", Kind: coast.Radar, Lat: originLat, Lon: -0.9, RangeM: 30_000},
		{ID: "ais", Kind: coast.AIS, Lat: originLat, Lon: -0.8, RangeM: 50_000},
		{ID: "idle", Kind: coast.AIS, Lat: originLat, Lon: -1.2},
	}}
	east := region.New(coast.NewLayout(c), 1)
	for second := range int64(60) {
		for _, heard := range [][2]string{{"a", "1,e=-900,vn=5"}, {"b", "1,e=-880,n=15,vn=5,sigma=14"}, {"ais", "1,e=700,vn=5,mmsi=1"}} {
			scan := &api.Scan{Site: heard[0], TimeMs: epochMs + 1000*second, Tracks: []api.Report{parseReport(heard[1], float64(second))}}
			_, cuts := east.Apply(scan.TimeMs, region.Record{Scan: scan, Copy: true})
			for _, cut := range cuts {
				if tracks := cut.Proposed().Tracks; cut.TimeMs > epochMs+10_000 && (len(tracks) != 1 || tracks[0].Flags&api.Disputed == 0 || tracks[0].Cov[0] < 500*500) {
					t.Fatalf("revision %d of second %d shows %+v", cut.Revision, (cut.TimeMs-epochMs)/1000, tracks)
				}
			}
		}
	}
}
