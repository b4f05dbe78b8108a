package compact

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/api"
)

// anyReport has an ellipse of any size, thinness and angle, whose velocity goes with its position.
func anyReport(random *rand.Rand) (r api.Report) {
	var root [4][4]float64
	scales := [4]float64{math.Pow(10, 3*random.Float64()), math.Pow(10, 3*random.Float64()), 0.2 + random.Float64(), 0.2 + random.Float64()}
	sin, cos := math.Sincos(7 * random.Float64())
	root[0], root[1] = [4]float64{cos * scales[0], -sin * scales[1]}, [4]float64{sin * scales[0], cos * scales[1]}
	for row := 2; row < 4; row++ {
		root[row] = [4]float64{random.NormFloat64(), random.NormFloat64()}
		root[row][row] = scales[row]
	}
	for row := range 4 {
		for column := row; column < 4; column++ {
			r.Cov[entryOf(row, column)] = dot(root[row][:], root[column][:])
		}
	}
	r.Lat, r.Lon, r.Ve, r.Vn = 170*random.Float64()-85, 360*random.Float64()-180, 9*random.NormFloat64(), 9*random.NormFloat64()
	r.Label, r.Existence = fmt.Sprint("å", random.IntN(40)), 0.01+0.99*random.Float64()
	if random.IntN(3) == 0 {
		r.MMSI, r.Status, r.HeadingDeg, r.SeenMs = 235_000_001, api.Some[uint8](0), api.Some(360*random.Float64()), 1+random.Int64N(900)
		r.Particulars = &api.Particulars{Name: "SKÅRØ <1>", ToBowM: 12.3}
	}
	return r
}

func TestRoundingAReportOnlyWidensItAndNotByMuch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	along := func(cov *[10]float64, sin, cos float64) float64 {
		return cos*cos*cov[0] + 2*sin*cos*cov[1] + sin*sin*cov[4]
	}
	for range 5000 {
		exact := anyReport(random)
		r, ok := RoundReport(&exact, 1000)
		if !ok {
			t.Fatalf("%+v has no rounded form", exact)
		}
		if r.Existence > exact.Existence {
			t.Fatalf("an existence of %g became %g", exact.Existence, r.Existence)
		}
		northM, eastM := (r.Lat-exact.Lat)*111_700, (r.Lon-exact.Lon)*111_320
		thinnest := math.Atan2(2*exact.Cov[1], exact.Cov[0]-exact.Cov[4])/2 + math.Pi/2
		for turn := range 16 {
			sin, cos := math.Sincos(thinnest + float64(turn)*math.Pi/16)
			before, after := along(&exact.Cov, sin, cos), along(&r.Cov, sin, cos)
			if offM := cos*eastM + sin*northM; after < before+offM*offM || after > 1.1*(before+roundingM2) {
				t.Fatalf("a variance of %g became %g", before, after)
			}
		}
	}
}

func anyScan(random *rand.Rand, timeMs int64) *api.Scan {
	scan := &api.Scan{Site: "radar", TimeMs: timeMs, Thinned: random.IntN(2) == 0, Untimed: random.IntN(2) == 0}
	for range 1 + random.IntN(30) {
		r, _ := RoundReport(new(anyReport(random)), timeMs)
		scan.Tracks = append(scan.Tracks, r)
	}
	return scan
}

func TestAChainOfPartsIsRestoredExactly(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var bases Bases
	var sent []*Part
	for second := range int64(300) {
		scan, got := anyScan(random, 1000*(second+1)), new(api.Scan)
		chosen := ChooseBases(scan, sent)
		data, part := EncodePart(scan, chosen)
		if _, err := new(Bases).Decode(data, new(api.Scan)); len(chosen) > 0 && !errors.Is(err, ErrNoBase) {
			t.Fatalf("without its bases it gives %v", err)
		}
		if _, err := bases.Decode(data[:random.IntN(len(data))], new(api.Scan)); err == nil {
			t.Fatal("a part that was cut short is read")
		}
		mostBytes, err := bases.Decode(data, got)
		if whole, _ := scan.AppendBinary(nil); err != nil || !reflect.DeepEqual(got, scan) || len(whole) > mostBytes {
			t.Fatalf("%+v became %+v, in at most %d bytes: %v", scan, got, mostBytes, err)
		}
		sent = append(sent, part)
	}
}

// A field that is added to a report, and to its binary form, needs no change here.
func TestEveryFieldOfAReportCrosses(t *testing.T) {
	r, _ := RoundReport(new(anyReport(rand.New(rand.NewPCG(1, 1)))), 1<<40)
	for _, field := range reflect.ValueOf(&r).Elem().Fields() {
		if field.CanInt() {
			field.SetInt(1<<40 - 7_200_000)
		} else if field.CanUint() {
			field.SetUint(235_000_002)
		}
	}
	r.Status, r.HeadingDeg, r.Particulars = api.Some[uint8](0), api.Some(0.0), &api.Particulars{Name: "A", DraughtM: 1.23}
	var got api.Scan
	data, _ := EncodePart(&api.Scan{Site: "a", TimeMs: 1 << 40, Tracks: []api.Report{r}}, nil)
	if _, err := new(Bases).Decode(data, &got); err != nil || !reflect.DeepEqual(got.Tracks, []api.Report{r}) {
		t.Errorf("%+v became %+v: %v", r, got.Tracks, err)
	}
}

func TestBasesAreKeptInBoundedMemoryAndNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var bases Bases
		held := func() (parts, bytes int) {
			bases.mu.Lock()
			defer bases.mu.Unlock()
			return len(bases.byID), bases.bytes
		}
		scan := anyScan(rand.New(rand.NewPCG(3, 4)), 1000)
		scan.Tracks = slices.Repeat(scan.Tracks[:1], MostPartReports)
		const parts = 40
		for k := range parts {
			scan.Site = fmt.Sprint(k)
			data, _ := EncodePart(scan, nil)
			if _, err := bases.Decode(data, new(api.Scan)); err != nil {
				t.Fatal(err)
			}
		}
		if kept, bytes := held(); kept == parts || bytes > BasesBytes || bytes < BasesBytes/2 {
			t.Errorf("%d parts are kept, in %d bytes", kept, bytes)
		}
		time.Sleep(BasesKeptFor + time.Second)
		if kept, bytes := held(); kept > 0 || bytes > 0 {
			t.Errorf("%d parts are still kept, in %d bytes", kept, bytes)
		}
	})
}

func TestWhatCannotBeRestoredExactlyIsNoPart(t *testing.T) {
	exact := anyReport(rand.New(rand.NewPCG(5, 6)))
	if data, _ := EncodePart(&api.Scan{TimeMs: 1000, Tracks: []api.Report{exact}}, nil); data != nil {
		t.Error("an exact report was rounded unasked")
	}
	for name, spoil := range map[string]func(*api.Report){
		"no number":    func(r *api.Report) { r.Lat = math.NaN() },
		"not positive": func(r *api.Report) { r.Cov = [10]float64{} },
		"no heading":   func(r *api.Report) { r.HeadingDeg = api.Some(-0.1) },
		"unseen yet":   func(r *api.Report) { r.SeenMs = 1001 },
		"too sure":     func(r *api.Report) { r.Existence = 1.0001 },
	} {
		r := exact
		spoil(&r)
		if _, ok := RoundReport(&r, 1000); ok {
			t.Errorf("%s: rounding made an invalid report valid", name)
		}
	}
}

func FuzzDecodePart(f *testing.F) {
	random := rand.New(rand.NewPCG(7, 8))
	first, base := EncodePart(anyScan(random, 1000), nil)
	second, _ := EncodePart(anyScan(random, 2000), []*Part{base})
	f.Add(first)
	f.Add(second)
	f.Fuzz(func(t *testing.T, data []byte) {
		var scan api.Scan
		if _, err := DecodePart(data, &scan, func(PartID) *Part { return base }); err == nil && len(scan.Tracks) > len(data) {
			t.Errorf("%d bytes hold %d reports", len(data), len(scan.Tracks))
		}
	})
}
