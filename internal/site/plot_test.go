package site

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"coastpic/api"
	"coastpic/internal/formats/asterix"
	"coastpic/internal/formats/fix"
	"coastpic/internal/tracking/gaussian"
)

// chart plays fixes into a plot, each in the second before its key, and draws what is reported:
// a character for each second, which is a letter for each new label.
func chart(format Format, seconds int, fixes map[int]fix.Fix) string {
	p, letters := newPlot(format), map[string]rune{}
	var drawn strings.Builder
	for second := range seconds {
		nowMs := startMs + int64(second)*1000
		if f, heard := fixes[second]; heard {
			f.Label, f.TimeMs, f.HoldMs = "7", startMs+f.TimeMs, 12_000
			if p.hear(f, nowMs) != nil {
				drawn.WriteByte('!')
			}
		}
		letter := '.'
		for _, report := range p.reports(nowMs) {
			if letters[report.Label] == 0 {
				letters[report.Label] = 'a' + rune(len(letters))
			}
			letter = letters[report.Label]
		}
		drawn.WriteRune(letter)
	}
	return drawn.String()
}

func TestWhenATargetIsReported(t *testing.T) {
	tracker, named := ASTERIX(asterix.Typical), api.Report{Particulars: &api.Particulars{Name: "HERON"}}
	for why, c := range map[string]struct {
		format Format
		fixes  map[int]fix.Fix
		want   string
	}{
		"a broadcast is repeated until it is overdue": {AIS(false), map[int]fix.Fix{0: {}}, "a....a....a......."},
		"never in two seconds running":                {AIS(false), map[int]fix.Fix{0: {}, 1: {TimeMs: 1000}}, "a.a....a"},
		"a second receiver adds nothing":              {AIS(false), map[int]fix.Fix{0: {}, 2: {}, 3: {TimeMs: -1000}}, "a....a"},
		"a name is news":                              {AIS(false), map[int]fix.Fix{0: {}, 3: {Report: named}}, "a..a..."},
		"an MMSI is the same after a silence":         {AIS(false), map[int]fix.Fix{0: {}, 15: {TimeMs: 15_000}}, "a....a....a....a"},
		"a track number is not":                       {tracker, map[int]fix.Fix{0: {}, 15: {TimeMs: 15_000}}, "aaaaaaaaaaaaa..b"},
		"nor after it begins again":                   {tracker, map[int]fix.Fix{0: {}, 2: {TimeMs: 2000, Begins: true}, 3: {TimeMs: 2000, Begins: true}}, "aabbb"},
		"an old fix does not revive an ended track":   {tracker, map[int]fix.Fix{0: {}, 2: {TimeMs: 2000, Ends: true}, 3: {TimeMs: 1000}, 5: {TimeMs: 5000}}, "aa...bb"},
		"a wrong clock is refused":                    {tracker, map[int]fix.Fix{0: {TimeMs: 6000}, 1: {TimeMs: -12_000}}, "!.!.."},
	} {
		if got := chart(c.format, len(strings.ReplaceAll(c.want, "!", "")), c.fixes); got != c.want {
			t.Errorf("%s: got %s, want %s", why, got, c.want)
		}
	}
}

func TestAReportSaysWhenItsTargetWasLastMeasured(t *testing.T) {
	p := newPlot(ASTERIX(asterix.Typical))
	for second, c := range []struct {
		fix    fix.Fix
		wantMs int64
	}{{fix.Fix{}, 0}, {fix.Fix{Coasting: true}, 0}, {fix.Fix{Coasting: true}, 0}, {fix.Fix{UnseenMs: 250}, 2750}, {fix.Fix{}, 4000}} {
		c.fix.Label, c.fix.TimeMs, c.fix.HoldMs = "7", startMs+int64(second)*1000, 12_000
		if err := p.hear(c.fix, c.fix.TimeMs); err != nil {
			t.Fatal(err)
		}
		if gotMs := p.reports(c.fix.TimeMs + 500)[0].SeenMs - startMs; gotMs != c.wantMs {
			t.Errorf("in second %d it was seen at %d ms, want %d", second, gotMs, c.wantMs)
		}
	}
}

func TestShorteningNeverAddsCertainty(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var cov gaussian.Matrix
		cov.AddRound(1e-3, 1e-6)
		for i := range 3 {
			v := rapid.SliceOfN(rapid.Float64Range(-300, 300), 4, 4).Draw(t, fmt.Sprint(i))
			cov.AddOuter(1, &gaussian.Vector{E: v[0], N: v[1], U: v[2], V: v[3]})
		}
		state := api.State{Cov: cov}
		shorten(&state)
		spare := gaussian.Matrix(state.Cov)
		if spare.AddScaled(-1, &cov); !spare.PositiveDefinite() {
			t.Fatalf("%v becomes %v", cov, state.Cov)
		}
	})
}

func TestWhatPiledUpDuringAPauseIsNotTimedByItsArrival(t *testing.T) {
	var watch stallWatch
	began := time.Now()
	for _, step := range []struct {
		afterMs int
		prompt  bool
	}{{0, true}, {1000, true}, {61_000, false}, {61_900, false}, {62_100, true}} {
		if watch.wake(began.Add(time.Duration(step.afterMs)*time.Millisecond)) != step.prompt {
			t.Errorf("after %d ms, prompt is not %v", step.afterMs, step.prompt)
		}
	}
}

func FuzzNothingStopsAFeedOfLines(f *testing.F) {
	f.Add("a\r\n\r\nb\rc", 1)
	f.Add("\r\n", 100_000)
	f.Add("noise", 100_000)
	f.Fuzz(func(t *testing.T, piece string, times int) {
		text := strings.Repeat(piece, max(0, min(times, 300_000/(len(piece)+1))))
		var read strings.Builder
		a := &agent{Config: Config{Format: AIS(false)}}
		err := a.cut(strings.NewReader(text), func(line []byte) { read.Write(line) })
		if want := strings.NewReplacer("\r", "", "\n", "").Replace(text); err != nil || read.String() != want {
			t.Errorf("%d of %d bytes are read: %v", read.Len(), len(want), err)
		}
	})
}
