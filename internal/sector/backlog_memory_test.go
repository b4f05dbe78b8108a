package sector_test

import (
	"runtime"
	"testing"
	"weak"

	"coastpic/api"
	"coastpic/internal/sector"
	"coastpic/internal/tracking"
)

// P-1004. A new half has none of the whole's cuts, so its first final runs all the steps that the whole was behind with.
func TestABacklogThatIsRunFromItsEndKeepsFewMemories(t *testing.T) {
	const seconds = 60
	var memories []weak.Pointer[tracking.Memory]
	mostAlive := 0
	sector.BeforeFinalSteps(t, func(before *tracking.Memory) {
		runtime.GC()
		memories = append(memories, weak.Make(before))
		alive := 0
		for _, m := range memories {
			if m.Value() != nil {
				alive++
			}
		}
		mostAlive = max(mostAlive, alive)
	})
	s, last := sector.New(smallCoast(), 0), (*sector.Cut)(nil)
	s.FinalsOnly = true
	for second := 0.0; second < seconds+10; second++ {
		scan := &api.Scan{Site: "a", TimeMs: milliseconds(second), Tracks: []api.Report{parseReport("1,ve=2", second)}}
		for _, cut := range s.Apply(scan.TimeMs, sector.Record{Scan: scan}).Cuts {
			last = cut
		}
	}
	last.RunStep()
	if len(memories) < seconds-2 || mostAlive > 3 {
		t.Errorf("%d steps ran, and %d of their memories were alive at once", len(memories), mostAlive)
	}
	runtime.KeepAlive(s)
}
