package simulate_test

import (
	"cmp"
	"reflect"
	"testing"

	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

func TestAStartGivenLaterMakesTheSameRun(t *testing.T) {
	const startMs = 1_700_000_000_000
	s, err := scenario.Load("demo")
	s.DurationS, s.Links.OutagesPerHour = 10, 300
	early, earlyErr := simulate.New(s, simulate.Options{StartMs: startMs})
	late, lateErr := simulate.New(s, simulate.Options{})
	if err := cmp.Or(err, earlyErr, lateErr); err != nil {
		t.Fatal(err)
	}
	late.StartAt(startMs + 999)
	for want, more := early.Next(); more; want, more = early.Next() {
		if got, _ := late.Next(); !reflect.DeepEqual(got, want) {
			t.Fatalf("the runs differ at %d", want.Truth.TimeMs)
		}
	}
}
