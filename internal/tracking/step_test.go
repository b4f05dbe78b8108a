package tracking_test

import (
	"reflect"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/tracking"
)

func everywhere(_, _ float64) bool { return true }

func TestARedrawUsesTheReportsUpToItsOwnSecond(t *testing.T) {
	s, v, newcomer := newSea(t), ship{ve: 5}, ship{label: "2", e: 4000}
	s.steadily(20, radarA, v)
	s.steadily(4, radarA, v.called("9"), newcomer)
	s.run(1, func() { s.reportAt(18, "b", v) })
	tracks := s.step.Redraw(msAt(19), everywhere)
	if len(tracks) != 1 {
		t.Fatalf("the tracks are %+v", tracks)
	}
	want := []api.ReportID{{Site: "a", Label: "1", TimeMs: msAt(19)}, {Site: "b", Label: "1", TimeMs: msAt(18)}}
	if got := reportsOf(tracks[0].Sources); !slices.Equal(got, want) {
		t.Errorf("the sources are %v, want %v", got, want)
	}
	for _, source := range tracks[0].Sources {
		if _, found := s.step.Report(s.number(source.Site), source.Label, source.TimeMs); !found {
			t.Errorf("the report of %+v is not to be found", source)
		}
	}
}

func TestRedrawnAreasAddUpToTheWhole(t *testing.T) {
	s, fleet := newSea(t), []ship{}
	for k := range 40 {
		fleet = append(fleet, ship{label: string(rune('A' + k)), e: float64(10*k - 300), n: float64(400 * k), ve: 8})
	}
	s.steadily(20, radars, fleet...)
	west := s.step.Redraw(msAt(12), func(_, lon float64) bool { return lon < seaLon })
	east := s.step.Redraw(msAt(12), func(_, lon float64) bool { return lon >= seaLon })
	both := slices.SortedFunc(slices.Values(slices.Concat(west, east)), func(a, b api.Track) int { return slices.Compare([]byte(a.ID), []byte(b.ID)) })
	if whole := s.step.Redraw(msAt(12), everywhere); min(len(west), len(east)) < 10 || len(whole) != 40 || !reflect.DeepEqual(both, whole) {
		t.Errorf("the west has %d tracks, the east %d, and the whole %d", len(west), len(east), len(whole))
	}
}

func TestADamagedMemoryIsRefusedOrHarmless(t *testing.T) {
	s := newSea(t)
	s.run(25, func() {
		s.report(radars, ship{ve: 5})
		s.report(receiver, ship{ve: 5, mmsi: mmsi1, particulars: &api.Particulars{Name: "ALBA"}})
	})
	saved := must(s.live.MarshalBinary())
	for at := range saved {
		if new(tracking.Memory).UnmarshalBinary(saved[:at]) == nil {
			t.Fatalf("%d bytes of %d were taken for a memory", at, len(saved))
		}
		damaged := slices.Clone(saved)
		damaged[at] ^= 0x55
		_ = new(tracking.Memory).UnmarshalBinary(damaged)
	}
}
