package api_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/known"
)

// A site's allowance at a gateway is counted in bytes, so no bytes may be far dearer to read than others.
// Each case is held against a body of the same size, by the quickest of many short runs, so a busy machine changes little.
func TestNoNumberIsFarDearerToReadThanOthers(t *testing.T) {
	known.Bug(t, "E-10")
	took := func(layout, number string, read func(api.Skim)) time.Duration {
		body, least := []byte(strings.Replace(layout, "…", strings.Repeat(number+",", 1000)+"0", 1)), time.Duration(math.MaxInt64)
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
		"a covariance":           {`{"site":"a","time_ms":1,"tracks":[{"cov":[…]}]}`, func(s api.Skim) { _ = s.Decode(new(api.Scan), 256) }},
	} {
		if usual, tiny := took(c.layout, "5e-024", c.read), took(c.layout, "5e-324", c.read); tiny > 20*usual+time.Millisecond {
			t.Errorf("%s: 7 kB of 5e-324 take %v, and as much of 5e-024 takes %v", what, tiny, usual)
		}
	}
}
