package archive

import (
	"path/filepath"
	"slices"

	"coastpic/internal/cluster/archive/shelf"
)

// newestOfEach returns the last stretch of each of a history's sectors that has any.
func newestOfEach(dir string) map[string]*shelf.Seal {
	newest := map[string]*shelf.Seal{}
	sectors, _ := sectorsIn([]string{dir}) // there may be no history yet
	for _, id := range sectors {
		if seal := newestOn(shelf.At(filepath.Join(dir, id))); seal != nil {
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

// AbsentSectors returns those that a history's shape and divisions name, and of which it has no stretch.
func AbsentSectors(dir string) []string {
	newest := newestOfEach(dir)
	var named []string
	if shape, found := ReadShape(dir); found {
		named = shape.SectorIDs()
	}
	forks, _ := readForks(dir) // a copy fails on their damage
	for _, fork := range forks {
		if from := newest[fork.From]; from != nil && from.StartMs > fork.AtMs { // or else the new half may have closed none yet
			named = append(named, fork.To)
		}
	}
	return slices.DeleteFunc(named, func(id string) bool { return newest[id] != nil })
}
