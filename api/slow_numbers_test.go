package api_test

import (
	"math"
	"math/big"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"coastpic/api"
)

// A site's allowance at a gateway is counted in bytes, so no bytes may be far dearer to read than others.
// Each case is held against a body of the same size, by the quickest of many short runs, so a busy machine changes little.
func TestNoNumberIsFarDearerToReadThanOthers(t *testing.T) {
	took := func(layout, number string, read func(api.Skim)) time.Duration {
		numbers := strings.Repeat(number+",", 1000) + "0"
		if strings.Contains(layout, "{…}") {
			numbers = strings.Repeat(`"ve":`+number+",", 1000) + `"vn":0`
		}
		body, least := []byte(strings.Replace(layout, "…", numbers, 1)), time.Duration(math.MaxInt64)
		for range 30 {
			began := time.Now()
			read(api.Skim{Data: body})
			least = min(least, time.Since(began))
		}
		return least
	}
	for what, c := range map[string]struct {
		layout string
		read   func(api.Skim)
	}{
		"skimming for the time":  {`{"site":"a","time_ms":[…],"tracks":[]}`, func(s api.Skim) { s.TimeMs() }},
		"a field that is unused": {`{"site":"a","time_ms":1,"tracks":[],"x":[…]}`, func(s api.Skim) { _ = s.Decode(new(api.Scan), 256) }},
		"fields that are used":   {`{"site":"a","time_ms":1,"tracks":[{…}]}`, func(s api.Skim) { _ = s.Decode(new(api.Scan), 256) }},
		"a covariance":           {`{"site":"a","time_ms":1,"tracks":[{"cov":[…]}]}`, func(s api.Skim) { _ = s.Decode(new(api.Scan), 256) }},
	} {
		if usual, tiny := took(c.layout, "5e-024", c.read), took(c.layout, "5e-324", c.read); tiny > 20*usual+time.Millisecond {
			t.Errorf("%s: 7 kB of 5e-324 take %v, and as much of 5e-024 takes %v", what, tiny, usual)
		}
	}
}

func TestNumbersFarFromOneAreReadAsInTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	texts := []string{"0e999999999999999999999", "-0.0e-400", "1e-99999999999999999999", "2.4703282292062327e-324", "2.4703282292062328e-324", "1.7976931348623158e308"}
	for range 5000 {
		x := math.Float64frombits(random.Uint64N(math.Float64bits(math.MaxFloat64)) >> (random.IntN(3) * random.IntN(32)))
		halfway := new(big.Float).SetPrec(60).SetFloat64(x)
		halfway.Add(halfway, big.NewFloat(math.Nextafter(x, math.Inf(1)))).SetMantExp(halfway, -1)
		texts = append(texts, strconv.FormatFloat(-x, 'e', random.IntN(25), 64), strconv.FormatFloat(x, 'f', -1, 64),
			halfway.Text('e', 900), strings.Replace(halfway.Text('e', 900), "0e", "1E", 1), halfway.Text('e', 17+random.IntN(30)))
	}
	for _, text := range texts {
		var scan api.Scan
		want, err := strconv.ParseFloat(text, 64)
		if err != nil {
			continue // it was rounded up to infinity
		}
		if err := scan.UnmarshalJSON([]byte(`{"site":"a","time_ms":1,"tracks":[{"label":"1","lat":0,"lon":0,"vn":0,"existence":1,"cov":[1,0,0,0,1,0,0,1,0,1],"ve":` + text + `}]}`)); err != nil || math.Float64bits(scan.Tracks[0].Ve) != math.Float64bits(want) {
			t.Fatalf("%s is read as %v, want %v: %v", text, scan.Tracks, want, err)
		}
	}
}
