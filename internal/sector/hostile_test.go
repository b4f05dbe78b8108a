package sector_test

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
	"coastpic/internal/tracking/gaussian"
)

// Every replica computes the same, so a report that made one panic would stop them all, and again
// at each restart. Whatever is accepted must give a picture that is finite and positive definite.
func FuzzHostileReports(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(seed, uint8(seed), uint8(seed*7))
	}
	layout := smallCoast()
	f.Fuzz(func(t *testing.T, seed uint64, wildness, crowding uint8) {
		random := rand.New(rand.NewPCG(seed, 0))
		r, clockMs := sector.New(layout, 0), int64(epochMs)
		for range 250 {
			clockMs += random.Int64N(200)
			scan := &api.Scan{Site: layout.Coast.Sites[random.IntN(6)].ID, TimeMs: clockMs + 2500 - random.Int64N(13_000)}
			for range random.IntN(30) {
				scan.Tracks = append(scan.Tracks, hostileReport(random, float64(wildness%40), math.Pow(10, -float64(crowding%7))))
			}
			var ack api.Acknowledgement
			outcome := r.Apply(clockMs, sector.Record{Scan: must(sector.Screen(layout.Coast.Bounds, scan, &ack))})
			for _, cut := range outcome.Cuts {
				if cut.Eager() {
					checkSound(t, cut)
				}
			}
			if judged := len(outcome.Verdicts); judged+len(ack.Refused) != len(scan.Tracks) {
				t.Fatalf("%d reports had %d verdicts", len(scan.Tracks), judged+len(ack.Refused))
			}
		}
	})
}

// hostileReport has variances that span up to so many powers of ten, and may be all but singular.
func hostileReport(random *rand.Rand, powers, spreadDeg float64) api.Report {
	size := func() float64 { return math.Pow(10, powers*(random.Float64()-0.5)/2) }
	report := api.Report{Label: strconv.Itoa(random.IntN(30)), Existence: min(1, 1.5*random.Float64()), MMSI: uint32(random.IntN(3))}
	report.Lat, report.Lon = originLat+spreadDeg*random.Float64(), originLon+spreadDeg*random.Float64()
	report.Ve, report.Vn = min(size(), 999)*random.Float64(), random.NormFloat64()
	cov, overall := (*gaussian.Matrix)(&report.Cov), size()
	for range 3 + random.IntN(3) {
		cov.AddOuter(overall, &gaussian.Vector{
			E: 10 * size() * random.NormFloat64(), N: 10 * size() * random.NormFloat64(), U: size() * random.NormFloat64(), V: random.NormFloat64(),
		})
	}
	if random.IntN(50) == 0 {
		report.Cov[random.IntN(10)] = math.Float64frombits(random.Uint64())
	}
	return report
}

func checkSound(t *testing.T, cut *sector.Cut) {
	t.Helper()
	picture, _ := cut.Tiles[0].Picture()
	ids := map[string]bool{}
	for _, track := range picture.Tracks {
		sum := 0.0
		for _, source := range track.Sources {
			sum += source.Weight + 0*(source.Inflation+source.ShiftM[0]+source.ShiftM[1])
		}
		finite := math.Abs(track.Lat+track.Lon+track.Ve+track.Vn+track.Existence) < math.MaxFloat64
		if !finite || !(math.Abs(sum-1) < 1e-9) || !(*gaussian.Matrix)(&track.Cov).PositiveDefinite() || ids[track.ID] {
			t.Fatalf("revision %d of %d has the track %+v", cut.Revision, cut.TimeMs, track)
		}
		ids[track.ID] = true
	}
}
