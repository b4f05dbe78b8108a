package migrate

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"coastpic/api"
	"coastpic/internal/cluster/archive/loose"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/migrate/unsealed"
)

// jotted returns the notes in the files of one kind. Each is a line with its checksum and its JSON, and the last may be torn.
func jotted[Note any](files []loose.File, k loose.Kind) (notes []Note) {
	for _, f := range files {
		if f.Kind != k {
			continue
		}
		for line := range bytes.SplitSeq(f.Bytes, []byte("\n")) {
			var note Note
			sum, text, _ := bytes.Cut(line, []byte(" "))
			if string(sum) == fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) && json.Unmarshal(text, &note) == nil {
				notes = append(notes, note)
			}
		}
	}
	return notes
}

type givenVerdicts struct {
	Sequence uint64 `json:"sequence"`
	StampMs  int64  `json:"stamp_ms"`
	Runs     []struct {
		Verdict api.Verdict `json:"verdict"`
		Reports int         `json:"reports"`
	} `json:"runs"`
}

// verdicts returns those that the sites were given. Format 2 noted none, so its last records are judged again.
func (c *conversion) verdicts() map[uint64][]api.Verdict {
	given := jotted[givenVerdicts](c.files, jottedVerdicts)
	for _, f := range c.files {
		var saved map[uint64]givenVerdicts
		if text, err := shelf.CutSum(f.Bytes); f.Kind != savedVerdicts || err != nil || json.Unmarshal(text, &saved) != nil {
			continue
		}
		for sequence, g := range saved {
			g.Sequence = sequence
			given = append(given, g)
		}
	}
	all := map[uint64][]api.Verdict{}
	for _, g := range given {
		var verdicts []api.Verdict
		for _, run := range g.Runs {
			verdicts = append(verdicts, slices.Repeat([]api.Verdict{run.Verdict}, run.Reports)...)
		}
		if g.StampMs == c.stampsMs[g.Sequence] { // or else an admit has given that record up
			all[g.Sequence] = verdicts
		}
	}
	return all
}

// pictures returns the tracks that were shown and never sealed. Format 2's files have no checksum of the whole, so where
// the nodes' copies differ, it takes the commonest.
func (c *conversion) pictures(cluster string) (chosen []*shown.Picture) {
	copies := map[shown.Moment][]*shown.Picture{}
	for _, f := range c.files {
		pictures, mark, err := picturesIn(f)
		if err == nil && mark != unsealed.MarkOf(cluster) && (mark != 0 || !c.owns(pictures)) {
			err = errors.New("they are not known to be this cluster's")
		}
		if err != nil {
			c.logger.Warn("not carried: a file of tracks that were never sealed", "of", f.Node, "because", err)
			continue
		}
		for _, p := range pictures {
			copies[p.Moment] = append(copies[p.Moment], p)
		}
	}
	for _, all := range copies {
		rivals := func(p *shown.Picture) int { return len(slices.DeleteFunc(slices.Clone(all), p.Equal)) }
		chosen = append(chosen, slices.MinFunc(all, func(a, b *shown.Picture) int { return rivals(a) - rivals(b) }))
	}
	return chosen
}

// owns tells whether pictures that name no cluster are of this one, by whether most of their ids are its own.
func (c *conversion) owns(pictures []*shown.Picture) bool {
	if c.ids == nil { // the cluster was stopped in its first seconds
		return true
	}
	balance := 0
	for _, p := range pictures {
		for _, track := range p.Tracks(everywhere) {
			if balance--; c.ids[track.ID] {
				balance += 2
			}
		}
	}
	return balance >= 0
}

func everywhere(_, _ float64) bool { return true }

// picturesIn returns none for a file of another kind. The mark is zero unless the file names its cluster.
func picturesIn(f loose.File) ([]*shown.Picture, unsealed.Mark, error) {
	switch f.Kind {
	case pageFile:
		return unsealed.ReadPage(f.Bytes), unsealed.MarkOfPage(f.Bytes), nil
	case tracksFile:
		return unsealed.ReadFile(f.Bytes)
	}
	return nil, 0, nil
}
