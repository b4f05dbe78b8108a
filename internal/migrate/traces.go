package migrate

import (
	"errors"
	"path/filepath"
	"slices"

	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/log"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// Traces are what sectors have kept of the coast file that they ran with. Format 2 kept nothing else of its shape.
type Traces struct {
	Layout       string       // its fingerprint
	First, Added []coast.Site // those with which the sectors began, and the rest. One may be there several times

	finalMs int64
}

// TracesInHandovers returns those in the node's loose files.
func (f Folder) TracesInHandovers() (t Traces) {
	files, _ := disk.ReadDir(f.handoverDir()) // it may have none
	for _, file := range files {
		packed, _ := disk.ReadFile(filepath.Join(f.handoverDir(), file.Name())) // then it is no handover
		if h, err := readHandover(packed); err == nil {
			t.add(h.lasting(nil))
		}
	}
	return t
}

// TracesInHistory returns those in the newest checkpoint of each sector. A history that has been restored has no others.
func (f Folder) TracesInHistory() (t Traces) {
	for _, checkpoint := range folder.NewestStates(f.HistoryDir) {
		saved, err := readCheckpoint(checkpoint)
		if snapshot, notOne := sector.ParseSnapshot(checkpoint); notOne == nil { // its shape may have been lost
			saved, err = snapshot.Read()
		}
		if saved != nil && err == nil { // or else the coast file must fit as it is
			t.add(saved)
		}
	}
	return t
}

func (t *Traces) add(state *sector.Lasting) {
	if state.FinalMs > t.finalMs {
		t.Layout, t.finalMs = sector.LayoutOf(state.Rules), state.FinalMs
	}
	for _, history := range state.Sites.Histories {
		if history[0].EffectMs == 0 {
			t.First = append(t.First, history[0].Site)
		} else {
			t.Added = append(t.Added, history[0].Site)
		}
	}
}

// LayOut returns the layout that the sectors ran with, from a coast file whose sites may have been edited since.
func (t Traces) LayOut(c coast.Coast) (*coast.Layout, error) {
	known := slices.Concat(t.First, t.Added)
	for _, sites := range [][]coast.Site{c.Sites, t.First, known, slices.Concat(known, c.Sites)} {
		seen := map[string]bool{}
		c.Sites = slices.DeleteFunc(slices.Clone(sites), func(s coast.Site) (again bool) {
			again, seen[s.ID] = seen[s.ID], true
			return again
		})
		if layout := coast.NewLayout(c); layout.Fingerprint() == t.Layout {
			return layout, nil
		}
	}
	return nil, errors.New("its coast file would cut the coast otherwise than an earlier version of coastpic did: " +
		"start a node with the same coast file as the cluster last ran with, and edit it afterwards")
}

// NotedShape returns the coast's shape as format 3 kept it: in the note of the first sector's log.
func NotedShape(logs *log.Log) (_ coast.Shape, noted bool) {
	shape, err := coast.ParseShape(logs.Note("s1"))
	return shape, err == nil
}
