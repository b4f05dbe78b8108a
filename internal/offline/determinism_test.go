package offline_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/cpu"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/sector"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// troubledCoast has seams, relays, wrong sites and spoofers, so that all of the memory is in play.
// It returns only reports that were accepted.
func troubledCoast() (*coast.Layout, []api.Arrival) {
	s := must(scenario.Load("wrong-all"))
	s.DurationS, s.SitesPerRegion, s.Strait.Vessels, s.Fleet.Vessels = 30, 10, 40, 60
	sim := must(simulate.New(s, simulate.Options{Seed: 7, NoTruth: true}))
	layout := coast.NewLayout(sim.Coast())
	judge := offline.New(layout, offline.Options{OnPicture: func(offline.Result) error { return nil }})
	var accepted []api.Arrival
	for step, ok := sim.Next(); ok; step, ok = sim.Next() {
		for _, arrival := range step.Arrivals {
			if ack := must(judge.Feed(&arrival)); ack.Counts.Accepted == len(arrival.Scan.Tracks) {
				accepted = append(accepted, arrival)
			}
		}
	}
	return layout, accepted
}

func finalDigests(layout *coast.Layout, arrivals []api.Arrival, workers int) map[string]string {
	digests := map[string]string{}
	run := offline.New(layout, offline.Options{Workers: workers, OnPicture: func(r offline.Result) error {
		if p := r.Picture; p.Final && len(p.Tracks) > 0 {
			digests[fmt.Sprint(p.Region, "@", p.TimeMs)] = p.Digest
		}
		return nil
	}})
	for i := range arrivals {
		must(run.Feed(&arrivals[i]))
	}
	if err := run.Finish(); err != nil {
		panic(err)
	}
	return digests
}

// redeliver shuffles each scan, cuts it into parts, and delivers each at any time at which it is
// still accepted, some of them again at any time at all.
func redeliver(arrivals []api.Arrival, random *rand.Rand) (again []api.Arrival) {
	for _, arrival := range arrivals {
		reports := slices.Clone(arrival.Scan.Tracks)
		random.Shuffle(len(reports), func(i, j int) { reports[i], reports[j] = reports[j], reports[i] })
		for part := range slices.Chunk(reports, 1+random.IntN(len(reports)+1)) {
			scan := api.Scan{Site: arrival.Scan.Site, TimeMs: arrival.Scan.TimeMs, Tracks: part}
			again = append(again, api.Arrival{ReceivedMs: scan.TimeMs - 2000 + random.Int64N(12_001), Scan: scan})
			for random.IntN(4) == 0 {
				again = append(again, api.Arrival{ReceivedMs: scan.TimeMs + random.Int64N(11_000), Scan: scan})
			}
		}
	}
	slices.SortStableFunc(again, func(a, b api.Arrival) int { return cmp.Compare(a.ReceivedMs, b.ReceivedMs) })
	return again
}

func TestFinalsDependOnTheSetOfAcceptedReportsAlone(t *testing.T) {
	layout, arrivals := troubledCoast()
	want := finalDigests(layout, arrivals, 1)
	if len(layout.Regions) < 3 || len(want) < 60 {
		t.Fatalf("%d finals in %d regions are too few to show anything", len(want), len(layout.Regions))
	}
	// The clock stops soon after the last arrival, so runs may end a second apart.
	same := func(got map[string]string) bool {
		maps.DeleteFunc(got, func(key, _ string) bool { return want[key] == "" })
		return maps.Equal(got, want)
	}
	for seed := range uint64(4) {
		if !same(finalDigests(layout, redeliver(arrivals, rand.New(rand.NewPCG(seed, 0))), 1+3*int(seed))) {
			t.Errorf("delivery %d changed a final", seed)
		}
	}
	if half := len(arrivals) / 2; same(finalDigests(layout, slices.Delete(arrivals, half, half+1), 1)) {
		t.Error("losing a scan changed no final, so this test cannot fail")
	}
}

func TestASectorResumesFromAnyCheckpoint(t *testing.T) {
	layout, arrivals := troubledCoast()
	replay := func(s *sector.Sector, fromMs int64) (cuts []*sector.Cut) {
		for i := range arrivals {
			if arrivals[i].ReceivedMs >= fromMs {
				cuts = append(cuts, s.Apply(arrivals[i].ReceivedMs, sector.Record{Scan: &arrivals[i].Scan}).Cuts...)
			}
		}
		return cuts
	}
	describe := func(cuts []*sector.Cut) (all []string) {
		for _, cut := range cuts[:min(len(cuts), 24)] {
			all = append(all, fmt.Sprint(cut.Version, cut.Digest()))
		}
		return all
	}
	cuts := replay(sector.New(layout, 0), 0)
	for i, cut := range cuts {
		if cut.Resumable() {
			resumed := must(sector.Open(layout, 0, cut.Snapshot()))
			fromMs, _ := resumed.ReplayFromMs()
			if got, want := describe(replay(resumed, fromMs)), describe(cuts[i+1:]); !slices.Equal(got, want) {
				t.Fatalf("after the checkpoint of %d: got %v, want %v", cut.TimeMs, got, want)
			}
		}
	}
}

func TestBuildsAndCoresGiveTheSameBytes(t *testing.T) {
	if runtime.GOARCH != "amd64" || !cpu.X86.HasAVX2 || !cpu.X86.HasFMA {
		t.Skip("this processor cannot run a GOAMD64=v3 build")
	}
	dir := t.TempDir()
	run := func(setting, program string, arguments ...string) {
		command := exec.CommandContext(t.Context(), program, arguments...)
		command.Env = append(os.Environ(), setting, "CGO_ENABLED=0")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", command, err, output)
		}
	}
	in := func(name string) string { return filepath.Join(dir, name) }
	for level, cores := range map[string]string{"v1": "1", "v3": "7"} {
		run("GOAMD64="+level, "go", "build", "-o", in(level), "coastpic/cmd/coastpic")
		if _, err := os.Stat(in("coast.json")); err != nil {
			run("GOMAXPROCS=2", in(level), "simulate", "--scenario", "wrong-all", "--seconds", "25", "--out", dir)
		}
		run("GOMAXPROCS="+cores, in(level), "fuse", "--coast", in("coast.json"), "--in", in("recording.pb"), "--out", in(level+".pb"))
	}
	if v1, v3 := must(os.ReadFile(in("v1.pb"))), must(os.ReadFile(in("v3.pb"))); len(v1) == 0 || !bytes.Equal(v1, v3) {
		t.Error("the two builds' pictures differ")
	}
}
