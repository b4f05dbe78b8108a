package board

import (
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
)

// Some scenes are drawn by the core's own tests. The scoreboard runs such a test with these settings: its first seed, and the file for its figures.
const (
	SeedSetting = "COASTPIC_SCOREBOARD_FROM"
	FileSetting = "COASTPIC_SCOREBOARD_FILE"
)

// Test is what Measure needs of a *testing.T.
type Test interface {
	Skip(args ...any)
	Fatal(args ...any)
}

// Measure hands the scoreboard a pool's figures from within a test. It skips the test unless the scoreboard is running it.
func Measure(t Test, pool string, measure func(p *Pool, from uint64)) {
	if os.Getenv(FileSetting) == "" {
		t.Skip("make scoreboard runs this, and holds its figures to the baseline")
	}
	from, err := strconv.ParseUint(os.Getenv(SeedSetting), 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	p := Pool{Name: pool}
	measure(&p, from)
	if err := Write(os.Getenv(FileSetting), p.Figures); err != nil {
		t.Fatal(err)
	}
}

// Each plays so many seeds on all cores, and returns their results in order, so that sums of them repeat exactly.
func Each[T any](from uint64, count int, play func(seed uint64) T) []T {
	results := make([]T, count)
	var next atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for k := next.Add(1) - 1; k < int64(count); k = next.Add(1) - 1 {
				results[k] = play(from + uint64(k))
			}
		})
	}
	workers.Wait()
	return results
}

// Count counts the results of which something holds.
func Count[T any](results []T, holds func(T) bool) (count int) {
	for _, result := range results {
		if holds(result) {
			count++
		}
	}
	return count
}
