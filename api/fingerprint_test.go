package api_test

import (
	"math"
	"reflect"
	"testing"

	"coastpic/api"
)

// By reflection, so that a field that is added later cannot be forgotten.
func TestEveryValueOfAReportChangesItsFingerprint(t *testing.T) {
	report := api.Report{HeadingDeg: api.Some(0.0), Status: api.Some[uint8](0), Particulars: &api.Particulars{}}
	changed := map[uint64]string{report.Fingerprint(0): "nothing"}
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
		if other, found := changed[report.Fingerprint(0)]; found {
			t.Errorf("changing %s is the same as changing %s", name, other)
		}
		changed[report.Fingerprint(0)] = name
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
				sum := (&api.Report{State: state}).Fingerprint(0)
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
		report.Fingerprint(0)
	}
}

// Where a lane's first factor is 0, its second is only rotated and added. So two such lanes can cancel.
func TestTwoReportsThatAreForgedForOneSecretDifferUnderEveryOther(t *testing.T) {
	factor := func(value, place uint64) float64 { return math.Float64frombits(value ^ place*0x9e3779b97f4a7c15) }
	with := func(a, b uint64) *api.Report {
		return &api.Report{State: api.State{Ve: factor(0, 5), Vn: factor(a, 6), Cov: [10]float64{2: factor(0, 9), 3: factor(b, 10)}}}
	}
	one, other := with(1, 2), with(2, 1)
	for secret := range uint64(1000) {
		if alike := one.Fingerprint(secret*0x2545f4914f6cdd1d) == other.Fingerprint(secret*0x2545f4914f6cdd1d); alike != (secret == 0) {
			t.Errorf("under secret %d, alike is %v", secret, alike)
		}
	}
}
