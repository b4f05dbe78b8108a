package api

import (
	"bytes"
	"iter"
)

// Skim finds what an overloaded node must know of a scan, for a part of the cost of reading it.
// It checks nothing, so it may decide when a scan is read, but never what becomes of a report.
type Skim struct {
	Data   []byte
	Binary bool
}

// TimeMs returns the scan's time, or 0. It goes by the first such key at any depth, so a scan may be cut short.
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

// Reports returns how many reports the scan has, sound or not.
func (s Skim) Reports() (reports int) {
	if s.Binary {
		return countField(s.Data, 3)
	}
	for range s.jsonReports() {
		reports++
	}
	return reports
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
		j := new(jsonReader)
		for report := range s.jsonReports() {
			*j = jsonReader{arena: j.arena, data: valueOf(report, "label")}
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

// jsonReports yields the text of each report.
func (s Skim) jsonReports() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		j := &jsonReader{data: valueOf(s.Data, "tracks")}
		for more := j.take('[') && !j.take(']'); more; more = j.take(',') {
			start := j.at
			if j.at = endOfValue(j.data, start); !yield(j.data[start:j.at]) {
				return
			}
		}
	}
}

// valueOf returns the text of an object from the value of one of its own keys on, or nil.
func valueOf(object []byte, name string) []byte {
	j := &jsonReader{data: object}
	for more := j.take('{'); more && j.take('"'); more = j.take(',') {
		start := j.at
		end := endOfString(object, start)
		if j.at = min(end+1, len(object)); j.take(':') && spells(object[start:end], name) {
			return object[j.at:]
		}
		j.at = endOfValue(object, j.at)
	}
	return nil
}

var marksStructure = [256]bool{'"': true, '{': true, '}': true, '[': true, ']': true, ',': true}

// endOfValue returns the place of the comma or bracket that follows a value.
func endOfValue(data []byte, at int) int {
	for depth := 0; at < len(data); at++ {
		if !marksStructure[data[at]] {
			continue
		}
		switch data[at] {
		case '"':
			at = endOfString(data, at+1)
		case '{', '[':
			depth++
		case '}', ']':
			if depth--; depth < 0 {
				return at
			}
		default:
			if depth == 0 {
				return at
			}
		}
	}
	return len(data)
}

// endOfString returns the place of the closing quote, from a place within a string.
func endOfString(data []byte, at int) int {
	for ; at < len(data) && data[at] != '"'; at++ {
		if data[at] == '\\' {
			at++
		}
	}
	return min(at, len(data))
}
