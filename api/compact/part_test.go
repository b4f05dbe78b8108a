package compact

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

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
	r.Label, r.Existence = fmt.Sprint("\xff", random.IntN(40)), random.Float64()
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

func TestAChainOfPartsIsRestoredExactlyInBoundedMemory(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var bases Bases
	var base *Part
	for second := range int64(500) {
		scan := anyScan(random, 1000*(second+1))
		data, part := EncodePart(scan, base)
		if _, err := new(Bases).Decode(data); base != nil && !errors.Is(err, ErrNoBase) {
			t.Fatalf("without its base it gives %v", err)
		}
		if _, err := bases.Decode(data[:random.IntN(len(data))]); err == nil {
			t.Fatal("a part that was cut short is read")
		}
		if got, err := bases.Decode(data); err != nil || !reflect.DeepEqual(got, scan) || len(bases.kept) > 5 {
			t.Fatalf("%+v became %+v, with %d parts kept: %v", scan, got, len(bases.kept), err)
		}
		base = part
	}
	for range 2000 {
		data, _ := EncodePart(anyScan(random, 1000), nil)
		if _, err := bases.Decode(data); err != nil || bases.bytes > 2<<20 {
			t.Fatal(bases.bytes, err)
		}
	}
}

func TestWhatCannotBeRestoredExactlyIsNoPart(t *testing.T) {
	exact := anyReport(rand.New(rand.NewPCG(5, 6)))
	if data, _ := EncodePart(&api.Scan{TimeMs: 1000, Tracks: []api.Report{exact}}, nil); data != nil {
		t.Error("an exact report was rounded unasked")
	}
	for name, spoil := range map[string]func(*api.Report){
		"no number":    func(r *api.Report) { r.Lat = math.NaN() },
		"not positive": func(r *api.Report) { r.Cov = [10]float64{} },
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
	second, _ := EncodePart(anyScan(random, 2000), base)
	f.Add(first)
	f.Add(second)
	f.Fuzz(func(t *testing.T, data []byte) {
		if scan, _, err := DecodePart(data, func(PartID) *Part { return base }); err == nil && len(scan.Tracks) > len(data) {
			t.Errorf("%d bytes hold %d reports", len(data), len(scan.Tracks))
		}
	})
}
