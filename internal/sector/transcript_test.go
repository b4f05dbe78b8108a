package sector_test

import (
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/tracking/geo"
)

// It saves rewriting answers by hand; that was not measured, and no journal entry is about it. Off, since any answer then passes. Turn it on
// after a change that is meant to alter them.
var update = flag.Bool("update", false, "rewrite the transcripts' answers, to be reviewed as a diff")

const (
	epochMs              = 1_800_000_000_000
	originLat, originLon = 50.0, -1.0
)

func smallCoast() *coast.Layout {
	c := coast.Coast{Bounds: coast.Bounds{West: -2, South: 49, East: 0, North: 51}}
	for _, id := range []string{"a", "b", "c", "d"} {
		c.Sites = append(c.Sites, coast.Site{ID: id, Kind: coast.Radar, Lat: originLat - 0.1, Lon: originLon, RangeM: 30_000})
	}
	c.Sites = append(c.Sites,
		coast.Site{ID: "ais", Kind: coast.AIS, Lat: originLat, Lon: originLon, RangeM: 50_000},
		coast.Site{ID: "modest", Kind: coast.Radar, Lat: originLat, Lon: originLon, RangeM: 30_000, MinSigmaM: 20})
	return coast.NewLayout(c)
}

// A transcript is commands, each followed by its answer on indented lines. Times are seconds.
//
//	scan CLOCK SITE TIME REPORT...   logs a scan, and answers with the verdicts
//	run FROM TO SITE:REPORT...       logs those sites' scans at each whole second, without delay
//	tick CLOCK                       moves the clock, which never leaves a gap
//	show TIME                        answers with every revision of that second so far
//
// A report is a label and then, after commas, any of e=, n= (metres from the origin at time 0),
// ve=, vn=, sigma=, r= and mmsi=.
func TestTranscripts(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			want, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			p := player{layout: smallCoast(), names: map[string]string{}}
			p.sector = sector.New(p.layout, 0)
			for line := range strings.Lines(string(want)) {
				if !strings.HasPrefix(line, " ") {
					p.out.WriteString(line)
					p.play(strings.Fields(line))
				}
			}
			if got := p.out.String(); *update {
				if err := os.WriteFile(path, []byte(got), 0o600); err != nil {
					t.Fatal(err)
				}
			} else if got != string(want) {
				t.Errorf("the answers differ (run with -update, and read the diff):\n%s", got)
			}
		})
	}
}

type player struct {
	layout *coast.Layout
	sector *sector.Sector
	cuts   []*sector.Cut
	names  map[string]string // ids, numbered in order of appearance
	out    strings.Builder
}

func number(text string) float64 {
	x, err := strconv.ParseFloat(text, 64)
	if err != nil {
		panic(err)
	}
	return x
}

func milliseconds(seconds float64) int64 { return epochMs + int64(math.Round(1000*seconds)) }

func (p *player) play(words []string) {
	if len(words) == 0 {
		return
	}
	switch words[0] {
	case "scan":
		fmt.Fprintln(&p.out, " ", strings.Join(p.scan(number(words[1]), words[2], number(words[3]), words[4:]), ", "))
	case "run":
		for second := number(words[1]); second <= number(words[2]); second++ {
			for _, word := range words[3:] {
				site, report, _ := strings.Cut(word, ":")
				p.scan(second, site, second, []string{report})
			}
		}
	case "tick":
		p.apply(number(words[1]), sector.Record{})
	case "show":
		for _, cut := range p.cuts {
			if cut.TimeMs == milliseconds(number(words[1])) {
				p.show(cut)
			}
		}
	}
}

func (p *player) apply(clock float64, record sector.Record) []api.Verdict {
	for p.sector.ClockMs() > 0 && sector.NextCutMs(p.sector.ClockMs()) < milliseconds(clock) {
		p.cuts = append(p.cuts, p.sector.Apply(sector.NextCutMs(p.sector.ClockMs()), sector.Record{}).Cuts...)
	}
	logged, err := sector.DecodeRecord(record.Append(nil))
	if err != nil {
		panic(err)
	}
	outcome := p.sector.Apply(milliseconds(clock), logged)
	p.cuts = append(p.cuts, outcome.Cuts...)
	return outcome.Verdicts
}

func (p *player) scan(clock float64, site string, second float64, reports []string) (answers []string) {
	scan := &api.Scan{Site: site, TimeMs: milliseconds(second)}
	for _, text := range reports {
		scan.Tracks = append(scan.Tracks, parseReport(text, second))
	}
	var ack api.Acknowledgement
	sound, err := sector.Screen(p.layout.Coast.Bounds, scan, &ack)
	if err != nil {
		return []string{err.Error()}
	}
	for _, refusal := range ack.Refused {
		answers = append(answers, fmt.Sprintf("%s %s (%s)", refusal.Label, refusal.Verdict, refusal.Reason))
	}
	for i, verdict := range p.apply(clock, sector.Record{Scan: sound}) {
		answers = append(answers, fmt.Sprint(sound.Tracks[i].Label, " ", verdict))
	}
	return answers
}

func parseReport(text string, second float64) api.Report {
	fields := strings.Split(text, ",")
	v := map[string]float64{"sigma": 10, "r": 0.98}
	for _, field := range fields[1:] {
		name, value, _ := strings.Cut(field, "=")
		v[name] = number(value)
	}
	scale, variance := geo.ScaleAt(originLat), v["sigma"]*math.Abs(v["sigma"])
	return api.Report{Label: fields[0], Existence: v["r"], MMSI: uint32(v["mmsi"]), State: api.State{
		Lat: originLat + (v["n"]+v["vn"]*second)/scale.NorthM, Lon: originLon + (v["e"]+v["ve"]*second)/scale.EastM,
		Ve: v["ve"], Vn: v["vn"], Cov: [10]float64{0: variance, 4: variance, 7: 0.25, 9: 0.25},
	}}
}

// show gives each existence without the cap on newcomers, which would hide it in scripts as short as these.
func (p *player) show(cut *sector.Cut) {
	picture, _ := cut.Tiles[0].Picture()
	fmt.Fprintf(&p.out, "  revision %d: %d tracks\n", picture.Revision, len(picture.Tracks))
	scale := geo.ScaleAt(originLat)
	for _, track := range picture.Tracks {
		fmt.Fprintf(&p.out, "    %s at %d,%d sigma %.1f existence %.2f %s", p.name(track.ID),
			int(math.Round((track.Lon-originLon)*scale.EastM)), int(math.Round((track.Lat-originLat)*scale.NorthM)),
			math.Sqrt(track.Cov[0]), max(track.Existence, cut.Belief(track.ID)), must(track.Flags.MarshalJSON()))
		for _, id := range track.Was {
			fmt.Fprintf(&p.out, " was %s", p.name(id))
		}
		for _, source := range track.Sources {
			fmt.Fprintf(&p.out, " %s:%s@%g*%.2f", source.Site, source.Label, float64(source.TimeMs-epochMs)/1000, source.Weight)
		}
		fmt.Fprintln(&p.out)
	}
}

func (p *player) name(id string) string {
	if p.names[id] == "" {
		p.names[id] = fmt.Sprint("#", len(p.names)+1)
	}
	return p.names[id]
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
