package node

import (
	"encoding/json"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/wholefile"
	"coastpic/internal/directory"
)

// A cluster that is founded on a history, after a restore or the loss of every node's logs, lacks what was confirmed after that ends.
// Its new logs know nothing of this. So a founder writes it down before it founds, and keeps that until the directory has it.

const oldHistoryFile = "old-history"

// oldHistory is what a node had when it heard from every other that there is no cluster.
type oldHistory struct {
	EndMs int64  `json:"end_ms"`
	Why   string `json:"why"` // as in directory.UnprovenTime
}

// key is alike on all nodes of one backup. Other nodes' histories may end apart, and then each end counts.
func (h *oldHistory) key() string {
	if h.Why == directory.AfterRestore {
		return h.Why
	}
	return fmt.Sprint("history/", h.EndMs)
}

func (n *node) oldHistoryPath() string { return filepath.Join(n.config.DataDir, oldHistoryFile) }

// recallOldHistory takes a damaged file to doubt all time.
func (n *node) recallOldHistory() {
	saved, err := disk.ReadFile(n.oldHistoryPath())
	if err != nil { // most often there is none
		return
	}
	var old oldHistory
	if json.Unmarshal(saved, &old) != nil {
		old = oldHistory{Why: directory.AfterBadDisks}
	}
	n.oldHistory.Store(&old)
}

// saveOldHistory must succeed before the node founds a cluster.
func (n *node) saveOldHistory() error {
	if n.oldHistory.Load() != nil {
		return nil
	}
	old := oldHistory{historyEndMs(n.config.HistoryDir()), directory.AfterBadDisks}
	if n.restored {
		old.Why = directory.AfterRestore
	} else if old.EndMs == 0 { // the cluster is new
		return nil
	}
	saved, _ := json.Marshal(old) // it has only a string and a number
	if err := wholefile.Write(n.oldHistoryPath(), saved); err != nil {
		return err
	}
	n.oldHistory.Store(&old)
	return nil
}

// forgetOldHistory removes the file once its fact has been logged.
func (n *node) forgetOldHistory() {
	old := n.oldHistory.Load()
	cluster, known := n.log.Cluster()
	if old == nil || !known {
		return
	}
	isIts := func(f *directory.Fact) bool { return f.Kind == directory.Unproven && f.Key == cluster+"/"+old.key() }
	if slices.ContainsFunc(n.directory.Logged().Facts, isIts) {
		_ = disk.Remove(n.oldHistoryPath()) // or else the next start finds the fact again
		n.oldHistory.Store(nil)
	}
}

// historyEndMs is when the first of the sectors' histories ends, or zero if the disk has none.
func historyEndMs(historyDir string) int64 {
	ends := folder.Ends(historyDir)
	if len(ends) == 0 {
		return 0
	}
	endMs := int64(math.MaxInt64)
	for _, end := range ends {
		endMs = min(endMs, end.ClockMs)
	}
	return endMs
}
