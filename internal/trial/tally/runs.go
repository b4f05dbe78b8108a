package tally

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"

	"coastpic/api"
)

// Run is what neighbouring lines of an export share, if they differ only in their reports.
type Run struct {
	Site     string      `json:"site"`
	TimeMs   int64       `json:"time_ms"`
	LoggedMs int64       `json:"logged_ms"`
	Verdict  api.Verdict `json:"verdict"`
}

// ReadRuns reads an export a run at a time, with the scans' own decoder: line by line, encoding/json would take
// longer over the full coast's reports than the sites took to send them.
func ReadRuns(body io.Reader, take func(Run, []api.Report)) error {
	lines := bufio.NewScanner(body)
	lines.Buffer(make([]byte, 256<<10), 64<<20)
	var shared, reports []byte
	for lines.Scan() {
		line := lines.Bytes()
		at := bytes.LastIndex(line, []byte(`,"site":`))
		if at < 0 {
			return cmp.Or(lines.Err(), fmt.Errorf("the line %.200q is no report", line))
		}
		if !bytes.Equal(line[at:], shared) {
			if err := readRun(shared, reports, take); err != nil {
				return err
			}
			shared, reports = append(shared[:0], line[at:]...), append(reports[:0], `{"tracks":[`...)
		}
		reports = append(append(reports, line[:at]...), "},"...)
	}
	if err := lines.Err(); err != nil {
		return err
	}
	return readRun(shared, reports, take)
}

// readRun takes the text that lines end with, and the start of a scan that holds their reports.
func readRun(shared, reports []byte, take func(Run, []api.Report)) error {
	if len(shared) == 0 {
		return nil
	}
	var run Run
	if err := json.Unmarshal(append([]byte("{"), shared[1:]...), &run); err != nil {
		return err
	}
	var whole api.Scan
	if err := whole.UnmarshalJSON(append(append(reports[:len(reports)-1], ']'), shared...)); err != nil {
		return err
	}
	take(run, whole.Tracks)
	return nil
}
