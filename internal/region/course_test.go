package region_test

import (
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/region"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/gaussian"
)

// oneSide is the eastern region of the halved coast. A test plays the western.
type oneSide struct {
	*region.Region
	reports  string // that both sites make each second
	receipts bool   // whether its handovers arrive
	second   int64
	finals   []*region.Cut
}

func eastHearing(reports string) *oneSide {
	return &oneSide{Region: region.New(halvedCoast(), 1), reports: reports}
}

func secondMs(second int64) int64 { return epochMs + 1000*second }

// final runs on until a second is final, and returns its ids by label.
func (o *oneSide) final(second int64) map[string]string {
	for ; o.second <= second+11; o.second++ {
		for _, site := range []string{"a", "b"} {
			scan := &api.Scan{Site: site, TimeMs: secondMs(o.second)}
			for text := range strings.FieldsSeq(o.reports) {
				scan.Tracks = append(scan.Tracks, parseReport(text, float64(o.second)))
			}
			o.log(region.Record{Scan: scan, Copy: true})
		}
	}
	ids := map[string]string{}
	for _, track := range o.finals[len(o.finals)-1].Proposed().Tracks {
		ids[track.Sources[0].Label] = track.ID
	}
	return ids
}

func (o *oneSide) log(record region.Record) {
	_, cuts := o.Apply(secondMs(o.second), must(region.DecodeRecord(record.Append(nil))))
	for _, cut := range slices.DeleteFunc(cuts, func(c *region.Cut) bool { return !c.Final }) {
		o.finals = append(o.finals, cut)
		for _, part := range cut.Handovers() {
			if receipt, needed := part.Receipt(); needed && o.receipts {
				o.log(receipt.Record)
			}
		}
	}
}

// handed returns the tracks of the region's last handover.
func (o *oneSide) handed() []tracking.HandedTrack {
	for _, final := range slices.Backward(o.finals) {
		if parts := final.Handovers(); len(parts) > 0 {
			return slices.Clone(parts[0].Record.Handover.Tracks)
		}
	}
	return nil
}

func (o *oneSide) handOver(from int, second int64, tracks ...tracking.HandedTrack) {
	o.log(region.Record{Handover: &region.Handover{From: from, To: 1 - from, TimeMs: secondMs(second), Tracks: tracks}})
}

// charted gives a track a course that lies still, laid down at one second and in effect from another.
func charted(track tracking.HandedTrack, eastM string, at, from int64) tracking.HandedTrack {
	place := parseReport("1,e="+eastM, 0)
	track.Course = tracking.Course{FromMs: secondMs(from), AtMs: secondMs(at), Point: gaussian.Point{Lat: place.Lat, Lon: place.Lon}}
	return track
}

func TestACourseHoldsWhateverTheOtherRegionCallsTheVessel(t *testing.T) {
	east := eastHearing("1,e=50")
	east.final(6)
	track := east.handed()[0]
	track.Name = tracking.Name{ID: 7, BornMs: secondMs(5)}
	east.handOver(1, 20, charted(track, "-50", 20, 20))
	if before, after := east.final(19), east.final(20); len(before) != 1 || len(after) != 0 {
		t.Errorf("it showed %v, and then %v", before, after)
	}
}

func TestAYoungVesselOnASeamIsShownOnceThoughCopiesAreLost(t *testing.T) {
	crossing{50, astride, func(second int64, part region.Part) bool { return part.Record.Copy && second >= 3 && second < 11 }}.run(t)
}

// Each region has shown the vessel for a moment, and has laid down a course of its own.
func TestTwoCoursesForOneVesselBecomeOne(t *testing.T) {
	east := eastHearing("1,e=50")
	east.final(6)
	own := east.handed()[0]
	east.handOver(0, 20, charted(own, "-50", 21, 21))
	east.handOver(1, 24, charted(own, "50", 15, 24))
	if east.final(27); east.handed()[0].Course.AtMs != secondMs(21) {
		t.Errorf("it repeats %+v, so the regions would take turns for ever", east.handed()[0].Course)
	}
}

func TestNamesAreRestoredFromCoursesOnceAndForAll(t *testing.T) {
	east := eastHearing("1,e=50 2,e=50,n=40")
	east.receipts = true
	before := east.final(21)
	tracks := east.handed()
	tracks[0].Name, tracks[1].Name = tracks[1].Name, tracks[0].Name
	east.handOver(1, 35, charted(tracks[0], "50", 35, 35), charted(tracks[1], "50", 35, 35))
	for second := int64(35); second < 80; second++ {
		if ids := east.final(second); len(ids) != 2 || ids["1"] != before["2"] || ids["2"] != before["1"] {
			t.Fatalf("the ids were %v, and in second %d are %v", before, second, ids)
		}
	}
}

func TestTheLaterRegionGivesUpAnIDThatBothShow(t *testing.T) {
	east := eastHearing("1,e=900 2,e=-900")
	before := east.final(6)
	other := east.handed()[0]
	other.Lon = parseReport("2,e=-900", 0).Lon
	other.Labels = []tracking.SiteLabel{{Site: 0, Key: tracking.KeyOf("2")}, {Site: 1, Key: tracking.KeyOf("2")}}
	east.handOver(0, 16, other)
	if after := east.final(16); len(after) != 1 || after["1"] == before["1"] {
		t.Errorf("it showed %v, and then %v", before, after)
	}
}

// The west's last handover is at second 20. A vessel in its waters shows that it is only busy.
func TestAFinalLeavesNoVesselOfItsOwnToARegionThatIsDown(t *testing.T) {
	for reports, want := range map[string]int{"1,e=50": 1, "1,e=50 2,e=-900": 0} {
		east := eastHearing(reports)
		east.final(6)
		east.handOver(0, 20, charted(east.handed()[0], "-50", 20, 20))
		if before, after := east.final(26), east.final(29); len(before) != 0 || len(after) != want {
			t.Errorf("hearing %q, it showed %v, and then %v", reports, before, after)
		}
	}
}

// Its last report lies on this side, and puts it just over the seam by the picture's time.
func TestAFinalKeepsAVesselThatSailsIntoARegionThatIsDown(t *testing.T) {
	east := eastHearing("")
	east.handOver(0, 1)
	for ; east.second < 50; east.second++ {
		east.log(region.Record{Scan: &api.Scan{Site: "b", TimeMs: secondMs(east.second) - 900, Tracks: []api.Report{parseReport("1,e=1,ve=-3", 0)}}})
	}
	if tracks := east.finals[len(east.finals)-1].Proposed().Tracks; len(tracks) != 1 {
		t.Errorf("it showed %v", tracks)
	}
}

func TestCoursesAreLaidDownAheadOfASplit(t *testing.T) {
	layout := smallCoast()
	parent := &oneSide{Region: region.New(layout, 0), reports: "1,e=-50"}
	parent.log(region.Record{Splits: planAt(layout, originLon), Start: true})
	parent.final(3)
	if tracks := parent.handed(); len(tracks) != 1 || tracks[0].Course.FromMs == 0 || tracks[0].Course.FromMs > parent.Splits().LastMs() {
		t.Errorf("for a split at %d it handed over %+v", parent.Splits().LastMs(), tracks)
	}
}

// The label was on a vessel far to the east, which the west never heard. Its site has since given it to one in the west's waters.
func TestAReusedLabelDoesNotBringACourseThatTheNeighbourLacks(t *testing.T) {
	east, far := eastHearing("1,e=-50"), parseReport("1,e=9000", 0)
	east.handOver(1, 20, charted(tracking.HandedTrack{Trace: tracking.Trace{
		Name: tracking.Name{ID: 7, BornMs: 1}, Labels: []tracking.SiteLabel{{Site: 1, Key: tracking.KeyOf("1")}},
		SeenMs: secondMs(5), Point: gaussian.Point{Lat: far.Lat, Lon: far.Lon},
	}}, "9000", 20, 20))
	if shown := east.final(20); len(shown) != 0 {
		t.Errorf("it showed %v, as the west does", shown)
	}
}
