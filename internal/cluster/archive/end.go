package archive

import (
	"path/filepath"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/log"
)

// Ends returns how far each sector's history on a disk reaches, in the sequences of that sector's own log.
func Ends(dir string) map[string]log.End {
	sectors, _ := sectorsIn([]string{dir}) // an empty disk has none
	forks, _ := readForks(dir)             // without them no divided sector is known, and its log is not made
	shared := map[string]uint64{}
	for _, fork := range forks {
		shared[fork.To] = fork.FirstSequence - 1
	}
	ends := map[string]log.End{}
	for _, id := range sectors {
		if seal := newestOn(shelf.At(filepath.Join(dir, id))); seal != nil && seal.LastSequence > shared[id] {
			ends[id] = log.End{Next: seal.LastSequence + 1 - shared[id], ClockMs: seal.ClockMs}
		}
	}
	return ends
}
