package sector

import (
	"bytes"
	"encoding/gob"
	"fmt"

	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
)

// algorithm must be raised by any change that can alter a verdict or a bit of a picture.
const algorithm = 42

// Rules is a fingerprint of all that a sector's output depends on besides its log. The sites are in the log.
func Rules(layout *coast.Layout) string {
	return fmt.Sprintf("fusion-%d/coast-%s", algorithm, layout.Fingerprint())
}

// checkpoint holds what the log's recent past cannot give back. The ledger and the open batches are not in it:
// most of them would be written a dozen times over. A replay rebuilds them, or see Recall.
type checkpoint struct {
	Rules                    string
	Sector                   int
	FinalMs, HeardMs, LiveMs int64
	Sites                    siteList
	Receipts                 receipts
	Final, Live              *tracking.Memory
	Orders                   orders
	Watch                    *alerts.Memory
}

// state is a sector just after a final. Its memories may not have been computed yet.
type state struct {
	saved       checkpoint // without them
	final, live func() *tracking.Memory
	watch       func() watched
}

func (s *Sector) state() *state {
	return &state{final: s.final.memory, live: s.live.memory, watch: s.watch.step, saved: checkpoint{
		Rules: Rules(s.layout), Sector: s.index, FinalMs: s.final.timeMs, HeardMs: s.final.heardMs, LiveMs: s.live.timeMs,
		Sites: s.sites.list, Receipts: s.receipts, Orders: s.watch.orders,
	}}
}

// Resumable reports whether the cut has a Checkpoint. A final has, unless it lies within a gap that one live step
// spans. The final of the last second of a round never does.
func (c *Cut) Resumable() bool { return c.Final && c.after.saved.LiveMs <= c.TimeMs+LateAfterMs }

// Checkpoint returns the state after a final, with both memories, for Resume.
func (c *Cut) Checkpoint() []byte {
	saved := c.after.saved
	saved.Final, saved.Live, saved.Watch = c.after.final(), c.after.live(), c.after.watch().memory
	var b bytes.Buffer
	if err := gob.NewEncoder(&b).Encode(saved); err != nil {
		panic(err) // only a type that gob cannot encode
	}
	return b.Bytes()
}

// Resume returns a sector that, fed its log from ReplayFromMs on, makes exactly the cuts that
// followed the checkpoint's.
func Resume(layout *coast.Layout, index int, data []byte) (*Sector, error) {
	var saved checkpoint
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&saved); err != nil {
		return nil, fmt.Errorf("the checkpoint is damaged: %w", err)
	}
	if saved.Rules != Rules(layout) || saved.Sector != index {
		return nil, fmt.Errorf("the checkpoint is of sector %d under %s, not of sector %d under %s", saved.Sector+1, saved.Rules, index+1, Rules(layout))
	}
	cutMs := CutMs(saved.FinalMs, FinalRevision)
	return &Sector{
		layout: layout, index: index, resumedMs: cutMs, nextCutMs: cutMs, sites: saved.Sites.indexed(), receipts: saved.Receipts,
		final: finalStep{timeMs: saved.FinalMs, heardMs: saved.HeardMs, memory: remembered(saved.Final)},
		live:  liveStep{timeMs: saved.LiveMs, memory: remembered(saved.Live)},
		watch: newWatch(saved.Orders, saved.Watch),
	}, nil
}

// Restart returns a sector that has forgotten its tracks at a time, and begins with the sites of a rules record.
// Fed its log from ReplayFromMs on, it still knows which reports were accepted.
func Restart(layout *coast.Layout, index int, clockMs int64, sites []coast.Site) *Sector {
	s := New(layout, index)
	s.skipTo(clockMs)
	s.resumedMs = clockMs
	if sites != nil {
		s.sites = s.sites.found(sites, clockMs)
	}
	return s
}

// ReplayFromMs says where a resumed sector needs its log from: the first record at which the log's
// clock reaches one of these times. The later is enough for pictures, and the earlier for verdicts too.
func (s *Sector) ReplayFromMs() (pictures, verdicts int64) {
	return s.final.timeMs - FutureMs, LedgerFromMs(CutMs(s.final.timeMs, FinalRevision))
}
