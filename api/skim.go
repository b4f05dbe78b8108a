package api

import (
	"bytes"
	"iter"
)

// Skim finds what an overloaded node must know of a scan, for a tenth of the cost of reading it. It
// checks nothing, and JSON that escapes its keys or repeats them in fields of its own will mislead it,
// so it may decide when a scan is read, but never what becomes of a report.
type Skim struct {
	Data   []byte
	Binary bool
}

// TimeMs returns the scan's time, or 0.
func (s Skim) TimeMs() int64 {
	if !s.Binary {
		for j := range s.values("time_ms") {
			return j.integer("time_ms")
		}
		return 0
	}
	for w := (wireReader{rest: s.Data}); w.next(); {
		if w.field == 2 {
			return w.integer()
		}
	}
	return 0
}

// Reports returns about how many reports the scan has.
func (s Skim) Reports() int {
	if s.Binary {
		return countField(s.Data, 3)
	}
	return bytes.Count(s.Data, []byte(`bel"`)) // no other key has a b, so this is found faster than "label"
}

// Decode reads the scan, unless it proves to have more reports than the caller has allowed for.
func (s Skim) Decode(into *Scan, mostReports int) error {
	if s.Binary {
		return into.take(s.Data, mostReports)
	}
	return into.readWhole(s.Data, mostReports)
}

// Labels returns the reports' labels, up to [MaxTracks] of them.
func (s Skim) Labels() []string {
	most := min(s.Reports(), MaxTracks)
	labels := make([]string, 0, most)
	if !s.Binary {
		for j := range s.values("label") {
			if labels = append(labels, readLabel(j)); len(labels) == most {
				break
			}
		}
		return labels
	}
	var names arena
	for w := (wireReader{rest: s.Data}); len(labels) < most && w.next(); {
		if w.field == 3 {
			report := wireReader{rest: w.bytes()}
			for report.next() && report.field != 1 {
				continue
			}
			labels = append(labels, report.text(&names, "label"))
		}
	}
	return labels
}

// values yields a reader at each value of a key, at any depth.
func (s Skim) values(key string) iter.Seq[*jsonReader] {
	return func(yield func(*jsonReader) bool) {
		j, quoted := &jsonReader{data: s.Data}, []byte(`"`+key+`"`)
		for {
			found := bytes.Index(j.data[j.at:], quoted)
			if found < 0 {
				return
			}
			if j.at += found + len(quoted); j.take(':') && !yield(j) {
				return
			}
		}
	}
}
