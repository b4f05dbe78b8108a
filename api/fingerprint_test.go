package api_test

import (
	"math"
	"reflect"
	"testing"

	"coastpic/api"
	"coastpic/internal/known"
)

// By reflection, so that a field that is added later cannot be forgotten.
func TestEveryValueOfAReportChangesItsFingerprint(t *testing.T) {
	report := api.Report{HeadingDeg: api.Some(0.0), Status: api.Some[uint8](0), Particulars: &api.Particulars{}}
	changed := map[uint64]string{report.Fingerprint(): "nothing"}
	forEachValue(reflect.ValueOf(&report), "", func(name string, value reflect.Value) {
		if name == ".Label" || name == ".Malformed" {
			return
		}
		before := reflect.ValueOf(value.Interface())
		switch value.Kind() {
		case reflect.Bool:
			value.SetBool(false)
		case reflect.String:
			value.SetString("a")
		default:
			value.Set(reflect.ValueOf(7).Convert(value.Type()))
		}
		if other, found := changed[report.Fingerprint()]; found {
			t.Errorf("changing %s is the same as changing %s", name, other)
		}
		changed[report.Fingerprint()] = name
		value.Set(before)
	})
}

func forEachValue(value reflect.Value, name string, visit func(string, reflect.Value)) {
	switch value = reflect.Indirect(value); value.Kind() {
	case reflect.Struct:
		for i := range value.NumField() {
			forEachValue(value.Field(i), name+"."+value.Type().Field(i).Name, visit)
		}
	case reflect.Array:
		for i := range value.Len() {
			forEachValue(value.Index(i), name, visit)
		}
	default:
		visit(name, value)
	}
}

func TestNoValueOfAReportHidesAnotherFromItsFingerprint(t *testing.T) {
	const golden = 0x9e3779b97f4a7c15
	lane := uint64(2) // that of the velocity
	for _, factor := range []uint64{0, 1, math.MaxUint64, math.MaxUint64 / 3} {
		ve, vn := math.Float64frombits(factor^(2*lane+1)*golden), math.Float64frombits(factor^(2*lane+2)*golden)
		seen := map[uint64]api.State{}
		for speed := -20.0; speed <= 20; speed++ {
			for _, state := range []api.State{{Ve: ve, Vn: speed}, {Ve: speed, Vn: vn}} {
				sum := (&api.Report{State: state}).Fingerprint()
				if other, found := seen[sum]; found {
					t.Fatalf("%+v has the fingerprint of %+v", state, other)
				}
				seen[sum] = state
			}
		}
	}
}

func BenchmarkFingerprint(b *testing.B) {
	report := api.Report{State: api.State{Lat: 50, Lon: -1, Ve: 3, Vn: 4, Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}}}
	for b.Loop() {
		report.Fingerprint()
	}
}

// Where a lane's first factor is 0, its second is only rotated and added. So two such lanes can cancel.
func TestNobodyCanWorkOutTwoReportsWithOneFingerprint(t *testing.T) {
	known.Bug(t, "S-18")
	factor := func(value, place uint64) float64 { return math.Float64frombits(value ^ place*0x9e3779b97f4a7c15) }
	with := func(a, b uint64) *api.Report {
		return &api.Report{State: api.State{Ve: factor(0, 5), Vn: factor(a, 6), Cov: [10]float64{2: factor(0, 9), 3: factor(b, 10)}}}
	}
	if one, other := with(1, 2), with(2, 1); one.Fingerprint() == other.Fingerprint() {
		t.Errorf("%+v has the fingerprint of %+v", one.State, other.State)
	}
}
