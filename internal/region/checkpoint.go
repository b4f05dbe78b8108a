package region

import (
	"bytes"
	"encoding/gob"
	"fmt"

	"coastpic/internal/coast"
	"coastpic/internal/tracking"
)

// algorithm must be raised by any change that can alter a verdict or a bit of a picture.
const algorithm = 37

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
	// Sites is how many more of its sites follow, one at a time. In one piece, gob would copy megabytes over and over as its buffer grew.
	Sites int
}

// Checkpoint returns the state after a final, for Resume.
func (c *Cut) Checkpoint() []byte {
	const usualLabelBytes = 220
	memory, labels := *c.outcome().Memory, 0
	sites := memory.Sites
	for i := range sites {
		labels += len(sites[i].Labels)
	}
	b := bytes.NewBuffer(make([]byte, 0, labels*usualLabelBytes))
	memory.Sites = nil
	encoder := gob.NewEncoder(b)
	err := encoder.Encode(checkpoint{Rules(c.layout), c.region, c.layout.Splits, c.newestMs, &memory, len(sites)})
	for i := 0; i < len(sites) && err == nil; i++ {
		err = encoder.Encode(&sites[i])
	}
	if err != nil {
		panic(err) // only a type that gob cannot encode
	}
	return b.Bytes()
}

// Resume returns a region that, fed its log from ReplayFromMs on, makes exactly the cuts that
// followed the checkpoint's.
func Resume(layout *coast.Layout, region int, data []byte) (*Region, error) {
	saved, err := readCheckpoint(data)
	if err != nil {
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

func readCheckpoint(data []byte) (saved checkpoint, err error) {
	decoder := gob.NewDecoder(bytes.NewReader(data))
	err = decoder.Decode(&saved)
	for i := 0; i < saved.Sites && saved.Memory != nil && err == nil; i++ {
		var site tracking.SiteMemory
		err = decoder.Decode(&site)
		saved.Memory.Sites = append(saved.Memory.Sites, site)
	}
	return saved, err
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
