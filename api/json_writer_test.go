package api_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"coastpic/api"
)

func TestNumbersAreWrittenAsInTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for power := -20; power < 70; power++ {
		for _, x := range []float64{math.Ldexp(1, power), math.Pow10(power / 3)} {
			checkWritten(t, x, math.Nextafter(x, 0), math.Nextafter(x, 2*x))
		}
		for range 3000 {
			x := math.Ldexp(1+random.Float64(), power)
			short, _ := strconv.ParseFloat(strconv.FormatFloat(x, 'e', random.IntN(16), 64), 64)
			fewBits := math.Float64frombits(math.Float64bits(x) &^ (1<<random.IntN(52) - 1)) // these give ties
			checkWritten(t, x, -x, short, fewBits)
		}
	}
}

func FuzzNumbersAreWrittenAsInTheStandardLibrary(f *testing.F) {
	f.Add(0.97)
	f.Fuzz(func(t *testing.T, x float64) { checkWritten(t, x) })
}

func checkWritten(t *testing.T, numbers ...float64) {
	for _, x := range numbers {
		report := api.Report{Existence: x}
		want := `"existence":` + strconv.FormatFloat(x, 'f', -1, 64) + "}"
		if got := report.AppendJSON(nil); math.Abs(x) >= 1e-6 && math.Abs(x) < 1e21 && !bytes.HasSuffix(got, []byte(want)) {
			t.Fatalf("%s does not end in %s", got, want)
		}
	}
}

func TestTheBinaryFormGivesTheSameJSON(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		picture := drawPicture(t)
		for range rapid.SampledFrom([]int{0, 0, 0, 8}).Draw(t, "doublings") {
			picture.Tracks = append(picture.Tracks, picture.Tracks...)
		}
		text, err := api.AppendPictureJSON(nil, picture.Seal())
		if want := picture.AppendJSON(nil); err != nil || !bytes.Equal(text, want) {
			t.Fatalf("it has %d bytes, and the picture %d: %v", len(text), len(want), err)
		}
	})
}

func TestSourcesTimesAreWrittenInFull(t *testing.T) {
	for _, timeMs := range []int64{-1, 0, 1e12 - 1, 1e12, 1798761600420, 1798761600001, 1e13 - 1, 1e13} {
		track := api.Track{Sources: []api.Source{{TimeMs: timeMs}}}
		if got, want := track.AppendJSON(nil), `"time_ms":`+strconv.FormatInt(timeMs, 10)+","; !bytes.Contains(got, []byte(want)) {
			t.Errorf("%s lacks %s", got, want)
		}
	}
}
