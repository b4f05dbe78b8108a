package crossing

import (
	"path/filepath"
	"slices"
	"testing"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/coast"
	"coastpic/internal/migrate/crossing/crossingtest"
)

const beginMs = 1_800_000_000_000

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestRegionsBecomeOneLogInOrderOfTheirClocksAndWithoutCopies(t *testing.T) {
	from, to := t.TempDir(), t.TempDir()
	crossingtest.PutOld(t, filepath.Join(from, "r01"), beginMs, []int64{10, 30, 5}, "1", "3", "4")
	crossingtest.PutOld(t, filepath.Join(from, "r02"), beginMs+30_000, []int64{0}, "5")
	layout := coast.NewLayout(coast.Coast{Bounds: coast.Bounds{South: -1, North: 1, West: -1, East: 1}, Sites: []coast.Site{{ID: "a"}}})
	must(Rewrite(t.Context(), layout, from, to, func() {})) // of a backup that lacks a part
	crossingtest.PutOld(t, filepath.Join(from, "r02"), beginMs, []int64{15, 20}, "copy", "2")
	for _, want := range []int64{5, 0} { // the last run finds all done
		if reports := must(Rewrite(t.Context(), layout, from, to, func() {})); reports != want {
			t.Errorf("it wrote %d reports, not %d", reports, want)
		}
	}
	var labels []string
	var last uint64
	written := shelf.At(filepath.Join(to, "s1"))
	for startMs := range written.From(0) {
		seal := must(written.Seal(startMs))
		for _, entry := range must(must(table.NewReader(must(written.OpenTable(seal)), seal.Table.Bytes)).Entries(0)) {
			if last++; entry.Sequence != last {
				t.Errorf("record %d is in place %d", entry.Sequence, last)
			}
			for i, report := range entry.Reports() {
				labels = append(labels, report.Label+" "+string(entry.Verdicts[i]))
			}
		}
	}
	if want := []string{"1 late", "2 late", "3 late", "4 late", "5 late"}; !slices.Equal(labels, want) {
		t.Errorf("the log has %v", labels)
	}
}
