package folder

import (
	"path/filepath"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/log"
)

// Ends returns how far each sector's history on a disk reaches, in the sequences of that sector's own log.
func Ends(dir string) map[string]log.End {
	sectors, _ := SectorsIn([]string{dir}) // an empty disk has none
	forks, _ := ReadForks(dir)             // without them no divided sector is known, and its log is not made
	shared := map[string]uint64{}
	for _, fork := range forks {
		shared[fork.To] = fork.FirstSequence - 1
	}
	ends := map[string]log.End{}
	for _, id := range sectors {
		own := shelf.At(filepath.Join(dir, id))
		if seal := NewestOn(own); seal != nil && seal.LastSequence > shared[id] {
			ends[id] = log.End{Next: seal.LastSequence + 1 - shared[id], ClockMs: seal.ClockMs, Whole: wholeThrough(own, shared[id]) - shared[id]}
		}
	}
	return ends
}

// wholeThrough returns a sequence, no less than a given one, up to which a shelf lacks nothing. It goes by what the repair last saved, and the few stretches since.
func wholeThrough(s *shelf.Shelf, last uint64) uint64 {
	const mostRead = 32
	compared, read := SavedOn(s).Compared, 0
	last = max(last, compared.Last)
	for startMs := range s.From(compared.StartMs + 1) {
		seal, err := s.Seal(startMs)
		if read++; err != nil || seal.FirstSequence > last+1 || read > mostRead {
			break
		}
		last = max(last, seal.LastSequence)
	}
	return last
}
