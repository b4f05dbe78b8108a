package table

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/parquet-go/parquet-go"

	"coastpic/api"
	"coastpic/internal/sector"
)

func write(t testing.TB, entries []Entry) []byte {
	t.Helper()
	var file bytes.Buffer
	w := NewWriter(&file, func() {})
	for _, entry := range entries {
		if err := w.Add(entry); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func read(t testing.TB, content []byte) (entries []Entry) {
	t.Helper()
	r, err := NewReader(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		t.Fatal(err)
	}
	for group := range r.Groups {
		more, err := r.Entries(group)
		if err != nil {
			t.Fatal(err)
		}
		entries = append(entries, more...)
	}
	return entries
}

// requireSame compares records by their bytes in the log, so that every bit of a float counts.
func requireSame(t *testing.T, got, want []Entry) {
	t.Helper()
	if len(got) != len(want) {
		t.Fatalf("read %d entries, wrote %d", len(got), len(want))
	}
	for i, w := range want {
		if g := got[i]; g.Sequence != w.Sequence || g.StampMs != w.StampMs || !slices.Equal(g.Verdicts, w.Verdicts) ||
			!bytes.Equal(g.Record.Append(nil), w.Record.Append(nil)) {
			t.Fatalf("entry %d: read %+v %+v, wrote %+v %+v", i, g, g.Record.Scan, w, w.Record.Scan)
		}
	}
}

func awkwardNumber(random *rand.Rand) float64 {
	switch random.IntN(4) {
	case 0:
		return math.Float64frombits(random.Uint64())
	case 1:
		edges := []float64{0, math.Copysign(0, -1), math.Inf(-1), math.NaN(), 5e-324, math.MaxFloat64, 1e22, 1e23, 9999.5, 0.001, 214.7483648}
		return edges[random.IntN(len(edges))]
	}
	x, _ := strconv.ParseFloat(strconv.FormatFloat(random.NormFloat64()*math.Pow10(random.IntN(40)-20), 'e', random.IntN(17), 64), 64)
	return x
}

func awkwardEntry(random *rand.Rand) (entry Entry) {
	switch random.IntN(10) {
	case 0:
		return entry
	case 1:
		return Entry{Record: sector.Record{Rules: "rules"}}
	case 2:
		return Entry{Record: sector.Record{Act: &api.Act{ID: "1", EffectMs: random.Int64()}}}
	}
	scan := &api.Scan{Site: "site-" + strconv.Itoa(random.IntN(5)), TimeMs: int64(random.Uint64())}
	verdicts := []api.Verdict{api.Accepted, api.Duplicate, api.Conflict, api.Late, api.Invalid}
	for range random.IntN(300) {
		report := api.Report{Label: "é" + strconv.Itoa(random.IntN(200)), MMSI: random.Uint32()}
		for _, field := range fixedFields(&report) {
			*field = awkwardNumber(random)
		}
		for i := range report.Cov {
			report.Cov[i] = awkwardNumber(random)
		}
		report.Particulars = []*api.Particulars{nil, {}, {Name: "AURORA", CallSign: "2ABC", ShipType: 70, LengthM: math.MaxUint32, BeamM: 9}, {
			ToBowM: 1, ToSternM: 2.5, ToPortM: 3, ToStarboardM: awkwardNumber(random), DraughtM: 5.1, IMO: random.Uint32(), Destination: "GBSOU",
		}}[random.IntN(4)]
		report.HeadingDeg = []api.Optional[float64]{{}, api.Some(0.0), api.Some(awkwardNumber(random))}[random.IntN(3)]
		report.Status = []api.Optional[uint8]{{}, api.Some(uint8(random.IntN(16)))}[random.IntN(2)]
		report.SeenMs, report.FixMs = int64(random.Uint64())*random.Int64N(2), int64(random.Uint64())*random.Int64N(2)
		scan.Tracks, entry.Verdicts = append(scan.Tracks, report), append(entry.Verdicts, verdicts[random.IntN(len(verdicts))])
	}
	entry.Record = sector.Record{Scan: scan}
	return entry
}

func TestAnyRecordsComeBackBitForBit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var entries []Entry
	for i := range 300 {
		entry := awkwardEntry(random)
		entry.Sequence, entry.StampMs = uint64(1<<40+i), int64(1_800_000_000_000+100*i-random.IntN(300))
		entries = append(entries, entry)
	}
	content := write(t, entries)
	if r, _ := NewReader(bytes.NewReader(content), int64(len(content))); len(r.Groups) < 2 {
		t.Fatal("the test must fill several groups")
	}
	requireSame(t, read(t, content), entries)
	if !bytes.Equal(content, write(t, entries)) {
		t.Error("the same entries gave another file")
	}
}

func TestAFileWithoutTheNewerColumnsIsRead(t *testing.T) {
	report := api.Report{Label: "7", MMSI: 235000001, Existence: 1.0 / 3, Particulars: &api.Particulars{Name: "AURORA", LengthM: 90}}
	entries := []Entry{{Record: sector.Record{Scan: &api.Scan{Site: "a", Tracks: []api.Report{report}}}, Verdicts: []api.Verdict{api.Accepted}}}
	content := write(t, entries)
	current, _ := parquet.OpenFile(bytes.NewReader(content), int64(len(content)))
	newer := append(sizeNames[:], "imo", "destination", "has_heading", "heading_deg", "has_status", "status", "seen_ms")
	older := parquet.Group{}
	for _, field := range current.Schema().Fields() {
		if !slices.Contains(newer, field.Name()) {
			older[field.Name()] = field
		}
	}
	var file bytes.Buffer
	groups, _ := current.Lookup(groupsKey)
	w := parquet.NewWriter(&file, parquet.NewSchema("reports", older), parquet.KeyValueMetadata(groupsKey, groups))
	if _, err := parquet.CopyRows(w, current.RowGroups()[0].Rows()); err != nil || w.Close() != nil {
		t.Fatal(err)
	}
	requireSame(t, read(t, file.Bytes()), entries)
}

func TestAFileOfTicksAloneComesBack(t *testing.T) {
	entries := []Entry{{Sequence: 7, StampMs: 100}, {Sequence: 8, StampMs: 500}}
	requireSame(t, read(t, write(t, entries)), entries)
}

func TestShortDecimalsNeedNoRemainder(t *testing.T) {
	for _, x := range []float64{400, 0.2, -0.00001234, 9999, 1000, 0.001, 123456.78, 98760000} {
		if d, remainder := roundSignificant(x); remainder != 0 {
			t.Errorf("%v is kept as %+v and %d", x, d, remainder)
		}
	}
}

func FuzzAnyNumberIsKeptExactly(f *testing.F) {
	f.Add(math.Float64bits(412.7))
	f.Fuzz(func(t *testing.T, bits uint64) {
		d, remainder := roundSignificant(math.Float64frombits(bits))
		if int64(int32(d.digits)) != d.digits || math.Float64bits(d.plus(remainder)) != bits {
			t.Errorf("%x is kept as %+v and %d", bits, d, remainder)
		}
	})
}

func TestASiteOfSeveralSheavesComesBack(t *testing.T) {
	var entries []Entry
	for i := range mostInSheaf/2000 + 3 {
		scan := &api.Scan{Site: "feed", TimeMs: int64(i), Tracks: make([]api.Report, 2000)}
		for k := range scan.Tracks {
			scan.Tracks[k].Label, scan.Tracks[k].Lat = strconv.Itoa((k+700*i)%5000), float64(i+k)/100
		}
		verdicts := slices.Repeat([]api.Verdict{api.Accepted}, len(scan.Tracks))
		entries = append(entries, Entry{Sequence: uint64(i), Record: sector.Record{Scan: scan}, Verdicts: verdicts})
	}
	requireSame(t, read(t, write(t, entries)), entries)
}

func TestTheQuickRoundingIsThePlainOne(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 20_000 {
		report := api.Report{State: api.State{Lat: float64(random.IntN(9e8)) / degreeUnit, Ve: float64(random.IntN(9e4)) / speedUnit}}
		for i := range report.Cov {
			report.Cov[i] = decimal{random.Int64N(19_999) - 9999, random.IntN(16) - 12}.float()
		}
		quick, plain := new([integerColumns]int64), row{Integers: make([]int64, integerColumns), Texts: make([]string, stringColumns)}
		if plain.setNumbers(&report); !setShortNumbers(quick, &report) || !slices.Equal(quick[:], plain.Integers) {
			t.Fatalf("%v is kept as %v, and not as %v", report.State, quick, plain.Integers)
		}
	}
}
