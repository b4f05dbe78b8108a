package world

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/truth"
)

func open(t *testing.T, name string, change func(*scenario.Scenario)) *World {
	t.Helper()
	s, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	change(&s)
	w, err := New(s, 1, 0)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func asItIs(*scenario.Scenario) {}

func TestVesselsStayOnTheWaterAndMoveAsVesselsCan(t *testing.T) {
	for _, name := range []string{"demo", "foreign-motion", "antimeridian"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, berthings := open(t, name, asItIs), 0
			moored := make([]bool, len(w.vessels))
			for second := range 2 * 3600 {
				w.Step()
				for i := range w.vessels {
					v := &w.vessels[i]
					if change := v.now.Velocity.Minus(v.before.Velocity).Length(); change > 2.5 {
						t.Fatalf("vessel %d accelerates at %.1f m/s²", i, change)
					}
					if second%20 == 0 && w.Sea.inlandM(v.now.Position) > 0 {
						t.Fatalf("vessel %d (type %d) is aground at %v after %d s", i, v.Particulars.ShipType, v.now.Position, second)
					}
					if v.moored && !moored[i] && second > 0 {
						berthings++
					}
					moored[i] = v.moored
				}
			}
			if berthings == 0 {
				t.Error("no vessel came home to its berth")
			}
		})
	}
}

func TestAQuarterOfBerthedVesselsHaveANeighbourWithin50m(t *testing.T) {
	w := open(t, "coast", asItIs)
	berthed, crowded := 0.0, 0.0
	for _, h := range w.Sea.harbours {
		vessels := slices.Collect(w.Near(h.centre, h.radiusM))
		for _, v := range vessels {
			berthed++
			if slices.ContainsFunc(vessels, func(o *Vessel) bool { return o != v && o.now.Position.Minus(v.now.Position).Length() < 50 }) {
				crowded++
			}
		}
	}
	if share := crowded / berthed; share < 0.22 || share > 0.35 {
		t.Errorf("%.0f of %.0f have one", crowded, berthed)
	} else {
		t.Logf("%.0f of %.0f have one", crowded, berthed)
	}
}

func TestLandIsClosedAnticlockwiseRings(t *testing.T) {
	t.Parallel()
	var land struct {
		Features []struct {
			Geometry struct{ Coordinates [][][2]float64 }
		}
	}
	if err := json.Unmarshal(open(t, "antimeridian", asItIs).Land(), &land); err != nil || len(land.Features) < 2 {
		t.Fatalf("want a mainland and an island, got %d pieces: %v", len(land.Features), err)
	}
	for _, feature := range land.Features {
		var ring []plane.Vector
		for _, p := range feature.Geometry.Coordinates[0] {
			ring = append(ring, plane.Vector{X: p[0], Y: p[1]})
		}
		if ring[0] != ring[len(ring)-1] || area(ring) <= 0 {
			t.Errorf("the ring from %v is open or clockwise", ring[0])
		}
	}
}

func TestADirtyRecordingGivesASmoothWake(t *testing.T) {
	// Due north at 5 m/s.
	path := filepath.Join(t.TempDir(), "fixes.csv")
	rows := []string{
		"Time,MMSI,Latitude_degrees,Longitude_degrees,COG_degrees,SOG_knots",
		"2020-05-01 10:00:00.000,1,50.7000,-1.2,0,9.72",
		"2020-05-01 10:00:00.000,1,50.7001,-1.2,0,9.72",   // the same time again
		"2020-05-01 10:01:00.000,1,50.7027,-1.2,360,9.72", // out of order, and no course
		"2020-05-01 10:00:20.000,1,50.7009,54.8,0,9.72",   // out of bounds
		"2020-05-01 10:00:40.000,1,50.8000,-1.2,0,9.72",   // a jump
		`a "broken row`,
		"2020-05-01 10:01:20.000,1,NaN,-1.2,0,9.72",
		"2020-05-01 10:02:00.000,1,50.7054,-1.2,0,9.72",
	}
	if err := os.WriteFile(path, []byte(strings.Join(rows, "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	w := open(t, "solent", func(s *scenario.Scenario) { s.Recorded.File, s.Recorded.FromS = path, span{} })
	for range 120 {
		if v := w.Truth(); len(v) != 1 || math.Abs(v[0].Vn-5) > 0.05 || math.Abs(v[0].Ve) > 0.05 {
			t.Fatalf("after %d ms: %+v", w.NowMs, v)
		}
		w.Step()
	}
	if len(w.Truth()) != 0 {
		t.Error("the vessel outlives its last fix")
	}
}

func TestTrafficOfEveryKindStaysOnTheWaterAndMovesAsItsVelocitySays(t *testing.T) {
	t.Parallel()
	w := open(t, "harbour", asItIs)
	var met truth.Strata
	for second := range 1200 {
		w.Step()
		for i := range w.vessels {
			v := &w.vessels[i]
			met |= v.Strata
			mean := v.now.Velocity.Plus(v.before.Velocity).Times(0.5)
			if slipM := v.now.Position.Minus(v.before.Position).Minus(mean).Length(); slipM > 1 {
				t.Fatalf("vessel %d (strata %b) jumps %.1f m after %d s", i, v.Strata, slipM, second)
			}
			if second%20 == 0 && w.Sea.inlandM(v.now.Position) > 0 {
				t.Fatalf("vessel %d (strata %b) is aground after %d s", i, v.Strata, second)
			}
		}
	}
	if want := truth.Long | truth.Alongside | truth.Shadowing | truth.Weaving | truth.Anchored | truth.Fixed | truth.Misdescribed; met != want {
		t.Errorf("the strata met are %b, not %b", met, want)
	}
}
