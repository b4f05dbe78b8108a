package ais

import (
	"encoding/csv"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/trial/realdata"
)

// Each real fix is reckoned on to the same vessel's later ones, for as long as the agent would hold it.
// The later fix stands for the truth, and its own error is charged to the model too.
func TestReckoningIsHonestInTheSolent(t *testing.T) { checkReckoning(t, solentFixes(t, true)) }

func TestReckoningByTheWakeIsHonestInTheSolent(t *testing.T) {
	checkReckoning(t, solentFixes(t, false))
}

func checkReckoning(t *testing.T, vessels map[string][]fix.Fix) {
	const inside95 = 5.991 // χ² with two degrees of freedom
	type stratum struct{ pairs, outside, nees, errorM2, sigmaM2 float64 }
	strata := map[string]*stratum{}
	for _, fixes := range vessels {
		for i, from := range fixes {
			for _, to := range fixes[i+1:] {
				ageMs := to.TimeMs - from.TimeMs
				if ageMs > from.HoldMs+5000 { // a resting vessel's next fix comes at about the end of its hold
					break
				}
				name := map[float64]string{
					0: "moving, " + ageBand(ageMs), stillM2PerS3: "still, " + ageBand(ageMs), restingM2PerS3: "resting",
				}[from.WanderM2PerS3]
				if strata[name] == nil {
					strata[name] = &stratum{}
				}
				r, s := from.Reckon(to.TimeMs), strata[name]
				e, n := fix.Offset(&r.State, &to.State)
				cov := (*gaussian.Matrix)(&r.Cov)
				squared := (e*e*cov[gaussian.NN] - 2*e*n*cov[gaussian.EN] + n*n*cov[gaussian.EE]) / cov.PositionDet()
				s.pairs, s.nees, s.errorM2, s.sigmaM2 = s.pairs+1, s.nees+squared/2, s.errorM2+e*e+n*n, s.sigmaM2+cov[gaussian.EE]+cov[gaussian.NN]
				if squared > inside95 {
					s.outside++
				}
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(strata)) {
		s := strata[name]
		t.Logf("%-20s %6.0f pairs: ANEES %.2f, %.1f%% outside the 95%% ellipse; error %.0f m, stated %.0f m",
			name, s.pairs, s.nees/s.pairs, 100*s.outside/s.pairs, math.Sqrt(s.errorM2/s.pairs), math.Sqrt(s.sigmaM2/s.pairs))
		if s.nees > s.pairs || s.outside > 0.05*s.pairs {
			t.Errorf("%s: the model is overconfident", name)
		}
	}
}

func ageBand(ageMs int64) string {
	band, _ := slices.BinarySearch([]int64{10_000, 30_000, 60_000}, ageMs)
	return []string{"0-10 s", "10-30 s", "30-60 s", "60-180 s"}[band]
}

// solentFixes reads rows of time, MMSI, latitude, longitude, course and knots. All are taken for the
// most accurate kind of fix, since the file does not say.
func solentFixes(t *testing.T, withVelocity bool) map[string][]fix.Fix {
	file, err := os.Open(realdata.Need(t, realdata.Solent))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	fixes, holders := map[string][]fix.Fix{}, map[string]holder{}
	for _, row := range rows[1:] {
		number := func(column int, limit float64) float64 {
			if value, err := strconv.ParseFloat(row[column], 64); err == nil && value < limit {
				return value
			}
			return math.NaN()
		}
		received, err := time.Parse(time.DateTime, row[0])
		p := position{
			lat: number(2, 90), lon: number(3, 0), course: number(4, 360), speed: number(5, 102) * nmea.MetresPerSecondPerKnot,
			second: uint32(received.Second()), accurate: true,
		}
		if !withVelocity {
			p.speed, p.course = math.NaN(), math.NaN()
		}
		if err == nil && !math.IsNaN(p.lat+p.lon) { // one fix is in the Urals
			h := holders[row[1]]
			h.follow(p, received.UnixMilli())
			holders[row[1]], fixes[row[1]] = h, append(fixes[row[1]], h.fix())
		}
	}
	return fixes
}
