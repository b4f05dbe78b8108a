package pose

import (
	"math"
	"reflect"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// scanFrom has a report 10 km north of 50° N, 0° E.
func scanFrom(origin *api.Origin) *api.Scan {
	state := api.State{Lat: 50 + 10_000/geo.ScaleAt(50).NorthM, Cov: [10]float64{100, 0, 0, 0, 100, 0, 0, 1, 0, 1}}
	return &api.Scan{Origin: origin, Tracks: []api.Report{{Label: "7", State: state}}}
}

func TestAHeadingsErrorLiesAcrossTheLineOfSight(t *testing.T) {
	scan := scanFrom(&api.Origin{Lat: 50, SigmaM: api.Some(20.0), HeadingSigmaDeg: api.Some(1.0)})
	cov, acrossM := Allow(scan, coast.Radar).Tracks[0].Cov, 10_000*math.Pi/180
	if math.Abs(cov[gaussian.NN]-500) > 1e-6 || math.Abs(cov[gaussian.EE]-500-acrossM*acrossM) > 1e-3 || cov[gaussian.UU] < 30 {
		t.Errorf("the covariance is %v", cov)
	}
	if scan.Tracks[0].Cov[gaussian.EE] != 100 {
		t.Error("the scan itself was changed, so sending it again would widen it twice")
	}
}

func TestNothingIsAddedWhereNothingIsOwed(t *testing.T) {
	for kind, origin := range map[coast.Kind]*api.Origin{
		coast.AIS: {Lat: 50}, coast.Camera: nil, coast.Radar: {Lat: 50, SigmaM: api.Some(0.0), HeadingSigmaDeg: api.Some(0.0)},
	} {
		if scan := scanFrom(origin); !reflect.DeepEqual(Allow(scan, kind), scan) {
			t.Errorf("a report of the kind %s is changed", kind)
		}
	}
}

func TestABadOriginSpoilsItsReportsAndNoCall(t *testing.T) {
	for origin, want := range map[string]string{
		`{"lat":50}`: "needs", `{"lat":"50","lon":0}`: "needs", `[50,0]`: "needs", `{"lat":95,"lon":0}`: "needs",
		`{"lat":50,"lon":0,"sigma_m":-1}`: "needs", `{"lat":50,"lon":0,"heading_sigma_deg":90}`: "needs", `{"lat":0,"lon":50}`: "exchanged",
	} {
		var scan api.Scan
		text := strings.Replace(string(scanFrom(nil).AppendJSON(nil)), `"tracks"`, `"origin":`+origin+`,"calls":[{"kind":"dsc"}],"tracks"`, 1)
		if err := scan.UnmarshalJSON([]byte(text)); err != nil {
			t.Fatalf("%s: %v", origin, err)
		}
		if allowed := Allow(&scan, coast.Radar); !strings.Contains(allowed.Tracks[0].Malformed, want) || len(allowed.Calls) != 1 {
			t.Errorf("%s gives %+v", origin, allowed)
		}
	}
}

func TestWideningMendsNoCovariance(t *testing.T) {
	scan := scanFrom(&api.Origin{Lat: 50})
	scan.Tracks[0].Cov[gaussian.EE] = -1
	if cov := Allow(scan, coast.Radar).Tracks[0].Cov; (*gaussian.Matrix)(&cov).PositiveDefinite() {
		t.Errorf("the covariance has become %v", cov)
	}
}
