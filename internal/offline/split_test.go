package offline_test

import (
	"math"
	"strconv"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/region"
	"coastpic/internal/tracking/geo"
)

const convoyLat, convoyVessels = 50.0, 120

// convoy is one site's scan of vessels 500 m apart, on 60 km across the antimeridian, which sail east and west
// by turns. It also hears a moored vessel at each end, every 3 minutes.
func convoy(site string, second int64) api.Scan {
	scan := api.Scan{Site: site, TimeMs: startMs + 1000*second}
	for i := range convoyVessels {
		ve := float64(i%2*2-1) * 9
		if moored := i == 0 || i == convoyVessels-1; moored != (site == "ais") || moored && second%180 != 0 {
			continue
		} else if moored {
			ve = 0
		}
		eastM := float64(i-convoyVessels/2)*500 + ve*float64(second) + 5*math.Sin(float64(second)*float64(site[0]))
		scan.Tracks = append(scan.Tracks, api.Report{Label: strconv.Itoa(i), MMSI: uint32(i + 1), Existence: 0.99, State: api.State{
			Lat: convoyLat + 0.004*float64(i%8), Lon: geo.WrapLon(180 + eastM/geo.ScaleAt(convoyLat).EastM), Ve: ve,
			Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1},
		}})
	}
	return scan
}

// A region is split, and then its new half is. One site is always 8 s late.
func TestSplitsShowEachVesselOnceUnderItsID(t *testing.T) {
	const seconds = 520
	c := coast.Coast{Bounds: coast.Bounds{West: 179.4, South: 49.95, East: -179.4, North: 50.05}}
	for id, kind := range map[string]coast.Kind{"prompt": coast.Radar, "slow": coast.Radar, "ais": coast.AIS} {
		c.Sites = append(c.Sites, coast.Site{ID: id, Kind: kind, Lat: convoyLat, Lon: 180, RangeM: 60_000})
	}
	type sighting struct {
		second int64
		final  bool
		mmsi   uint32
	}
	layout, shown, ids, newest := coast.NewLayout(c), map[sighting]int{}, map[string]bool{}, map[int]*api.Picture{}
	run := offline.New(layout, offline.Options{OnPicture: func(r offline.Result) error {
		if p := r.Picture; p.Final {
			newest[r.Region] = p
		}
		for _, track := range r.Picture.Tracks {
			shown[sighting{(r.Picture.TimeMs - startMs) / 1000, r.Picture.Final, track.MMSI}]++
			if r.Picture.TimeMs > startMs+15_000 { // an id may change in its first seconds
				ids[track.ID] = true
			}
		}
		return nil
	}})
	for second := range int64(seconds) {
		for _, scan := range []api.Scan{convoy("prompt", second), convoy("ais", second), convoy("slow", max(0, second-8))} {
			if ack := must(run.Feed(&api.Arrival{ReceivedMs: startMs + 1000*second, Scan: scan})); len(ack.Refused) > 0 {
				t.Fatalf("second %d: %+v", second, ack.Refused[0])
			}
		}
		if parent, due := map[int64]int{30: 0, 270: 1}[second]; due {
			split, share, err := region.PlanSplit(layout, parent, newest[parent])
			if err != nil || share > 0.6 || split.WarmUpMs > 40_000 {
				t.Fatalf("the busier half would have %.2f of the load, after %d ms: %v", share, split.WarmUpMs, err)
			}
			layout = must(run.Split(split))
		}
	}
	if len(ids) != convoyVessels || len(newest[2].Tracks) < convoyVessels/5 {
		t.Errorf("there were %d ids, and the third region shows %d vessels", len(ids), len(newest[2].Tracks))
	}
	for second := int64(1); second < seconds-15; second++ {
		for mmsi := uint32(1); mmsi <= convoyVessels; mmsi++ {
			if first, final := shown[sighting{second, false, mmsi}], shown[sighting{second, true, mmsi}]; first != 1 || final != 1 {
				t.Fatalf("in second %d vessel %d was shown %d times, and %d in the final", second, mmsi, first, final)
			}
		}
	}
}
