package parked_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"coastpic/internal/tracking"
	"coastpic/internal/tracking/parked"
)

func TestASliceIsStoredOnceAndStaysIfThatFails(t *testing.T) {
	want, stored, fetched := []float64{1, 2, 3}, 0, 0
	s := parked.Of(slices.Clone(want))
	if s.Park(func([]byte) (func([]byte), error) { return nil, errors.New("full") }) == nil || !slices.Equal(s.Get(), want) {
		t.Fatalf("after a failure it has %v", s.Get())
	}
	for range 2 {
		err := s.Park(func(data []byte) (func([]byte), error) {
			stored, data = stored+1, slices.Clone(data)
			return func(into []byte) { fetched++; copy(into, data) }, nil
		})
		if s.Get(); err != nil || !slices.Equal(s.Get(), want) {
			t.Fatalf("it has %v: %v", s.Get(), err)
		}
	}
	if stored != 1 || fetched != 2 {
		t.Errorf("it was stored %d times, and fetched %d times", stored, fetched)
	}
}

func TestAReadingHoldsNoPointer(t *testing.T) {
	var check func(reflect.Type)
	check = func(of reflect.Type) {
		switch kind := of.Kind(); {
		case kind == reflect.Struct:
			for field := range of.Fields() {
				check(field.Type)
			}
		case kind == reflect.Array:
			check(of.Elem())
		case kind > reflect.Complex128:
			t.Errorf("it has a %v, which would dangle once its batch had been parked", of)
		}
	}
	check(reflect.TypeFor[tracking.Reading]())
}
