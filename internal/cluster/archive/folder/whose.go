package folder

import (
	"maps"
	"path/filepath"
	"slices"
	"time"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/coast"
)

// newestOfEach returns the last stretch of each of a history's sectors that has any.
func newestOfEach(dir string) map[string]*shelf.Seal {
	newest := map[string]*shelf.Seal{}
	sectors, _ := SectorsIn([]string{dir}) // there may be no history yet
	for _, id := range sectors {
		if seal := NewestOn(shelf.At(filepath.Join(dir, id))); seal != nil {
			newest[id] = seal
		}
	}
	return newest
}

func newestOfAll(dir string) (newest shelf.Seal) {
	for _, seal := range newestOfEach(dir) {
		if seal.ClockMs > newest.ClockMs {
			newest = *seal
		}
	}
	return newest
}

// ClusterOf returns the cluster that made a history's newest stretch, if there is one.
func ClusterOf(dir string) (id string, found bool) {
	newest := newestOfAll(dir)
	return newest.Cluster, newest.ClockMs != 0
}

// GoesOnFrom reports whether a history has a backup's last stretch of every sector that both have, as after a restore from it.
func GoesOnFrom(dir, backup string) (goesOn bool) {
	own := newestOfEach(dir)
	for id, last := range newestOfEach(backup) {
		if own[id] == nil {
			continue
		}
		same, err := shelf.At(filepath.Join(dir, id)).Seal(last.StartMs)
		if goesOn = err == nil && same.Cluster == last.Cluster && same.Entry().SameRecords(last.Entry()); !goesOn {
			break
		}
	}
	return goesOn
}

// MostBehind is how long before the others one sector's backup may end: each node's runs by its own timer.
const MostBehind = 5 * time.Minute

// DueMs is how far every part of a backup should reach, going by the newest of its history.
func DueMs(dir string) int64 { return newestOfAll(dir).StartMs - MostBehind.Milliseconds() }

// AbsentSectors returns those that a history's shape and divisions name, and of which it has nothing, or only what a node
// keeps of a sector that it no longer holds. If it has no shape, the one that its cluster logged stands in.
func AbsentSectors(dir string, loggedShape []byte) []string {
	newest, wantedMs := newestOfEach(dir), map[string]int64{}
	latestMs := DueMs(dir)
	shape, found := ReadShape(dir)
	if logged, err := coast.ParseShape(loggedShape); !found && err == nil {
		shape, found = logged, true
	}
	if found {
		for _, id := range shape.SectorIDs() {
			wantedMs[id] = latestMs
		}
	}
	forks, _ := ReadForks(dir) // a copy fails on their damage
	for _, fork := range forks {
		passed := func(id string) bool { return newest[id] != nil && newest[id].StartMs > fork.AtMs }
		if passed(fork.From) || passed(fork.To) { // or else the other half may have closed none yet
			wantedMs[fork.From], wantedMs[fork.To] = max(latestMs, fork.AtMs), max(latestMs, fork.AtMs)
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(wantedMs)), func(id string) bool { return newest[id] != nil && newest[id].StartMs >= wantedMs[id] })
}
