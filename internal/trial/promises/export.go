package promises

import (
	"hash/maphash"
	"io"

	"coastpic/api"
	"coastpic/internal/trial/tally"
)

// export is a region's account of a stretch of time.
type export struct {
	hash uint64 // of its bytes
	runs []*run
}

// run is neighbouring lines that differ only in their reports.
type run struct {
	tally.Run
	reports []api.Report
}

func readExport(body io.Reader) (*export, error) {
	var hash maphash.Hash
	hash.SetSeed(hashSeed)
	e := &export{}
	err := tally.ReadRuns(io.TeeReader(body, &hash), func(shared tally.Run, reports []api.Report) {
		e.runs = append(e.runs, &run{shared, reports})
	})
	if err != nil {
		return nil, err
	}
	e.hash = hash.Sum64()
	return e, nil
}

// checkRepeats holds that the region accepted each identity once.
func (e *export) checkRepeats(id string, f *findings) {
	type scanName struct {
		Site   string
		TimeMs int64
	}
	byScan := map[scanName][]*run{}
	for _, lines := range e.runs {
		if name := (scanName{Site: lines.Site, TimeMs: lines.TimeMs}); lines.Verdict == api.Accepted {
			byScan[name] = append(byScan[name], lines)
		}
	}
	seen := map[string]bool{}
	for name, runs := range byScan {
		clear(seen)
		for _, lines := range runs {
			for i := range lines.reports {
				label := lines.reports[i].Label
				if seen[label] {
					f.broken(NoneTwice, "%s accepted label %s of %s at %d twice", id, label, name.Site, name.TimeMs)
				}
				seen[label] = true
			}
		}
	}
}

func hashExport(body io.Reader) (uint64, error) {
	var hash maphash.Hash
	hash.SetSeed(hashSeed)
	_, err := io.Copy(&hash, body)
	return hash.Sum64(), err
}
