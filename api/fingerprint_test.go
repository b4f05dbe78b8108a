package api_test

import (
	"reflect"
	"testing"

	"coastpic/api"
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
