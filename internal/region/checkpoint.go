package region

import (
	"bytes"
	"encoding/gob"
	"fmt"

	"coastpic/internal/coast"
	"coastpic/internal/tracking"
)

// algorithm must be raised by any change that can alter a verdict or a bit of a picture.
const algorithm = 20

// Rules is a fingerprint of all that a region's output depends on besides its log.
func Rules(layout *coast.Layout) string {
	return fmt.Sprintf("fusion-%d/coast-%s", algorithm, layout.Splits.Coast)
}

// checkpoint holds what the log's recent past cannot give back. The ledger is not in it: most of
// that would be written a dozen times over. A replay rebuilds it, or see Recall.
type checkpoint struct {
	Rules    string
	Region   int
	Splits   coast.Splits
	NewestMs int64
	Memory   *tracking.Memory
}

// Checkpoint returns the state after a final, for Resume.
func (c *Cut) Checkpoint() []byte {
	var b bytes.Buffer
	if err := gob.NewEncoder(&b).Encode(checkpoint{Rules(c.layout), c.region, c.layout.Splits, c.newestMs, c.outcome().Memory}); err != nil {
		panic(err) // only a type that gob cannot encode
	}
	return b.Bytes()
}

// Resume returns a region that, fed its log from ReplayFromMs on, makes exactly the cuts that
// followed the checkpoint's.
func Resume(layout *coast.Layout, region int, data []byte) (*Region, error) {
	var saved checkpoint
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&saved); err != nil {
		return nil, fmt.Errorf("the checkpoint is damaged: %w", err)
	}
	if saved.Rules != Rules(layout) || saved.Region != region || saved.Memory == nil {
		return nil, fmt.Errorf("the checkpoint is of region %d under %s, not of region %d under %s", saved.Region+1, saved.Rules, region+1, Rules(layout))
	}
	r := New(layout, region)
	r.learn(saved.Splits)
	r.finalMs, r.nextCutMs, r.newestMs = saved.Memory.TimeMs, CutMs(saved.Memory.TimeMs, FinalRevision), saved.NewestMs
	r.memory = func() *tracking.Memory { return saved.Memory }
	return r, nil
}

// Restart returns a region that has forgotten its tracks at a time. Fed its log from ReplayFromMs
// on, it still knows which reports were accepted.
func Restart(layout *coast.Layout, region int, clockMs int64) *Region {
	r := New(layout, region)
	r.skipTo(clockMs)
	return r
}

// ReplayFromMs says where a resumed region needs its log from: the first record at which the log's
// clock reaches one of these times. The later is enough for pictures, and the earlier for verdicts too.
func (r *Region) ReplayFromMs() (pictures, verdicts int64) {
	return r.finalMs - 1000 - FutureMs - copySlackMs, LedgerFromMs(CutMs(r.finalMs, FinalRevision))
}
