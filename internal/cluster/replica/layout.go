package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"coastpic/internal/coast"
	"coastpic/internal/region"
	"coastpic/internal/sleep"
)

// A split that a log has decided is a fact for ever, and of two lists of splits the later holds the
// other. So nodes pass on the latest that they know, and no one of them has to survive to see a split through.

// Layout returns the newest layout that this node knows.
func (s *Set) Layout() *coast.Layout { return s.layout.Load() }

// learn passes over splits that are old news, or of another coast.
func (s *Set) learn(splits coast.Splits) {
	for known := s.Layout(); splits.Epoch() > known.Splits.Epoch() && splits.Coast == known.Splits.Coast; known = s.Layout() {
		layout, err := known.With(splits)
		if err != nil {
			return
		}
		if s.layout.CompareAndSwap(known, layout) {
			last := splits.List[len(splits.List)-1]
			s.Logger.Info("learned of a split", "region", coast.RegionID(last.Parent), "new_region", coast.RegionID(len(layout.Regions)-1), "after_ms", last.AfterMs)
		}
	}
}

// logSplits tells the replica's own log of the splits that the node knows, and starts its own.
func (r *replica) logSplits(ctx context.Context) {
	for sleep.For(ctx, surveyEvery) {
		splits := r.Layout().Splits
		planned, waiting := splits.Planned()
		start := waiting && planned.Parent == r.index && r.allKnow(splits)
		if (start || int(r.epoch.Load()) < splits.Epoch()) && r.current() {
			part := region.Part{Region: r.index, Record: region.Record{Splits: &splits, Start: start}}
			_ = r.append(ctx, part, time.Second) // the next round tries again
		}
	}
}

// allKnow reports whether every region's log has the splits. From then on no report is acknowledged
// by a gateway that does not know them, so the new region misses nothing of its warm-up.
func (s *Set) allKnow(splits coast.Splits) bool {
	for index := range s.Layout().Regions {
		if s.furthest(index).Epoch < splits.Epoch() {
			return false
		}
	}
	return true
}

// hasOpened says why a new region must not yet be sent its own reports: until its log has the time of
// its split, it would accept them and not show them.
func (s *Set) hasOpened(part region.Part) error {
	if _, epoch := s.Layout().Origin(part.Region); epoch > 0 && !part.Record.Copy && s.furthest(part.Region).Epoch < epoch {
		return fmt.Errorf("region %s has not yet logged the split that makes it", coast.RegionID(part.Region))
	}
	return nil
}

// ReadSplits returns the splits that a node knew when it last ran. Checkpoints hold them too, but
// those are of no use to a new version of the program.
func ReadSplits(path string, logger *slog.Logger) (splits coast.Splits) {
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &splits)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("the splits cannot be read, and will be taken from the logs and the other nodes", "file", path, "error", err)
		return coast.Splits{}
	}
	return splits
}

func (s *Set) saveSplits(ctx context.Context) {
	for saved := s.Layout().Splits; sleep.For(ctx, surveyEvery); {
		splits := s.Layout().Splits
		if slices.Equal(splits.List, saved.List) {
			continue
		}
		if err := writeSplits(s.SplitsFile, splits); err != nil {
			s.Logger.Warn("could not save the splits", "error", err)
			sleep.For(ctx, 10*time.Second)
			continue
		}
		saved = splits
	}
}

func writeSplits(path string, splits coast.Splits) error {
	// A node that holds no log has nothing else in its data directory, and so may have none.
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	draft, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(draft).Encode(splits), draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), path)
}
