package replica

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/wholefile"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// New rules cannot read the old rules' checkpoints, and every node may have been stopped for the upgrade. So each
// replica keeps a handover on its disk, from time to time and when it stops. An old one costs only the ids that
// came after it: the acts are in the log, and the alerts are noted beside it.

const keepHandoverEvery, followOthersEvery = 20 * time.Second, 5 * time.Second

func (r *replica) handoverFile() string { return filepath.Join(r.Dir, r.id+".json.gz") }

// TracesIn returns those in all of a node's handovers.
func TracesIn(dir string) (traces sector.Traces) {
	files, _ := disk.ReadDir(dir) // it may have none
	for _, file := range files {
		if packed, err := disk.ReadFile(filepath.Join(dir, file.Name())); err == nil {
			traces.Read(packed)
		}
	}
	return traces
}

// handover returns the newest that this node has, or nil.
func (r *replica) handover() []byte {
	if final := r.final.Load(); final != nil && sector.CutMs(final.TimeMs, final.Revision) >= r.keptMs.Load() {
		return final.Handover()
	}
	packed, _ := r.readHandover()
	return packed
}

// handoverMs is the log's clock at that handover, or 0.
func (r *replica) handoverMs() int64 {
	if final := r.final.Load(); final != nil {
		return max(r.keptMs.Load(), sector.CutMs(final.TimeMs, final.Revision))
	}
	return r.keptMs.Load()
}

// recallHandover looks at what an earlier process has left on the disk.
func (r *replica) recallHandover() {
	_, keptMs := r.readHandover()
	r.keptMs.Store(keptMs)
	for _, news := range r.news.Notes() {
		r.notedMs.Store(max(r.notedMs.Load(), news.ThroughMs))
	}
}

func (r *replica) readHandover() (packed []byte, clockMs int64) {
	packed, err := disk.ReadFile(r.handoverFile())
	if err == nil {
		clockMs, err = sector.HandoverMs(packed)
	}
	if err == nil {
		return packed, clockMs
	}
	if !errors.Is(err, fs.ErrNotExist) {
		r.logger.Error("the handover on this disk is of no use", "error", err)
	}
	return nil, 0
}

// salvage gives a replica that has no handover one from history, as after a restore. It reports whether the sector may
// begin anew: without one it would forget all that people did.
func (r *replica) salvage(ctx context.Context) bool {
	if r.Salvage == nil || r.handover() != nil {
		return true
	}
	packed, err := r.Salvage(ctx, r.index)
	if err == nil && packed != nil {
		err = wholefile.Write(r.handoverFile(), packed)
	}
	if err != nil {
		r.logger.Error("the sector cannot begin under this node's rules: run the program that wrote its history for a minute first", "error", err)
		sleep.For(ctx, lookAgainAfter)
	}
	return err == nil
}

func (r *replica) keepHandovers(ctx context.Context) {
	for pause, running := time.Second, true; running; {
		running = sleep.For(ctx, pause)
		if clockMs := r.handoverMs(); clockMs > r.keptMs.Load() {
			if err := r.keepHandover(r.handover(), clockMs); err != nil {
				r.logger.Error("could not keep a handover for the next upgrade", "error", err)
			} else {
				_ = r.news.Turn() // or else the next handover does
			}
			pause = keepHandoverEvery
		}
	}
}

// followOtherRules keeps a waiting replica's handover young. It votes, so the last replica of the old rules can run on for any time,
// and if that one then fails, no other has what it showed.
func (r *replica) followOtherRules(ctx context.Context) {
	for r.Salvage != nil && sleep.For(ctx, followOthersEvery) {
		if r.status().Phase != Waiting || !r.otherRulesRun() {
			continue
		}
		if err := r.renewHandover(ctx); err != nil && ctx.Err() == nil {
			r.logger.Warn("could not keep up with the rules in force, so an upgrade may lose ids", "error", err)
		}
	}
}

// regionsInForce returns the sector's regions, or none if the rules in force have another coast file's.
func (r *replica) regionsInForce() []int {
	if sector.LayoutOf(r.InForce(r.index)) != sector.LayoutOf(r.rules) {
		return nil
	}
	return r.Layout().Sectors[r.index].Regions
}

func (r *replica) renewHandover(ctx context.Context) error {
	salvaged, err := r.Salvage(ctx, r.index)
	if err != nil || salvaged == nil {
		return err
	}
	var shown []api.Track
	var shownMs int64
	for _, region := range r.regionsInForce() {
		picture, err := r.Latest(ctx, region)
		if err != nil {
			return err
		}
		shown, shownMs = append(shown, picture.Tracks...), picture.TimeMs
	}
	packed, clockMs, err := sector.Renewed(r.handover(), salvaged, shown, shownMs)
	if err != nil || r.status().Phase != Waiting {
		return err
	}
	return r.keepHandover(packed, clockMs)
}

// keepHandover replaces the one on disk, unless that is newer.
func (r *replica) keepHandover(packed []byte, clockMs int64) error {
	r.keeping.Lock()
	defer r.keeping.Unlock()
	if clockMs < r.keptMs.Load() {
		return nil
	}
	err := wholefile.Write(r.handoverFile(), packed)
	if err == nil {
		r.keptMs.Store(clockMs)
	}
	return err
}
