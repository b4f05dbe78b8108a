package sector_test

import (
	"bytes"
	"io"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"weak"

	"coastpic/api"
	"coastpic/internal/sector"
	"coastpic/internal/tracking"
)

// watchedSector runs a sector's steps as a replica does, and sees which of the tracker's memories stay alive.
type watchedSector struct {
	*sector.Sector
	second   int
	memories []weak.Pointer[tracking.Memory]
}

// runSecond ends just after a live step.
func (w *watchedSector) runSecond(eachFinal func(*sector.Cut)) {
	w.second++
	scan := &api.Scan{Site: "a", TimeMs: milliseconds(float64(w.second)), Tracks: []api.Report{parseReport("1,e=0,n=0,ve=3", float64(w.second))}}
	for _, cut := range slices.Concat(w.Apply(scan.TimeMs, sector.Record{Scan: scan}).Cuts, w.Apply(scan.TimeMs+200, sector.Record{}).Cuts) {
		if cut.Eager() && cut.Digest() != sector.NoPictures && (cut.Watched() || cut.Final && cut.Vessels() > 0) {
			if w.memories = append(w.memories, weak.Make(cut.Memory())); cut.Final {
				eachFinal(cut)
			}
		}
	}
}

func (w *watchedSector) alive() int {
	runtime.GC()
	w.memories = slices.DeleteFunc(w.memories, func(m weak.Pointer[tracking.Memory]) bool { return m.Value() == nil })
	return len(w.memories)
}

func TestAfterALiveStepOnlyTwoMemoriesAreAlive(t *testing.T) {
	w := &watchedSector{Sector: sector.New(halvedCoast(), 0)}
	var remnant *sector.Remnant
	var audit []api.SiteAudit
	for range 30 {
		w.runSecond(func(final *sector.Cut) { remnant, audit = final.Remnant(), final.Audit() })
	}
	if alive := w.alive(); alive != 2 {
		t.Errorf("%d memories are alive", alive)
	}
	if len(audit) == 0 || !reflect.DeepEqual(remnant.Audit(), audit) || remnant.Vessels() != 1 {
		t.Errorf("the remnant has %d vessels and the audit %v, where the final had %v", remnant.Vessels(), remnant.Audit(), audit)
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func TestASnapshotsWriterPinsOnlyWhatItHasYetToWrite(t *testing.T) {
	w := &watchedSector{Sector: sector.New(halvedCoast(), 0)}
	var write func(io.Writer) error
	var want sector.Snapshot
	for range 30 {
		w.runSecond(func(final *sector.Cut) {
			if final.TimeMs == milliseconds(15) {
				write, want = final.SnapshotWriter(), final.Snapshot()
			}
		})
	}
	var written bytes.Buffer
	var alive []int
	err := write(writerFunc(func(b []byte) (int, error) {
		alive = append(alive, w.alive()-2)
		return written.Write(b)
	}))
	if err != nil || slices.Max(alive) != 2 || alive[len(alive)-1] > 1 {
		t.Errorf("at each write it pinned %v memories: %v", alive, err)
	}
	if got := must(sector.ParseSnapshot(written.Bytes())); !reflect.DeepEqual(must(got.Read()), must(want.Read())) || !bytes.Equal(got.Cache, want.Cache) {
		t.Error("it wrote another snapshot than the cut had given")
	}
}
