package sector_test

import (
	"runtime"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/packed"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

func arrivalsOf(t testing.TB, name string, seconds int) (_ *coast.Layout, arrivals []api.Arrival) {
	s, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	s.DurationS = seconds
	simulator, err := simulate.New(s, simulate.Options{Seed: 1, NoTruth: true})
	if err != nil {
		t.Fatal(err)
	}
	for step, more := simulator.Next(); more; step, more = simulator.Next() {
		arrivals = append(arrivals, step.Arrivals...)
	}
	return coast.NewLayout(simulator.Coast()), arrivals
}

func throughTheLog(scan *api.Scan) sector.Record {
	record, _ := packed.Decode(packed.Append(nil, sector.Record{Scan: scan})) // a test sees what it lacks
	return record
}

func TestReportsThatWaitInTheirColumnsGiveTheSamePictures(t *testing.T) {
	layout, arrivals := arrivalsOf(t, "small+late+labels", 16)
	plain, logged, stored := sector.New(layout, 0), sector.New(layout, 0), 0
	store := func(data []byte) (func([]byte), error) {
		kept := slices.Clone(data)
		stored++
		return func(into []byte) { copy(into, kept) }, nil
	}
	for i, arrival := range arrivals {
		whole := arrival.Scan
		if len(whole.Tracks) > 0 && i%3 == 0 {
			whole.Tracks[0].Label = api.ViaAIS + whole.Tracks[0].Label
		}
		part := api.Scan{Site: whole.Site, TimeMs: whole.TimeMs, Tracks: whole.Tracks[:len(whole.Tracks)/5]}
		for _, scan := range []*api.Scan{&part, &whole} { // so that the second has repeats, which its batch leaves out
			record := throughTheLog(scan)
			want, got := plain.Apply(arrival.ReceivedMs, sector.Record{Scan: scan}), logged.Apply(arrival.ReceivedMs, record)
			packed.Recycle(record)
			for k, cut := range got.Cuts {
				if cut.Final && cut.TimeMs%2000 == 0 && cut.Baggage().Park(store) != nil {
					t.Fatal("a final could not be parked")
				}
				if (cut.Eager() || cut.TimeMs%7000 == 0) && cut.Digest() != want.Cuts[k].Digest() {
					t.Fatalf("revision %d of %d differs", cut.Revision, cut.TimeMs)
				}
			}
		}
	}
	if stored == 0 {
		t.Error("no final had reports to park")
	}
}

func TestOpenReportsTakeLessRoomInTheirColumns(t *testing.T) {
	layout, arrivals := arrivalsOf(t, "small", 9)
	firstMs := arrivals[0].ReceivedMs
	arrivals = slices.DeleteFunc(arrivals, func(a api.Arrival) bool { return a.ReceivedMs > firstMs+9500 }) // so that all are open
	heldBy := func(recordOf func(*api.Scan) sector.Record) int64 {
		s := sector.New(layout, 0)
		for i := range arrivals {
			for _, cut := range s.Apply(arrivals[i].ReceivedMs, recordOf(&arrivals[i].Scan)).Cuts {
				cut.Prepare()
			}
		}
		with := heapBytes()
		runtime.KeepAlive(s)
		return with - heapBytes()
	}
	plain, logged := heldBy(func(scan *api.Scan) sector.Record { return sector.Record{Scan: scan} }), heldBy(throughTheLog)
	reports := 0
	for i := range arrivals {
		reports += len(arrivals[i].Scan.Tracks)
	}
	if saved := (plain - logged) / int64(reports); saved < 40 {
		t.Errorf("a sector holds %d KiB, against %d: only %d bytes less a report", logged>>10, plain>>10, saved)
	}
}

func heapBytes() int64 {
	runtime.GC()
	runtime.GC() // which empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// BenchmarkAdmission is what every replica does with a record before its steps.
func BenchmarkAdmission(b *testing.B) {
	layout, arrivals := arrivalsOf(b, "coast", 5)
	logged, reports := make([][]byte, len(arrivals)), 0
	for i := range arrivals {
		logged[i], reports = packed.Append(nil, sector.Record{Scan: &arrivals[i].Scan}), reports+len(arrivals[i].Scan.Tracks)
		arrivals[i].Scan = api.Scan{}
	}
	for b.Loop() {
		s := sector.New(layout, 0)
		for i := range logged {
			record, _ := packed.Decode(logged[i])
			s.Apply(arrivals[i].ReceivedMs, record)
			packed.Recycle(record)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*reports), "ns/report")
}
