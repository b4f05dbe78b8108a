package columns

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func roundTrip[T any](t rapid.TB, rows []T, code func(*Coder, []T)) (read []T, size int) {
	t.Helper()
	b, read := Append(nil, func(c *Coder) { code(c, rows) }), make([]T, len(rows))
	if rest, err := Read(b, func(c *Coder) { code(c, read) }); err != nil || len(rest) > 0 {
		t.Fatalf("%v left %d bytes, and %v", rows, len(rest), err)
	}
	return read, len(b)
}

func codeNumbers(c *Coder, rows []float64) { Numbers(c, rows, &rows[0]) }

func sameBits(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

func TestIntegersOfEveryWidthComeBack(t *testing.T) {
	for width := range 65 {
		mask, values := uint64(1)<<width-1, make([]int64, 19)
		for i := range values {
			values[i] = int64(uint64(i)*0x9e3779b97f4a7c15&mask) + math.MinInt64
		}
		values[18] = int64(mask) + math.MinInt64
		if read, _ := roundTrip(t, values, func(c *Coder, rows []int64) { Integers(c, rows, &rows[0]) }); !slices.Equal(read, values) {
			t.Errorf("of %d bits, %v came back as %v", width, values, read)
		}
	}
}

func FuzzAnyNumbersComeBack(f *testing.F) {
	f.Add(412.7, 1e-22, 34359738367.0)
	f.Add(math.NaN(), math.Copysign(0, -1), math.Inf(1))
	f.Add(math.Pi, 5e-324, -math.MaxFloat64)
	f.Fuzz(func(t *testing.T, x, y, z float64) {
		values := []float64{x, y, z}
		if read, _ := roundTrip(t, values, codeNumbers); !slices.EqualFunc(read, values, sameBits) {
			t.Fatalf("%v came back as %v", values, read)
		}
	})
}

func TestAColumnTakesOnlyTheBitsThatItsSiteSends(t *testing.T) {
	for name, c := range map[string]struct {
		of       func(i int) float64
		mostBits float64
	}{
		"latitudes of 7 places":  {func(i int) float64 { return float64(501000000+i*7919%4000000) / 1e7 }, 22},
		"variances of 4 digits":  {func(i int) float64 { return float64(1000+i*7919%9000) / math.Pow10(i%8) }, 18},
		"one value":              {func(int) float64 { return 0.99 }, 0},
		"numbers never rounded":  {func(i int) float64 { return math.Sqrt(float64(i) + math.Pi) }, 64},
		"one in 100 not rounded": {func(i int) float64 { return float64(i) + math.Pi*float64(1-min(i%100, 1)) }, 16},
	} {
		values := make([]float64, 1000)
		for i := range values {
			values[i] = c.of(i)
		}
		read, size := roundTrip(t, values, codeNumbers)
		if bits := float64(8*size) / 1000; !slices.EqualFunc(read, values, sameBits) || bits > c.mostBits+0.1 {
			t.Errorf("%s take %v bits each, or have changed", name, bits)
		}
	}
}
