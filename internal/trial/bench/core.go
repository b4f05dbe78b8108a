package bench

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"syscall"
	"time"

	"gonum.org/v1/gonum/stat"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/recording"
	"coastpic/internal/sector"
)

// CoreOptions says which part of a simulated recording to time.
type CoreOptions struct {
	Dir        string // with coast.json and recording.pb
	FromS, ToS int64  // the seconds before FromS only warm the tracker up
	// Everything digests revisions in between, audits and snapshots too. It shows more changes of the bytes, and is off since
	// a node draws those only on demand. Turn it on to compare two builds (journal/speed-same-bytes.md).
	Everything bool
	Restless   bool      // as in tracking.Second
	Profile    io.Writer // for a profile of the timed seconds, or nil
}

// CoreCost is what the pure core took, with no log or network. Two builds that give one digest have made the same bytes.
type CoreCost struct {
	Digest           string
	Reports          int64
	NsPerReport      int64   // of processor time, with decoding and the collector
	BytesPerReport   int64   // allocated
	ObjectsPerReport float64 // likewise
	AliveAfterwardsB int64
	AwakeShare       float64 // of the local tracks, over the timed seconds' steps
}

func (c CoreCost) String() string {
	return fmt.Sprintf("%d reports, %d ns and %d bytes in %.2f objects each; %d MiB alive; %.0f%% awake; digest %s",
		c.Reports, c.NsPerReport, c.BytesPerReport, c.ObjectsPerReport, c.AliveAfterwardsB>>20, 100*c.AwakeShare, c.Digest)
}

// MeasureCore fuses a recording. It counts the whole process, so nothing else may run meanwhile.
func MeasureCore(o CoreOptions) (cost CoreCost, err error) {
	text, err := os.ReadFile(filepath.Join(o.Dir, "coast.json"))
	if err != nil {
		return cost, err
	}
	shore, err := coast.Parse(text)
	if err != nil {
		return cost, err
	}
	in, err := recording.Open[api.Arrival](filepath.Join(o.Dir, "recording.pb"))
	if err != nil {
		return cost, err
	}
	defer in.Close()
	sum := sha256.New()
	options := digesting(sum, o.Everything)
	digest := options.OnPicture
	var awake []float64
	options.Restless, options.OnPicture = o.Restless, func(r offline.Result) error {
		if share, stepped := r.Cut.AwakeShare(); stepped {
			awake = append(awake, share)
		}
		return digest(r)
	}
	run := offline.New(coast.NewLayout(shore), options)
	began, reports, err := feedCore(run, in, o, func() { awake = nil })
	if err != nil {
		return cost, err
	}
	ended := spentSoFar()
	runtime.GC()
	alive := spentSoFar().heapB
	runtime.KeepAlive(run)
	return CoreCost{
		Digest: fmt.Sprintf("%.6x", sum.Sum(nil)), Reports: reports, AliveAfterwardsB: alive, AwakeShare: stat.Mean(awake, nil),
		NsPerReport: int64(ended.processor-began.processor) / reports, BytesPerReport: (ended.allocatedB - began.allocatedB) / reports,
		ObjectsPerReport: float64(ended.objects-began.objects) / float64(reports),
	}, nil
}

// feedCore returns what had been spent when the timed seconds began, and how many reports came in them.
func feedCore(run *offline.Run, in *recording.Reader[api.Arrival], o CoreOptions, begin func()) (began spent, reports int64, _ error) {
	defer pprof.StopCPUProfile()
	var startMs int64
	for arrival, err := range in.All() {
		if err != nil {
			return began, 0, err
		}
		if startMs == 0 {
			startMs = arrival.ReceivedMs / 1000 * 1000
		}
		second := (arrival.ReceivedMs - startMs) / 1000
		if second >= o.ToS {
			break
		}
		if second >= o.FromS && began == (spent{}) {
			if o.Profile != nil {
				err = pprof.StartCPUProfile(o.Profile)
			}
			begin()
			began = spentSoFar()
		}
		if second >= o.FromS {
			reports += int64(len(arrival.Scan.Tracks))
		}
		if _, failure := run.Feed(arrival); failure != nil || err != nil {
			return began, 0, errors.Join(err, failure)
		}
		in.GiveBack(arrival)
	}
	if reports == 0 {
		return began, 0, fmt.Errorf("the recording has no report from second %d to %d: simulate more seconds, or lower --from", o.FromS, o.ToS)
	}
	return began, reports, nil
}

func digesting(sum hash.Hash, everything bool) offline.Options {
	encoder := json.NewEncoder(sum)
	var last *sector.Cut
	options := offline.Options{
		Workers: runtime.GOMAXPROCS(0),
		OnAlert: func(alert api.Alert, _ *sector.Cut) error { return encoder.Encode(alert) },
		OnPicture: func(r offline.Result) error {
			sum.Write([]byte(r.Picture.Digest))
			if !everything || !r.Cut.Final || r.Cut == last {
				return nil
			}
			last = r.Cut
			if r.Cut.Resumable() && r.Cut.TimeMs%10_000 == 0 {
				sum.Write(r.Cut.Snapshot().Bytes())
			}
			return encoder.Encode(r.Cut.Audit())
		},
	}
	if everything {
		options.Between = func(c *sector.Cut) bool { return c.Revision%4 == 1 }
	}
	return options
}

type spent struct {
	processor                  time.Duration
	allocatedB, heapB, objects int64
}

func spentSoFar() spent {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a wrong argument
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return spent{time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), int64(memory.TotalAlloc), int64(memory.HeapAlloc), int64(memory.Mallocs)}
}
