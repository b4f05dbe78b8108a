package archive

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/packed"
	"coastpic/internal/cluster/transport/transporttest"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// These tests run archives on real disks and a real bus, over a log in memory whose clock the test
// drives, so that minutes of history take a moment. processes_test.go does it with real nodes.

const beginMs = 1_700_000_010_000 // at the start of a stretch

const firstMMSI = 235000000

var testLayout = coast.NewLayout(coast.Coast{
	Name: "test", Bounds: coast.Bounds{West: -2, South: 50, East: -1, North: 51},
	Sites: []coast.Site{
		{ID: "a", Kind: "radar", Lat: 50.6, Lon: -1.5, RangeM: 30000},
		{ID: "b", Kind: "radar", Lat: 50.6, Lon: -1.4, RangeM: 30000},
	},
})

type memoryLog struct {
	mutex   sync.Mutex
	first   uint64
	entries []log.Entry
	nowMs   int64
	moved   atomic.Bool       // to other nodes
	take    func(data []byte) // appends what an archive logs
	read    atomic.Int64      // entries, by anyone
}

func (l *memoryLog) Holds(string) bool { return true }

func (l *memoryLog) NowMs() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.nowMs
}

func (l *memoryLog) Span(string) (first, last uint64, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.first, l.first + uint64(len(l.entries)) - 1, nil
}

// Follow returns at the end of the log, where the real one waits.
func (l *memoryLog) Follow(_ context.Context, _ string, from uint64, each func(log.Entry) error) error {
	l.mutex.Lock()
	first, entries := l.first, l.entries
	l.mutex.Unlock()
	if l.moved.Load() {
		return log.ErrNotHeld
	}
	if from < first {
		return log.ErrTrimmed
	}
	for _, entry := range entries[from-first:] {
		l.read.Add(1)
		if err := each(entry); err != nil {
			return err
		}
	}
	return nil
}

func (l *memoryLog) Trim(_ context.Context, _ string, before uint64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if before > l.first {
		l.first, l.entries = before, l.entries[before-l.first:]
	}
	return nil
}

func (l *memoryLog) Append(_ context.Context, _ string, data []byte) (uint64, error) {
	l.take(data)
	_, last, err := l.Span("")
	return last, err
}

func (l *memoryLog) append(stampMs int64, record sector.Record) {
	l.appendBytes(stampMs, record.Append(nil))
}

func (l *memoryLog) appendBytes(stampMs int64, data []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries = append(l.entries, log.Entry{Sequence: l.first + uint64(len(l.entries)), StampMs: stampMs, Data: data})
}

// newLog stamps the catalogue's records with its clock as that stands.
func (w *world) newLog(first uint64) {
	w.log = &memoryLog{first: first, take: func(data []byte) {
		w.log.appendBytes(w.witness.ClockMs(), data)
		w.witness.Apply(w.witness.ClockMs(), tick)
	}}
}

type revisionOf struct {
	timeMs   int64
	revision int
}

// world is a log, its replicas, and a witness that has followed it from the start without a break.
type world struct {
	*testing.T
	layout   *coast.Layout
	log      *memoryLog
	bus      *transporttest.Cluster
	replicas []*testReplica
	random   *rand.Rand
	nowMs    int64
	kept     keptLayouts

	witness    *sector.Sector
	served     map[revisionOf]*sector.Cut
	logged     []api.LoggedReport
	eachSecond func()        // optional
	settings   func(*Config) // optional: for each start
	bystanders []string      // nodes that only answer
}

// A replica that is stopped is known at once not to answer, so only busy cores could make a search time out.
// A node would try again, where these tests take any error for a failure.
func init() { searchTimeout, copyWithin = workTimeout, time.Minute }

func newWorld(t *testing.T, replicas int) *world { return newWorldOn(t, testLayout, replicas) }

func newWorldOn(t *testing.T, layout *coast.Layout, replicas int) *world {
	w := newEmptyWorld(t, layout, replicas)
	w.append(w.nowMs, sector.Record{Rules: sector.Rules(layout)})
	return w
}

// newEmptyWorld has a log that does not yet say which rules are in force.
func newEmptyWorld(t *testing.T, layout *coast.Layout, replicas int) *world {
	t.Parallel()
	w := &world{
		T: t, layout: layout, bus: transporttest.New(t), random: rand.New(rand.NewPCG(3, 4)), nowMs: beginMs,
		witness: sector.New(layout, 0), served: map[revisionOf]*sector.Cut{},
	}
	w.newLog(1)
	for i := range replicas {
		w.replicas = append(w.replicas, &testReplica{world: w, name: fmt.Sprint("n", i), dir: filepath.Join(t.TempDir(), "history")})
	}
	for _, r := range w.replicas {
		r.start()
		t.Cleanup(r.stop)
	}
	return w
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) eventually(what string, holds func() bool) {
	w.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.Fatal("never: " + what)
		}
	}
}

func (w *world) append(stampMs int64, record sector.Record) {
	w.log.append(stampMs, record)
	outcome := w.witness.Apply(stampMs, record)
	for _, cut := range outcome.Cuts {
		w.served[revisionOf{cut.TimeMs, cut.Revision}] = cut
	}
	for i, verdict := range outcome.Verdicts {
		scan := record.Scan
		w.logged = append(w.logged, api.LoggedReport{Site: scan.Site, TimeMs: scan.TimeMs, Report: scan.Tracks[i], LoggedMs: w.witness.ClockMs(), Verdict: verdict})
	}
}

// scan is a function of its arguments, so it can be sent again.
func scan(site string, timeMs int64) sector.Record {
	random := rand.New(rand.NewPCG(uint64(timeMs), uint64(site[0])))
	s := &api.Scan{Site: site, TimeMs: timeMs}
	for vessel := range 4 {
		s.Tracks = append(s.Tracks, api.Report{Label: fmt.Sprint(vessel), Existence: 0.99, MMSI: uint32(firstMMSI + vessel), State: api.State{
			Lat: 50.5 + 0.01*float64(vessel) + 1e-4*random.NormFloat64(),
			Lon: math.Round((-1.5+4e-8*float64(timeMs-beginMs)+1e-4*random.NormFloat64())*1e7) / 1e7,
			Ve:  2.84, Cov: [10]float64{400, 0, 0, 0, 400, 0, 0, 1, 0, 1},
		}})
	}
	return sector.Record{Scan: s}
}

// run logs some seconds of traffic with delays, repeats, lateness and stamps that step
// back, and lets the running replicas follow and archive it.
func (w *world) run(seconds int) {
	w.Helper()
	for range seconds {
		t := w.nowMs
		w.append(t+100, sector.Record{})
		w.append(t+200, scan("a", t))
		w.append(t+190, scan("b", t-1000*w.random.Int64N(13)))
		w.append(t+500, sector.Record{})
		w.append(t+600, scan("a", t-1000*w.random.Int64N(150)))
		w.append(t+700, scan("b", t+300))
		if w.eachSecond != nil {
			w.eachSecond()
		}
		w.nowMs += 1000
	}
	for _, r := range w.replicas {
		r.follow()
	}
	w.list()
}

// list has the running replicas offer what they have closed, as they do four times a second.
func (w *world) list() {
	running := slices.DeleteFunc(slices.Clone(w.replicas), func(r *testReplica) bool { return r.Archive == nil })
	for _, r := range running {
		r.offer(w.Context())
	}
	for _, r := range running {
		if c, _, err := r.current(w.Context()); err == nil && c.Surveys == 0 {
			r.newIndexer().pass(w.Context())
		}
	}
}

func (r *testReplica) repair() { (&repair{Archive: r.Archive}).pass(r.world.Context()) }

// trim trims as far as it can, and returns the log's first sequence.
func (w *world) trim() uint64 {
	w.list()
	for _, r := range w.replicas {
		if r.Archive != nil {
			r.trim(w.Context())
		}
	}
	first, _, _ := w.log.Span("")
	return first
}

// testReplica does what a node does with its archive, but only when the test says so.
type testReplica struct {
	*Archive  // nil while it is stopped
	world     *world
	name      string
	dir       string
	halt      func()
	state     *sector.Sector
	next      uint64
	blocked   bool                               // its disk refuses writes
	unwritten bool                               // it starts without a writer
	onApply   func(sector.Record, []*sector.Cut) // optional
}

func (r *testReplica) start() {
	w := r.world
	names := slices.Clone(w.bystanders)
	for _, other := range w.replicas {
		names = append(names, other.name)
	}
	w.kept.Store(sector.Rules(w.layout), w.layout)
	config := Config{
		Dir: r.dir, Kept: &w.kept, Layout: w.layout, Log: w.log, Logger: slog.New(slog.DiscardHandler), Node: r.name, Bus: w.bus.Join(r.name),
		Peers: func() []string {
			return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == r.name })
		},
		Replicas: func(int) []string { return names },
	}
	if w.settings != nil {
		w.settings(&config)
	}
	history := Open(config)
	history.answerPeers()
	r.Archive = history.Sector(0)
	ctx, cancel := context.WithCancel(context.Background())
	var writing sync.WaitGroup
	if !r.unwritten {
		writing.Go(func() { history.Sector(0).keepWriting(ctx) })
	}
	r.halt = func() {
		cancel()
		writing.Wait()
		w.bus.Leave(r.name)
	}
	var err error
	r.state, r.next, err = r.Recover(ctx)
	w.must(err)
}

func (r *testReplica) stop() {
	if r.Archive != nil {
		r.halt()
		r.Archive = nil
	}
}

// follow applies the rest of the log, holds what it makes of it against the witness, and waits for the writer.
func (r *testReplica) follow() {
	w := r.world
	if r.Archive == nil || r.state == nil {
		return
	}
	w.must(w.log.Follow(w.Context(), "", r.next, func(entry log.Entry) error {
		record, err := packed.Decode(entry.Data)
		outcome := r.state.Apply(entry.StampMs, record)
		r.Add(entry.Sequence, entry.StampMs, record, outcome)
		if r.onApply != nil {
			r.onApply(record, outcome.Cuts)
		}
		for _, cut := range outcome.Cuts {
			if cut.Eager() {
				w.requireServed(cut)
				r.Computed(cut)
			}
		}
		r.next++
		return err
	}))
	if closedMs := stretchOf(r.state.ClockMs()) - stretchMs; !r.blocked && !r.unwritten && closedMs >= beginMs {
		w.eventually(r.name+" closes its stretches", func() bool { return r.shelf.Has(closedMs) })
	}
}

func (w *world) requireServed(cut *sector.Cut) {
	w.Helper()
	served := w.served[revisionOf{cut.TimeMs, cut.Revision}]
	if served == nil {
		w.Fatalf("revision %d of %d was never served", cut.Revision, cut.TimeMs)
	}
	if cut.Digest() != served.Digest() {
		w.Fatalf("revision %d of second %d differs from what was served", cut.Revision, (cut.TimeMs-beginMs)/1000)
	}
}

// requireExport holds a replica's export against the witness's record.
func (r *testReplica) requireExport(fromMs, toMs int64) {
	w := r.world
	w.Helper()
	var got []api.LoggedReport
	w.must(r.Reports(w.Context(), table.Selection{FromMs: fromMs, ToMs: toMs, Within: anywhere}, func(report *api.LoggedReport) error {
		got = append(got, *report)
		return nil
	}))
	want := slices.DeleteFunc(slices.Clone(w.logged), func(l api.LoggedReport) bool { return l.TimeMs < fromMs || l.TimeMs > toMs })
	if len(want) == 0 || !slices.Equal(got, want) {
		w.Fatalf("%s exports %d reports that differ from the %d that were logged", r.name, len(got), len(want))
	}
}

func anywhere(_, _ float64) bool { return true }

func (a *Archive) count(fromMs, toMs int64) (count int) {
	for startMs := range a.shelf.From(fromMs) {
		if startMs <= toMs {
			count++
		}
	}
	return count
}
