package logbook

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"time"

	"coastpic/internal/cluster/wholefile"
)

// A quiet logbook cannot be told from one whose end is missing. So a copy says how far it reaches, unless an earlier release made it.

const reachFile = "reach.json"

type reach struct {
	UntilMs int64 `json:"until_ms"`        // the copy has every entry that was durable by then
	Moved   bool  `json:"moved,omitempty"` // and the log then went on at other nodes
}

func (r reach) isBeyond(other reach) bool {
	return r.UntilMs > other.UntilMs || r.UntilMs == other.UntilMs && r.Moved && !other.Moved
}

// readReach returns the zero value if a copy does not say.
func readReach(dir string) (r reach, _ error) {
	path := filepath.Join(dir, reachFile)
	c, err := readContent(path)
	if len(c.damaged) > 0 || len(c.sound) > 0 && json.Unmarshal([]byte(c.sound[0]), &r) != nil {
		return reach{}, fmt.Errorf("%s is damaged, so the logbook may lack its end: back up a node that holds it", path)
	}
	return r, err
}

// extend notes that a copy reaches further, if it does.
func extend(dir string, r reach) error {
	if before, _ := readReach(dir); !r.isBeyond(before) { // a damaged one is replaced
		return nil
	}
	return wholefile.Write(filepath.Join(dir, reachFile), textOf([]string{sealed(r)}))
}

// noteMoved ends the copy that a node has from when it held the log, if it has one.
func noteMoved(dir string) error {
	if !Exists(dir) {
		return nil
	}
	r, _ := readReach(dir) // a damaged one reaches nowhere
	return extend(dir, reach{UntilMs: r.UntilMs, Moved: true})
}

// CheckReaches fails if there is no copy, if it ends before a time, or if it ends where the log left the last node that it was taken from.
func CheckReaches(dir string, wantedMs int64) error {
	const remedy = "back up a node that holds it into the same place"
	switch r, err := readReach(dir); {
	case !Exists(dir):
		return fmt.Errorf("%s has NO LOGBOOK: %s", filepath.Dir(dir), remedy)
	case r.Moved:
		return fmt.Errorf("%s has NO LOGBOOK since that was moved to other nodes: %s", filepath.Dir(dir), remedy)
	case r.UntilMs != 0 && r.UntilMs < wantedMs:
		return fmt.Errorf("%s has NO LOGBOOK since %s: %s", filepath.Dir(dir), time.UnixMilli(r.UntilMs).UTC().Format(time.RFC3339), remedy)
	default:
		return err
	}
}
