package promises

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"io"

	"coastpic/api"
)

// export is a region's account of a stretch of time.
type export struct {
	hash uint64 // of its bytes
	runs []*run
}

// run is neighbouring lines that differ only in their reports.
type run struct {
	Site     string      `json:"site"`
	TimeMs   int64       `json:"time_ms"`
	LoggedMs int64       `json:"logged_ms"`
	Verdict  api.Verdict `json:"verdict"`
	reports  []api.Report
}

// readExport reads a run at a time, with the scans' own decoder: line by line, encoding/json would take
// longer over the full coast's reports than the sites took to send them.
func readExport(body io.Reader) (*export, error) {
	var hash maphash.Hash
	hash.SetSeed(hashSeed)
	lines := bufio.NewScanner(io.TeeReader(body, &hash))
	lines.Buffer(make([]byte, 256<<10), 64<<20)
	e := &export{}
	var shared, reports []byte
	for lines.Scan() {
		line := lines.Bytes()
		at := bytes.LastIndex(line, []byte(`,"site":`))
		if at < 0 {
			return nil, fmt.Errorf("the line %.200q is no report", line)
		}
		if !bytes.Equal(line[at:], shared) {
			if err := e.addRun(shared, reports); err != nil {
				return nil, err
			}
			shared, reports = append(shared[:0], line[at:]...), append(reports[:0], `{"tracks":[`...)
		}
		reports = append(append(reports, line[:at]...), "},"...)
	}
	if err := lines.Err(); err != nil {
		return nil, err
	}
	e.hash = hash.Sum64()
	return e, e.addRun(shared, reports)
}

// addRun takes the text that lines end with, and the start of a scan that holds their reports.
func (e *export) addRun(shared, reports []byte) error {
	if len(shared) == 0 {
		return nil
	}
	r := &run{}
	if err := json.Unmarshal(append([]byte("{"), shared[1:]...), r); err != nil {
		return err
	}
	var whole api.Scan
	err := whole.UnmarshalJSON(append(append(reports[:len(reports)-1], ']'), shared...))
	r.reports, e.runs = whole.Tracks, append(e.runs, r)
	return err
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
