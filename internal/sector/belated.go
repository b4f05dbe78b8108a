package sector

import (
	"coastpic/api"
	"coastpic/internal/tracking"
)

// belated is the mail that waiting finals have taken since the last live step. The live memory takes no reports from
// the final one, so the next live step must read these too, or a vessel that seldom reports would be in the finals alone.
type belated struct {
	Scans      []belatedScan
	Departures []tracking.Departure
}

type belatedScan struct {
	Site   string
	Binary []byte
}

// isBelated reports whether mail about some time goes to a final that waits. A snapshot has what came before it.
func (s *Sector) isBelated(timeMs int64) bool {
	return s.settledMs() < timeMs && timeMs <= s.final.timeMs && s.now.ClockMs >= s.resumedMs && !s.FinalsOnly
}

// keepBelated keeps repeats too, since a replay cannot tell them. The tracker takes no report of a label twice.
func (s *Sector) keepBelated(letter Letter) {
	if s.isBelated(letter.Scan.TimeMs) {
		reached := partOf(letter.Scan, func(_ int, r *api.Report) bool { return s.side.Reaches(&r.State) })
		binary, _ := reached.AppendBinary(nil) // it cannot fail
		s.post.Belated.Scans = append(s.post.Belated.Scans, belatedScan{letter.Site.ID, binary})
	}
}

func (s *Sector) belatedBatches() (batches []acceptedBatch) {
	for _, kept := range s.post.Belated.Scans {
		var scan api.Scan
		site, known := s.sites.places[kept.Site]
		if !known || scan.UnmarshalBinary(kept.Binary) != nil || len(scan.Tracks) == 0 {
			continue
		}
		batch := tracking.NewBatch(s.sites.numbers[site], scan.TimeMs, len(scan.Tracks))
		for k := range inOrderOfKey(&scan) {
			batch.Add(k.key, &scan.Tracks[k.place], &s.directory)
		}
		batches = append(batches, acceptedBatch{batch, s.now.ClockMs})
	}
	return batches
}
