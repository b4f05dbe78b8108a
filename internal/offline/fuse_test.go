package offline_test

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
)

const startMs = 1_798_761_600_000

// twoRegions has a seam at longitude 0.
var twoRegions = coast.NewLayout(coast.Coast{
	Bounds:         coast.Bounds{West: -1, South: 50, East: 1, North: 51},
	SitesPerRegion: 1,
	Sites:          []coast.Site{{ID: "west", Kind: coast.Radar, Lat: 50.5, Lon: -0.2}, {ID: "east", Kind: coast.Radar, Lat: 50.5, Lon: 0.2}},
})

// crossing is both sites' scans of vessels that cross the seam eastward, one every 5 s.
func crossing(fromMs int64, seconds, vessels int, delayMs int64) (arrivals []*api.Arrival) {
	const metresPerDegree, speed = 70_900, 10
	for second := range seconds {
		for i, site := range []string{"west", "east"} {
			scan := api.Scan{Site: site, TimeMs: fromMs + int64(1000*second+300*i+400)}
			for v := range vessels {
				eastM := speed * (float64(scan.TimeMs-fromMs)/1000 - float64(5*v+15))
				state := api.State{Lat: 50.4 + 0.01*float64(v), Lon: eastM / metresPerDegree, Ve: speed, Cov: [10]float64{100, 0, 0, 0, 100, 0, 0, 1, 0, 1}}
				scan.Tracks = append(scan.Tracks, api.Report{Label: fmt.Sprint(v), State: state, Existence: 0.99})
			}
			arrivals = append(arrivals, &api.Arrival{ReceivedMs: scan.TimeMs + delayMs, Scan: scan})
		}
	}
	return arrivals
}

type outcome struct {
	pictures []*api.Picture
	acks     []*api.Acknowledgement
}

func tryFuse(t *testing.T, arrivals []*api.Arrival, workers int, lastErr error) (o outcome, err error) {
	t.Helper()
	stream := func(yield func(*api.Arrival, error) bool) {
		if !slices.ContainsFunc(arrivals, func(a *api.Arrival) bool { return !yield(a, nil) }) && lastErr != nil {
			yield(nil, lastErr)
		}
	}
	err = offline.Fuse(t.Context(), twoRegions, stream, workers, offline.Output{
		Picture:         func(p offline.Sealed) error { o.pictures = append(o.pictures, p.Picture()); return nil },
		Acknowledgement: func(_ int, a *api.Acknowledgement) error { o.acks = append(o.acks, a); return nil },
	})
	return o, err
}

func fuse(t *testing.T, arrivals []*api.Arrival, workers int) outcome {
	t.Helper()
	o, err := tryFuse(t, arrivals, workers, nil)
	if err != nil || len(o.acks) != len(arrivals) {
		t.Fatalf("%d acknowledgements of %d arrivals: %v", len(o.acks), len(arrivals), err)
	}
	return o
}

func (o outcome) digests(finalsOnly bool) (digests []string) {
	for _, p := range o.pictures {
		if !finalsOnly || p.Final && len(p.Tracks) > 0 {
			digests = append(digests, p.Digest)
		}
	}
	return digests
}

func TestWorkersChangeNothing(t *testing.T) {
	arrivals := crossing(startMs, 60, 8, 200)
	want := fuse(t, arrivals, 1).digests(false)
	for _, workers := range []int{2, 16} {
		if got := fuse(t, arrivals, workers).digests(false); len(want) < 120 || !slices.Equal(got, want) {
			t.Errorf("%d workers gave %d pictures that differ from one worker's %d", workers, len(got), len(want))
		}
	}
}

func TestEverySecondHasBothRevisionsInOrderOfVersion(t *testing.T) {
	// With this delay the first revisions 0 are empty, and the clock runs well past the last scan.
	o := fuse(t, crossing(startMs, 30, 8, 8000), 0)
	revisions, versions := map[string][]int{}, map[string]int64{}
	for _, p := range o.pictures {
		key := fmt.Sprint(p.Region, " at ", (p.TimeMs-startMs)/1000)
		revisions[key] = append(revisions[key], p.Revision)
		if p.Version <= versions[p.Region] || p.TimeMs <= startMs || p.TimeMs > startMs+30_000 {
			t.Errorf("%s has version %d, after %d", key, p.Version, versions[p.Region])
		}
		versions[p.Region] = p.Version
	}
	for key, got := range revisions {
		if !slices.Equal(got, []int{0, 10}) {
			t.Errorf("%s has revisions %v", key, got)
		}
	}
	for second := 1; second <= 30; second++ {
		if revisions[fmt.Sprint("r01 at ", second)] == nil {
			t.Errorf("second %d is missing", second)
		}
	}
	if revisions["r02 at 2"] != nil {
		t.Error("the east was written before it had tracks")
	}
}

func TestAVesselCrossesTheSeamOnceWithItsID(t *testing.T) {
	ids, shown := map[string]bool{}, map[int64]int{}
	for _, p := range fuse(t, crossing(startMs, 50, 1, 200), 0).pictures {
		if p.Final && p.TimeMs > startMs+5000 {
			for _, track := range p.Tracks {
				ids[track.ID] = true
				shown[p.TimeMs]++
			}
		}
	}
	for timeMs := int64(startMs + 6000); timeMs <= startMs+50_000; timeMs += 1000 {
		if shown[timeMs] != 1 {
			t.Errorf("it is shown %d times in second %d", shown[timeMs], (timeMs-startMs)/1000)
		}
	}
	if len(ids) != 1 {
		t.Errorf("its ids are %v", ids)
	}
}

func TestDelayAndRepeatsChangeNoFinal(t *testing.T) {
	want := fuse(t, crossing(startMs, 40, 4, 0), 0).digests(true)
	arrivals := slices.Concat(crossing(startMs, 40, 4, 9000), crossing(startMs, 40, 4, 9900), crossing(startMs, 40, 4, 70_000))
	slices.SortStableFunc(arrivals, func(a, b *api.Arrival) int { return cmp.Compare(a.ReceivedMs, b.ReceivedMs) })
	if got := fuse(t, arrivals, 0).digests(true); !slices.Equal(got, want) {
		t.Errorf("%d finals differ from the %d of prompt scans", len(got), len(want))
	}
}

func TestStragglersCountWhetherOrNotANewerScanFollows(t *testing.T) {
	want := fuse(t, crossing(startMs, 20, 4, 0), 0).digests(true)
	arrivals := crossing(startMs, 20, 4, 0)
	arrivals = append(slices.Delete(arrivals, 36, 37), crossing(startMs, 20, 4, 9000)[36], crossing(startMs, 20, 4, 30_000)[39])
	ended := fuse(t, arrivals, 0)
	if last := ended.acks[len(arrivals)-2:]; !slices.Equal(ended.digests(true), want) || last[0].Counts.Accepted != 4 || last[1].Counts.Duplicate != 4 {
		t.Errorf("the stragglers got %+v and %+v, or changed a final", last[0], last[1])
	}
	followed := fuse(t, append(arrivals, crossing(startMs+55_000, 1, 4, 0)...), 0)
	if !slices.ContainsFunc(followed.pictures, func(p *api.Picture) bool { return p.TimeMs == startMs+22_000 && !p.Final && len(p.Tracks) > 0 }) {
		t.Error("the seconds between the stragglers and a newer scan are missing")
	}
}

func TestAWildClockDoesNotHang(t *testing.T) {
	const centuryMs = 100 * 365 * 24 * 3600 * 1000
	arrivals := slices.Concat(crossing(startMs, 10, 1, 0), crossing(startMs+centuryMs, 10, 1, 0), crossing(startMs+20_000, 1, 1, 0))
	arrivals[2].ReceivedMs, arrivals[3].ReceivedMs, arrivals[4].ReceivedMs = math.MaxInt64, -1, startMs+1500
	o := fuse(t, arrivals, 0)
	var counts api.Counts
	for _, ack := range o.acks {
		counts.Add(ack.Counts)
	}
	if want := (api.Counts{Accepted: 38, Invalid: 2, Late: 2}); counts != want {
		t.Errorf("the verdicts are %+v, want %+v", counts, want)
	}
	if last := o.pictures[len(o.pictures)-1]; !last.Final || last.TimeMs != startMs+centuryMs+10_000 {
		t.Errorf("the last picture is revision %d of %d", last.Revision, last.TimeMs)
	}
}

func TestWhatCouldBeReadIsFusedBeforeTheError(t *testing.T) {
	arrivals, damage := crossing(startMs, 10, 1, 0), errors.New("damaged")
	if o, err := tryFuse(t, arrivals, 0, damage); !errors.Is(err, damage) || !slices.Equal(o.digests(false), fuse(t, arrivals, 0).digests(false)) {
		t.Errorf("got %d pictures, %v", len(o.pictures), err)
	}
}
