package tracking_test

import (
	"bytes"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/gaussian"
)

// ocean is ships that one feed reports every three minutes, or every 30 s if they are under way. Its one radar is far away.
type ocean struct {
	*waters
	heard, seen []*boat
}

const oceanShips = 90

func newOcean(t *testing.T, restless bool) *ocean {
	o := &ocean{waters: newWaters(t, 7)}
	o.restless = restless
	for k := range oceanShips {
		o.heard = append(o.heard, o.launch(900*float64(k%10), 100_000+900*float64(k/10), 0, 0).sending(mmsi1+uint32(k), 120))
	}
	o.heard[oceanShips-1].U = 6
	o.site(coast.AIS, 0, 0, func() []api.Report {
		reports := []api.Report{}
		for k, b := range o.heard {
			if turn := o.nowS - 1 - 2*int64(k); b.mmsi != 0 && (turn%180 == 0 || b.U > 0 && turn%30 == 0) {
				r := o.fix(b)
				r.Ve, r.Vn = b.U+(r.Ve-b.U)/4, r.Vn/4 // or some would seem to weave, and could not sleep
				reports = append(reports, r)
			}
		}
		return reports
	})
	radar := newSensor()
	o.site(coast.Radar, 0, 0, func() []api.Report { return o.look(radar, o.seen) })
	return o
}

func (o *ocean) has(holds func(t *api.Track) bool) func() bool {
	return func() bool { return slices.ContainsFunc(o.tracks, func(t api.Track) bool { return holds(&t) }) }
}

func TestAnOceanSleepsAndIsDrawnAsIfItWereAwake(t *testing.T) {
	t.Parallel()
	asleep, awake := newOcean(t, false), newOcean(t, true)
	const seconds = 560
	share := 0.0
	for range seconds {
		asleep.sail(1)
		awake.sail(1)
		share += asleep.step.AwakeShare() / seconds
		wantAlike(t, asleep.tracks, awake.tracks)
		wantAlike(t, asleep.finals[asleep.nowS-1-finalLagS], awake.finals[awake.nowS-1-finalLagS])
	}
	if share > 0.1 || len(asleep.tracks) != oceanShips {
		t.Errorf("of %d ships, %.2f are awake, with their neighbours", len(asleep.tracks), share)
	}
}

func wantAlike(t *testing.T, tracks, awake []api.Track) {
	t.Helper()
	if len(tracks) != len(awake) {
		t.Fatalf("there are %d tracks, and %d with no sleep", len(tracks), len(awake))
	}
	for k, want := range awake {
		got := tracks[k]
		alike := math.Abs(got.Lat-want.Lat)+math.Abs(got.Lon-want.Lon) < 1e-7 && want.BoundM <= got.BoundM && got.BoundM < 1.3*want.BoundM
		own, theirs := (*gaussian.Matrix)(&got.Cov), (*gaussian.Matrix)(&want.Cov)
		area := math.Sqrt(own.PositionDet() / theirs.PositionDet())
		alike = alike && 0.999 < area && area < 1.01 && own[gaussian.UU] > 0.999*theirs[gaussian.UU]
		got.State, got.BoundM = want.State, want.BoundM
		if !alike || !reflect.DeepEqual(got, want) {
			t.Fatalf("a track is\n%+v\nand with no sleep\n%+v", tracks[k], want)
		}
	}
}

// Each event befalls a ship that sleeps, and is about to report. It returns a test of whether the picture shows it.
var eventsOnAnOcean = map[string]func(o *ocean, b *boat) func() bool{
	"a call for help": func(o *ocean, b *boat) func() bool {
		b.status = api.Some[uint8](14)
		return o.has(func(t *api.Track) bool { return t.Flags&api.Distress != 0 })
	},
	"it falls silent": func(o *ocean, b *boat) func() bool {
		b.mmsi = 0
		return func() bool { return len(o.tracks) < oceanShips }
	},
	"its broadcast leaps": func(o *ocean, b *boat) func() bool {
		b.N -= 3000
		return o.has(func(t *api.Track) bool { return t.Flags&api.Disputed != 0 })
	},
	"it gets another label": func(o *ocean, b *boat) func() bool {
		id := o.tracksOf(b)[0].ID
		b.label = "new"
		return o.has(func(t *api.Track) bool { return t.ID == id && len(t.Sources) == 1 && t.Sources[0].Label == "new" })
	},
	"another takes its MMSI": func(o *ocean, _ *boat) func() bool {
		b := o.boats[40]
		o.heard[1] = o.launch(0, 300_000, 0, 0).sending(b.mmsi, 20)
		return func() bool { return o.tracksOf(b)[0].Flags&api.MMSIConflict != 0 }
	},
	"a radar sees it from beyond its range": func(o *ocean, _ *boat) func() bool {
		o.seen = o.boats[40:41]
		return o.has(func(t *api.Track) bool { return t.MMSI != 0 && len(t.Sources) == 2 })
	},
	"its feed is ignored": func(o *ocean, _ *boat) func() bool {
		o.sites[0].Ignored = true
		return func() bool { return len(o.tracks) == 0 }
	},
	"its feed is given a floor": func(o *ocean, _ *boat) func() bool {
		o.sites[0].MinSigmaM = 200
		isSharp := o.has(func(t *api.Track) bool { return t.Cov[gaussian.EE] < 200*200 })
		return func() bool { return !isSharp() }
	},
}

func TestSleepDelaysNoEventOnAnOcean(t *testing.T) {
	t.Parallel()
	const longestS = 400
	for _, name := range slices.Sorted(maps.Keys(eventsOnAnOcean)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			secondsTo := func(restless bool) (seconds int) {
				o := newOcean(t, restless)
				o.sail(360) // so that the first ship is about to report
				for shows := eventsOnAnOcean[name](o, o.boats[0]); seconds < longestS && !shows(); seconds++ {
					o.sail(1)
				}
				return seconds
			}
			if asleep, awake := secondsTo(false), secondsTo(true); awake == 0 || awake == longestS || asleep != awake {
				t.Errorf("it shows after %d s with sleep, and after %d s without", asleep, awake)
			}
		})
	}
}

func TestAnOceanGoesOnAlikeFromItsBytes(t *testing.T) {
	t.Parallel()
	o := newOcean(t, false)
	o.sail(160)
	for second := range 40 {
		live, read := o.live, new(tracking.Memory)
		saved := must(live.MarshalBinary())
		if err := read.UnmarshalBinary(saved); err != nil {
			t.Fatal(err)
		}
		if o.sail(1); !bytes.Equal(must(live.MarshalBinary()), saved) {
			t.Fatalf("second %d has changed the memory before it", second)
		}
		again := tracking.Advance(read, o.final, o.second(o.nowS-1))
		if !reflect.DeepEqual(again.Tracks(), o.tracks) || !bytes.Equal(must(again.Memory().MarshalBinary()), must(o.live.MarshalBinary())) {
			t.Fatalf("second %d differs after its memory has been read back", second)
		}
	}
}

func TestAnOceanSleepsFromItsFirstReportsAndThroughItsFeedsSilence(t *testing.T) {
	t.Parallel()
	o := newOcean(t, false)
	wantAsleep := func(when string) {
		share := 0.0
		for range 10 {
			o.sail(1)
			share += o.step.AwakeShare() / 10
		}
		if share > 0.15 {
			t.Errorf("%s, %.2f of the local tracks are awake", when, share)
		}
	}
	o.sail(60)
	wantAsleep("while a quarter of the ships are new")
	o.sail(300)
	o.run(140, nil)
	wantAsleep("as the feed returns")
}

func TestASleepersReportIsShownAsItsSectorDivides(t *testing.T) {
	t.Parallel()
	o := newOcean(t, false)
	o.sail(360)
	o.heard[0], o.heard[40] = o.heard[40], o.heard[0] // so that it reports early, in the depth of its sleep
	o.scans[0]()
	second := o.second(o.nowS)
	second.Halved, second.Reaches = true, func(*api.State) bool { return true }
	o.tracks = tracking.Advance(o.live, o.final, second).Tracks()
	if got := o.tracksOf(o.heard[0])[0].Sources[0].TimeMs; got != second.TimeMs {
		t.Errorf("its track rests on a report of %d ms before", second.TimeMs-got)
	}
}
