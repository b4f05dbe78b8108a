package archive

import (
	"encoding/json"
	"maps"
	"sync"

	"coastpic/api"
	"coastpic/internal/cluster/jotter"
)

// New rules may judge a record otherwise than it was acknowledged. So the verdicts of unsealed records are rescued like their tracks.
// A node may be killed too, so each is jotted down before it is given.

// given are the verdicts that replicas have given to records which are in no file yet. None is dropped for want of room:
// each takes about 150 bytes, for as long as the log keeps its whole record.
type given struct {
	mutex    sync.Mutex
	verdicts map[uint64]givenVerdicts // by sequence

	jotter  *jotter.Jotter[jottedVerdicts] // nil if the history is only read
	highest uint64                         // the sequence of the newest that has been noted
	turned  uint64                         // the same, when the jotter's page was last turned
}

type jottedVerdicts struct {
	Sequence uint64 `json:"sequence"`
	givenVerdicts
}

// jotIn takes up the verdicts that an earlier process has left at a path, and adds its own there.
func (g *given) jotIn(path string) {
	g.jotter = jotter.At[jottedVerdicts](path)
	for _, jotted := range g.jotter.Notes() {
		g.note(jotted.Sequence, jotted.givenVerdicts)
	}
	g.turned = g.highest
}

// give notes the verdicts of this node's replica. A full disk must not stop them, and the other replicas have them too.
func (g *given) give(sequence uint64, verdicts givenVerdicts) {
	if g.note(sequence, verdicts) && g.jotter != nil {
		_ = g.jotter.Add(jottedVerdicts{sequence, verdicts})
	}
}

type givenVerdicts struct {
	StampMs int64       `json:"stamp_ms"` // tells the record from one that an admit has given up
	Runs    verdictRuns `json:"runs"`
}

func (g *given) note(sequence uint64, verdicts givenVerdicts) (noted bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.verdicts == nil {
		g.verdicts = map[uint64]givenVerdicts{}
	}
	if len(verdicts.Runs) == 0 || verdicts.StampMs < g.verdicts[sequence].StampMs {
		return false
	}
	g.verdicts[sequence], g.highest = verdicts, max(g.highest, sequence)
	return true
}

// or returns a record's verdicts as they were given, or else those that it has been given anew.
func (g *given) or(sequence uint64, stampMs int64, anew []api.Verdict) []api.Verdict {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	noted := g.verdicts[sequence]
	if verdicts := noted.Runs.list(); noted.StampMs == stampMs && len(verdicts) == len(anew) {
		return verdicts
	}
	return anew
}

func (g *given) forgetBefore(sequence uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	maps.DeleteFunc(g.verdicts, func(s uint64, _ givenVerdicts) bool { return s < sequence })
	if g.jotter != nil && g.turned < sequence && g.jotter.Turn() == nil {
		g.turned = g.highest
	}
}

// encode returns nil if there are none.
func (g *given) encode() []byte {
	g.mutex.Lock()
	verdicts := maps.Clone(g.verdicts) // acknowledgements wait for the mutex
	g.mutex.Unlock()
	if len(verdicts) == 0 {
		return nil
	}
	text, _ := json.Marshal(verdicts) // it cannot fail
	return text
}

// take adds those of the records from a sequence on.
func (g *given) take(text []byte, from uint64) error {
	var saved map[uint64]givenVerdicts
	err := json.Unmarshal(text, &saved)
	for sequence, verdicts := range saved {
		if sequence >= from {
			g.note(sequence, verdicts)
		}
	}
	return err
}
