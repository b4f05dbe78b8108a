package packed

import (
	"bytes"
	"encoding/hex"
	"math"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"coastpic/api"
	"coastpic/internal/sector"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

// anyNumber gives short decimals, their neighbours, and any bits at all.
var anyNumber = rapid.OneOf(
	rapid.Map(rapid.Uint64(), math.Float64frombits),
	rapid.SampledFrom([]float64{0, math.Copysign(0, -1), math.NaN(), math.Inf(-1), math.MaxFloat64, 5e-324, 1 << 40, 1 - 1<<40}),
	rapid.Custom(func(t *rapid.T) float64 {
		short := float64(rapid.Int32().Draw(t, "digits")) / math.Pow10(rapid.IntRange(-6, 30).Draw(t, "places"))
		return math.Float64frombits(math.Float64bits(short) + uint64(rapid.IntRange(-1, 1).Draw(t, "off")))
	}),
)

var anyReport = rapid.Custom(func(t *rapid.T) api.Report {
	x := rapid.SliceOfN(anyNumber, 15, 15).Draw(t, "numbers")
	return api.Report{
		Label: rapid.String().Draw(t, "label"), MMSI: rapid.Uint32().Draw(t, "mmsi"), Existence: x[0],
		State:       api.State{Lat: x[1], Lon: x[2], Ve: x[3], Vn: x[4], Cov: [10]float64(x[5:])},
		Particulars: rapid.Make[*api.Particulars]().Draw(t, "particulars"),
		HeadingDeg:  rapid.Make[api.Optional[float64]]().Draw(t, "heading"),
		Status:      rapid.Make[api.Optional[uint8]]().Draw(t, "status"),
		SeenMs:      rapid.Int64().Draw(t, "seen"),
		FixMs:       rapid.SampledFrom([]int64{0, 0, 0, 1798761000000}).Draw(t, "fix"),
	}
})

func anyScan(t *rapid.T) sector.Record {
	return sector.Record{Scan: &api.Scan{
		Site: rapid.String().Draw(t, "site"), TimeMs: rapid.Int64().Draw(t, "time"), Tracks: rapid.SliceOfN(anyReport, 0, 12).Draw(t, "reports"),
	}}
}

// requireRoundTrip compares by the sector's own form, which holds every bit.
func requireRoundTrip(t rapid.TB, record sector.Record) {
	t.Helper()
	got, err := Decode(Append(nil, record))
	if err != nil || !bytes.Equal(got.Append(nil), record.Append(nil)) {
		t.Fatalf("packed %+v, and got %+v, %v", record.Scan, got.Scan, err)
	}
	if site, known := SiteOf(Append(nil, record)); record.Scan != nil && (!known || site != record.Scan.Site) {
		t.Fatalf("the site of %+v is given as %q", record.Scan, site)
	}
	Recycle(got) // so that the next is read over it
}

func TestAnyScanComesBackBitForBit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) { requireRoundTrip(t, anyScan(t)) })
}

func TestAScanFromTheFirstVersionIsRead(t *testing.T) {
	logged := "S\x05a7NCS\x01\x02\x01\x01\x01" + strings.Repeat("\x00", 15) + "\x09\x01\x46\x64\x0c\x01\x02"
	want := api.Particulars{Name: "N", CallSign: "CS", ShipType: 70, LengthM: 100, BeamM: 12}
	got, err := Decode([]byte(logged))
	if err != nil || *got.Scan.Tracks[0].Particulars != want {
		t.Fatalf("read %+v, %v", got.Scan, err)
	}
}

func TestAScanByRowsIsRead(t *testing.T) {
	logged, _ := hex.DecodeString("5307723137384e434402f4d3dee8d968020101cec3bbc077f9ed053e182d4454fb21094000889423c28f100000" +
		"00000000000088e209000001000000000000000000000000000000f3d7c3701f00059423005a0001010184c51b00000000a9f0a904")
	scan := &api.Scan{Site: "r1", TimeMs: 1798761600250, Tracks: []api.Report{
		{Label: "7", State: api.State{Lat: 50.1234567, Lon: -1.5, Ve: math.Pi, Cov: [10]float64{0: 412.7, 9: 0.25}}, Existence: 0.9},
		{
			Label: "8", MMSI: 235990003, HeadingDeg: api.Some(0.0), Status: api.Some[uint8](5), SeenMs: 1798761598000,
			Particulars: &api.Particulars{Name: "N", CallSign: "C", Destination: "D", LengthM: 90, ToBowM: 70.5, IMO: 9074729},
		},
	}}
	got, err := Decode(logged)
	if site, _ := SiteOf(logged); err != nil || site != scan.Site || !reflect.DeepEqual(got.Scan, scan) {
		t.Fatalf("read %+v of site %q, %v", got.Scan, site, err)
	}
}

func TestACopyOfAReportOutlastsItsRecord(t *testing.T) {
	first := api.Report{Label: "1", MMSI: 2, Particulars: &api.Particulars{Name: "first"}}
	record, _ := Decode(Append(nil, sector.Record{Scan: &api.Scan{Tracks: []api.Report{first}}}))
	kept := record.Scan.Tracks[0]
	Recycle(record)
	requireRoundTrip(t, sector.Record{Scan: &api.Scan{Tracks: []api.Report{{Label: "2", Particulars: &api.Particulars{Name: "next"}}}}})
	if !reflect.DeepEqual(kept, first) {
		t.Errorf("it became %+v", kept)
	}
}

func TestOtherRecordsComeBack(t *testing.T) {
	for _, record := range []sector.Record{{}, {Rules: "these"}, {Act: &api.Act{ID: "1", EffectMs: 1000}}} {
		requireRoundTrip(t, record)
	}
}

func TestAScanThatIsCutShortIsRefused(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		record := anyScan(t)
		record.Scan.Tracks = record.Scan.Tracks[:min(2, len(record.Scan.Tracks))]
		b := Append(nil, record)
		for length := range b {
			if _, err := Decode(b[:length]); err == nil {
				t.Fatalf("%d of %d bytes were read as a record", length, len(b))
			}
		}
	})
}

func FuzzNoBytesMakeDecodePanic(f *testing.F) {
	f.Add(Append(nil, sector.Record{Scan: &api.Scan{Site: "a", Tracks: []api.Report{{Label: "1", Particulars: &api.Particulars{Name: "N"}}}}}))
	f.Fuzz(func(_ *testing.T, b []byte) { _, _ = Decode(b) })
}

func oneSecondOf(t testing.TB, name string) (records []sector.Record, reports int) {
	s, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	simulator, err := simulate.New(s, simulate.Options{Seed: 1, NoTruth: true})
	if err != nil {
		t.Fatal(err)
	}
	for reports == 0 {
		step, _ := simulator.Next()
		for _, arrival := range step.Arrivals {
			records, reports = append(records, sector.Record{Scan: &arrival.Scan}), reports+len(arrival.Scan.Tracks)
		}
	}
	return records, reports
}

func TestUsualReportsTakeAThirdOfTheRoom(t *testing.T) {
	records, _ := oneSecondOf(t, "bay")
	var packed, plain []byte
	for _, record := range records {
		requireRoundTrip(t, record)
		packed, plain = Append(packed, record), record.Append(plain)
	}
	if 100*len(packed) > 37*len(plain) {
		t.Errorf("they take %d bytes, against %d", len(packed), len(plain))
	}
}

func BenchmarkScans(b *testing.B) {
	for _, name := range []string{"strait", "strait+exact"} {
		records, reports := oneSecondOf(b, name)
		logged, size := make([][]byte, len(records)), 0
		for i, record := range records {
			logged[i] = Append(nil, record)
			size += len(logged[i])
		}
		each := func(stage string, do func(i int)) {
			b.Run(name+"/"+stage, func(b *testing.B) {
				for b.Loop() {
					for i := range records {
						do(i)
					}
				}
				b.ReportMetric(float64(size)/float64(reports), "bytes/report")
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*reports), "ns/report")
			})
		}
		each("pack", func(i int) { logged[i] = Append(logged[i][:0], records[i]) })
		each("unpack", func(i int) {
			decoded, _ := Decode(logged[i])
			Recycle(decoded)
		})
	}
}

func TestCallsComeBack(t *testing.T) {
	scan := &api.Scan{Site: "a", TimeMs: 1, Calls: []api.Call{{Kind: api.DSCCall, MMSI: 235990003, Lat: api.Some(0.0), Lon: api.Some(-1.13), Text: "sinking"}}}
	if got, err := Decode(Append(nil, sector.Record{Scan: scan})); err != nil || len(got.Scan.Calls) != 1 || got.Scan.Calls[0] != scan.Calls[0] {
		t.Errorf("got %+v and %v", got.Scan, err)
	}
}
