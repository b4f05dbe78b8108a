package outage

import (
	"flag"
	"fmt"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"text/tabwriter"

	"golang.org/x/sync/errgroup"

	"coastpic/internal/trial/scenario"
)

func load(t testing.TB, name string) scenario.Scenario {
	t.Helper()
	s, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestASeedReplaysARunAndTroubleLeavesItsMark(t *testing.T) {
	s := load(t, "antimeridian")
	s.DurationS = 80
	results, err := Run(s, 1, Troubles[0], Troubles[2], Troubles[2])
	if err != nil {
		t.Fatal(err)
	}
	calm, long := results[0].Proposed, results[1].Proposed
	if !reflect.DeepEqual(results[1], results[2]) {
		t.Errorf("one run counted %v, and the next %v", long, results[2].Proposed)
	}
	if calm[Tracks] < 350*s.DurationS || calm[IDsTwice]+calm[VesselsTwice]+calm[Disowned] > 0 {
		t.Errorf("with no trouble the finals had %v", calm)
	}
	if long[Tracks] >= calm[Tracks] || long[Renamed] <= calm[Renamed] {
		t.Errorf("a long outage left %v, and none %v", long, calm)
	}
}

var (
	scenarios = flag.String("scenarios", "antimeridian,seams", "those to sweep")
	troubles  = flag.String("troubles", "none,short,long,partial", "those to sweep")
	firstSeed = flag.Int("first-seed", 1, "of the sweep")
	seeds     = flag.Int("seeds", 12, "how many to sweep")
)

// BenchmarkSweep prints the totals of many runs, and with -v each mistake.
func BenchmarkSweep(b *testing.B) {
	chosen := slices.DeleteFunc(slices.Clone(Troubles), func(t Trouble) bool { return !strings.Contains(*troubles, t.Name) })
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "\n\t\t\t")
	for m := range measures {
		fmt.Fprint(table, m, "\t")
	}
	for name := range strings.SplitSeq(*scenarios, ",") {
		runs := sweep(b, load(b, name), chosen)
		for i, trouble := range chosen {
			var first, proposed, final Counts
			for k, results := range runs {
				for m := range measures {
					proposed[m] += results[i].Proposed[m]
					first[m], final[m] = first[m]+results[i].First[m], final[m]+results[i].Final[m]
				}
				printMistakes(fmt.Sprint(name, " ", trouble.Name, " seed ", *firstSeed+k), results[i].Mistakes)
			}
			row := strings.NewReplacer(" ", "\t", "[", "", "]", "\t").Replace
			fmt.Fprint(table, row(fmt.Sprintln()+fmt.Sprintln(name, trouble.Name, "first", first)+fmt.Sprintln("  proposed", proposed)+fmt.Sprint("  final ", final)))
		}
	}
	fmt.Fprintln(table)
	if err := table.Flush(); err != nil {
		b.Fatal(err)
	}
}

func sweep(b *testing.B, s scenario.Scenario, chosen []Trouble) [][]Result {
	runs := make([][]Result, *seeds)
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for k := range runs {
		workers.Go(func() (err error) {
			runs[k], err = Run(s, uint64(*firstSeed+k), chosen...)
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		b.Fatal(err)
	}
	return runs
}

func printMistakes(run string, mistakes []Mistake) {
	for _, m := range mistakes {
		if testing.Verbose() {
			fmt.Printf("%s second %d revision %d: %v %s\n", run, m.Second, m.Revision, m.Measure, m.Where)
		}
	}
}
