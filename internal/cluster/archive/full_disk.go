package archive

import (
	"context"
	"errors"
	"syscall"
	"time"

	"coastpic/internal/cluster/archive/shelf"
)

// A full disk must be able to free itself, though it has room for no vote in its log and for no new seal. So every node is asked for
// its settings in place of the votes, and files that may go are deleted before their seal is replaced. See journal/full-disks.md.

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// reseal runs a step that gives a stretch a seal which names less. If that finds no room, the files that are to go are deleted
// first. The stretch then counts as damaged until the step has succeeded, so that must not need them.
func (a *Archive) reseal(present, next *shelf.Seal, step func() error) error {
	err := step()
	if !isFull(err) {
		return err
	}
	if err := a.shelf.Strip(present, next); err != nil {
		return err
	}
	return step()
}

// clusterOfFullLog is for a log that has no room to open, and so cannot name its cluster. The spares lie beside it, and are of the
// same. The seals will not do: after a restore they name the cluster before.
func (h *History) clusterOfFullLog() (id string, known bool) {
	for _, a := range h.archives() {
		if h.spareCluster.Load() != nil || a.checkRoom() == nil {
			break
		}
		if s, found := a.readSpare(); found {
			h.spareCluster.Store(new(s.Cluster))
		}
	}
	if id := h.spareCluster.Load(); id != nil {
		return *id, true
	}
	return "", false
}

// keptFor answers a peer that asks for how many milliseconds this node keeps something, with the margin.
func (h *History) keptFor(question shelf.File) (ms int64, known bool) {
	ages, _ := h.config.ages()
	for s, asks := range stageQuestions {
		if age, has := ages[s]; has && asks == question {
			return keptForMs(age), true
		} else if asks == question {
			question = keptForFile
		}
	}
	return keptForMs(h.wholeAge()), question == keptForFile
}

// stageQuestions are for the stages at which something is lost.
var stageQuestions = map[stage]shelf.File{reportsExpired: "reports-kept-for", tracksExpired: "tracks-kept-for"}

// LongestRetention is that of any node that may keep history, with the margin. It is known only if all of them answer.
func (h *History) LongestRetention(ctx context.Context) (_ time.Duration, known bool) {
	longestMs, known := h.longestKeptMs(ctx, keptForFile)
	return time.Duration(longestMs) * time.Millisecond, known
}

func (h *History) longestKeptMs(ctx context.Context, question shelf.File) (longestMs int64, known bool) {
	longestMs, _ = h.keptFor(question)
	for reply := range h.replies(ctx, h.config.Keepers(), Key{File: question}, searchTimeout) {
		var otherMs int64
		if reply.decode(&otherMs) != nil {
			return 0, false
		}
		longestMs = max(longestMs, otherMs)
	}
	return longestMs, true
}

// unwantedByAllMs returns the time before which no node wants something, if this disk is full, and otherwise 0. The log may then
// not even say who the replicas are, so every node must answer.
func (a *Archive) unwantedByAllMs(ctx context.Context, question shelf.File) int64 {
	if a.checkRoom() == nil {
		return 0
	}
	longestMs, known := a.longestKeptMs(ctx, question)
	if !known {
		return 0
	}
	return min(a.outlivedOnDiskMs(longestMs), stretchOf(time.Now().UnixMilli()-longestMs))
}

// outlivedOnDiskMs is outlivedMs for a node without its log, which counts the stretches on its own disk.
func (a *Archive) outlivedOnDiskMs(keptMs int64) int64 {
	var followingMs int64 // up to the newest snapshot
	for startMs := range a.shelf.BackFrom(endOfTime) {
		if followingMs >= keptMs {
			return startMs
		}
		if followingMs > 0 || a.hasOwnSnapshot(startMs) {
			followingMs += stretchMs
		}
	}
	return 0
}

func (a *Archive) hasOwnSnapshot(startMs int64) bool {
	seal, err := a.shelf.Seal(startMs)
	return err == nil && len(seal.Checkpoints) > 0
}
