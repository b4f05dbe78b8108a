// Package migrate reads what the three releases before snapshots have stored. Only a node's assembly and the commands import it.
//
//	format 1  901194a  a log for each region; package crossing rewrites its history
//	format 2  bd2a8d3  rules 89
//	format 3  c3c00e42 rules 93
//
// The logs and the closed stretches of formats 2 and 3 are read as they are. What is converted is a sector's state, and
// the tracks and verdicts of its last seconds. Those are in loose files that differ from node to node. So each node first
// logs its own (leftovers.go), and then every replica makes the same of them all. No file is changed, so a crash loses nothing.
package migrate

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"fmt"
	"log/slog"
	"strings"

	"coastpic/internal/alerts"
	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/archive/loose"
	"coastpic/internal/sector"
)

// lastRules are those of format 3, and unlinkedRules those of format 2, whose acts did not say what they had replaced.
const lastRules, unlinkedRules = 93, "fusion-89/"

// Folder is one node's data.
type Folder struct {
	Node, DataDir, HistoryDir string
	Cluster                   func() (id string, known bool)
	Logger                    *slog.Logger
}

// Made reports whether some rules are of one of the releases. Format 1's name no layout.
func (Folder) Made(rules string) bool {
	var number int
	_, err := fmt.Sscanf(rules, "fusion-%d/", &number)
	return err == nil && number <= lastRules || rules != "" && sector.LayoutOf(rules) == ""
}

// Watch returns the alerts and acts in a checkpoint, or nil if it has none.
func (Folder) Watch(checkpoint []byte) (*alerts.Memory, error) {
	saved, err := readCheckpoint(checkpoint)
	if saved == nil {
		return nil, err
	}
	return saved.Watch, err
}

// readCheckpoint returns nil for format 1's, which is empty. The others are gobs, in which a field that
// sector.Lasting has too is of the same name and meaning. Their trackers' memories cannot be read.
func readCheckpoint(checkpoint []byte) (*sector.Lasting, error) {
	if len(checkpoint) == 0 {
		return nil, nil
	}
	saved, former := new(sector.Lasting), new(formerIDs)
	decode := func(into any) error { return gob.NewDecoder(bytes.NewReader(checkpoint)).Decode(into) }
	if err := cmp.Or(decode(saved), decode(former)); err != nil {
		return nil, fmt.Errorf("an earlier release's checkpoint cannot be read: %w", err)
	}
	saved.Watch = cmp.Or(saved.Watch, new(alerts.Memory))
	former.register(saved.Watch)
	return saved, nil
}

// Convert makes a sector's state of its newest checkpoint and of what the nodes have logged, and names all that it cannot carry.
func (f Folder) Convert(id string, checkpoint []byte, tailMs int64, read archive.Reader) (remains archive.Remains, err error) {
	c := conversion{read: read, logger: f.Logger.With("sector", id)}
	saved, err := readCheckpoint(checkpoint)
	if err != nil {
		return remains, err
	}
	if err := c.readTail(tailMs); err != nil {
		return remains, err
	}
	cluster, _ := f.Cluster()
	state, err := c.state(saved)
	if err != nil {
		return remains, err
	}
	if state != nil {
		state.Sector = cmp.Or(state.Sector, id) // a handover does not say
		remains.Snapshot = state.Snapshot()
	}
	remains.Pictures, remains.Verdicts = c.pictures(cluster), c.verdicts()
	return remains, nil
}

// conversion is one call of Convert.
type conversion struct {
	files    []loose.File
	stampsMs map[uint64]int64 // of the records that are in no stretch
	ids      map[string]bool  // of the vessels in its state; nil if there is none
	read     archive.Reader
	logger   *slog.Logger
}

// state prefers a handover, which has the vessels' labels. A running node wrote one every 20 s, and as it stopped.
func (c *conversion) state(saved *sector.Lasting) (l *sector.Lasting, err error) {
	const staleMs = 45_000
	h, news := c.newestHandover(), c.news()
	if saved != nil {
		news = append(news, newsIn(saved.Watch))
	}
	var vessels []namedVessel
	switch {
	case h != nil && (saved == nil || h.finalMs() > saved.FinalMs-staleMs):
		l, vessels = h.lasting(news), h.vessels(news)
		h.register(l.Watch, saved)
	case saved != nil:
		l, h = saved, new(handover)
		if vessels, err = c.vesselsInWatch(l); strings.HasPrefix(l.Rules, unlinkedRules) {
			l.Watch.Book = alerts.Handover{Book: l.Watch.Book}.Resume(0).Book
		}
	default:
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	c.ids = map[string]bool{}
	for _, v := range vessels {
		c.ids[v.ID] = true
	}
	for _, lost := range l.Watch.SearchLost("") {
		c.ids[lost.ID] = true
	}
	c.endRulingsWithoutFixes(l)
	return l, c.addFleets(l, h, vessels)
}

// endRulingsWithoutFixes ends format 2's merges and splits. They name labels alone, which may since have gone to other vessels.
func (c *conversion) endRulingsWithoutFixes(l *sector.Lasting) {
	for i := range l.Orders.Rulings {
		ruling := &l.Orders.Rulings[i]
		if ruling.UndoneMs != 0 || len(ruling.Fixes[0]) > 0 || ruling.FromMs > l.FinalMs {
			continue
		}
		ruling.UndoneMs = l.FinalMs + 1000
		for k := range l.Watch.Entries {
			if e := &l.Watch.Entries[k]; e.ID == ruling.Act && e.UndoneMs == 0 {
				e.UndoneMs = ruling.UndoneMs
			}
		}
		c.logger.Warn("not carried: a merge or a split that does not say where its vessels were. Make it again if it is still needed",
			"act", ruling.Act, "split", ruling.Split, "from_ms", ruling.FromMs)
	}
}
