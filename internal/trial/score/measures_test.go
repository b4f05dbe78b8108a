package score

import (
	"math"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/trial/truth"
)

// few is how many of the toy's vessels are singled out: too few to spoil an average.
const few = 2

// fewAre puts the first vessels in some strata.
func (y toy) fewAre(change func(*truth.Vessel)) toy {
	before := y.onVessel
	y.onVessel = func(second int, v *truth.Vessel) {
		if before != nil {
			before(second, v)
		}
		if v.ID < few {
			change(v)
		}
	}
	return y
}

func in(strata truth.Strata) func(*truth.Vessel) { return func(v *truth.Vessel) { v.Strata |= strata } }

// fewShown changes the tracks of the first vessels.
func (y toy) fewShown(change func(second int, track *api.Track)) toy {
	y.onPicture = func(second int, p *api.Picture) {
		for i := range few {
			change(second, &p.Tracks[i])
		}
	}
	return y
}

// offBy moves a track north, and gives it flags.
func offBy(northM float64, flags api.Flags) func(int, *api.Track) {
	return func(_ int, track *api.Track) { track.State, track.Flags = moved(track.State, 0, northM), flags }
}

func offNowAndThen(second int, track *api.Track) {
	if second%10 == 0 {
		track.State = moved(track.State, 0, 60)
	}
}

func dropFirst(y toy) toy {
	y.onPicture = func(second int, p *api.Picture) {
		if second%10 == 0 {
			p.Tracks = p.Tracks[1:]
		}
	}
	return y
}

func doubleFirst(y toy) toy {
	y.onPicture = func(_ int, p *api.Picture) {
		p.Tracks = append(p.Tracks, p.Tracks[0])
		p.Tracks[0].ID = "twin"
	}
	return y
}

func renameFrom(firstSecond int) toy {
	return toy{}.fewShown(func(second int, track *api.Track) {
		if second >= firstSecond {
			track.ID += "'"
		}
	})
}

func inflate(factor float64) func(int, *api.Track) {
	return func(_ int, track *api.Track) {
		track.Sources[0].Inflation = factor
		scaleCov(track, factor)
	}
}

// ghosts makes "b" invent the first vessels, and "a" see clutter there.
func ghosts(flags api.Flags) toy {
	y := toy{seconds: 70, faults: []truth.Fault{{Kind: truth.Ghost, FromMs: toyStartMs}}}.fewShown(offBy(0, flags))
	y.onScan = func(_ int, arrival *api.Arrival, _ *api.Acknowledgement, origins []truth.Origin) {
		for v := range few {
			if origins[v].Vessel = truth.Clutter; arrival.Scan.Site == "b" {
				origins[v].Attack = truth.Ghost
			}
		}
	}
	return y
}

func TestEachKindOfRunHasItsOwnLimits(t *testing.T) {
	hulls := toy{onVessel: func(_ int, v *truth.Vessel) { v.Hull.LengthM = 20 }}
	attacked := toy{faults: []truth.Fault{{Kind: truth.Drag, FromMs: toyStartMs}}}
	spoofed := hulls.fewAre(func(v *truth.Vessel) { v.Strata, v.SpoofedM = truth.Spoofing, 200 })
	dragged := attacked.fewAre(func(v *truth.Vessel) { v.DraggedM = 200 })
	pulled, quiet := attacked.fewAre(in(truth.Pulled)), toy{onVessel: func(_ int, v *truth.Vessel) {
		if v.ID == toyVessels-1 {
			v.Strata = truth.Odd
		}
	}}
	for name, test := range map[string]struct {
		toy     toy
		misses  []string
		example Defect
	}{
		"one gross error": {
			once(func(track *api.Track) { track.State = moved(track.State, 0, 550) }),
			[]string{"gross", "err", "errDS"},
			Gross,
		},
		"far off, and says so": {once(func(track *api.Track) {
			track.State = moved(track.State, 0, 550)
			scaleCov(track, 1000)
		}), []string{"err", "errDS"}, Inaccurate},
		"a few vast ellipses, which a median would pass": {
			toy{}.fewShown(func(_ int, track *api.Track) { scaleCov(track, 1e6) }), []string{"area"}, Wide,
		},
		"a dark vessel missed":      {dropFirst(toy{}.fewAre(in(truth.Dark))), []string{"missD"}, Missed},
		"a buoy left out":           {dropFirst(toy{}.fewAre(in(truth.Dark | truth.Fixed))), nil, ""},
		"a wrong MMSI":              {toy{}.fewShown(func(_ int, track *api.Track) { track.MMSI = 7 }), []string{"mmsi"}, WrongMMSI},
		"an MMSI no longer sent":    {toy{onVessel: func(second int, v *truth.Vessel) { v.MMSI = uint32(7 * oneIf(second < 3)) }}.fewShown(func(_ int, track *api.Track) { track.MMSI = 7 }), nil, ""},
		"honest vessels disputed":   {toy{}.fewShown(offBy(0, api.Disputed)), []string{"disp"}, NeedlessFlag},
		"young tracks renamed":      {renameFrom(15), []string{"ids"}, Renamed},
		"old tracks renamed":        {renameFrom(16), []string{"ids", "ids15"}, RenamedLate},
		"hulls, rightly shown":      {hulls.fewAre(in(truth.Long | truth.Alongside | truth.Shadowing)), nil, ""},
		"a long ship doubled":       {doubleFirst(hulls.fewAre(in(truth.Long))), []string{"dblL"}, Doubled},
		"long ships outside":        {hulls.fewAre(in(truth.Long)).fewShown(offNowAndThen), []string{"inL"}, Overconfident},
		"long ships flagged":        {hulls.fewAre(in(truth.Long)).fewShown(offBy(0, api.MMSIConflict)), []string{"flagL"}, NeedlessFlag},
		"tugs outside":              {hulls.fewAre(in(truth.Alongside)).fewShown(offNowAndThen), []string{"inTug"}, Overconfident},
		"shadowing craft outside":   {hulls.fewAre(in(truth.Shadowing)).fewShown(offNowAndThen), []string{"inShad"}, Overconfident},
		"a spoof flagged":           {spoofed.fewShown(offBy(0, api.Disputed)), nil, ""},
		"a spoof unnoticed":         {spoofed, []string{"flagSp"}, ""},
		"a spoof flagged, followed": {spoofed.fewShown(offBy(200, api.Disputed)), []string{"anees", "anees4", "inSp"}, Overconfident},
		"a drag flagged":            {dragged.fewShown(offBy(200, api.Disputed)), []string{"anees", "anees4", "in", "reach"}, Overconfident},
		"a drag followed":           {dragged.fewShown(offBy(200, api.Dark)), []string{"anees", "anees4", "in", "reach", "drag"}, Misleading},
		"a pull refused":            {pulled, nil, ""},
		"a pull followed":           {pulled.fewShown(offBy(50, 0)), []string{"in", "reach", "pull"}, Misleading},
		"ghosts flagged":            {ghosts(api.Disputed), nil, False},
		"ghosts unflagged":          {ghosts(api.Dark), []string{"ghost"}, GhostShown},
		"bystanders inflated twice": {quiet.fewShown(inflate(2)), nil, Inflated},
		"bystanders inflated more":  {quiet.fewShown(inflate(2.1)), []string{"infl"}, Inflated},
		"a quiet coast's ship lost": {dropFirst(quiet), []string{"missB"}, Missed},
		"everything flagged": {
			toy{faults: attacked.faults, onPicture: everyTrack(offBy(0, api.Disputed)).onPicture}, []string{"flag"}, NeedlessFlag,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test.toy.mustMiss(t, test.misses, test.example)
		})
	}
}

func TestEveryLimitIsOfAMeasure(t *testing.T) {
	checks := toy{}.score().Sheet().Checks
	for _, set := range []limits{contractLimits, honestLimits, hullLimits, wrongSiteLimits, attackLimits, quietLimits} {
		for short := range set {
			if !slices.ContainsFunc(checks, func(c Check) bool { return c.Short == short }) {
				t.Errorf("nothing measures %q", short)
			}
		}
	}
}

func TestTheOracleKnowsHullsAndForgeries(t *testing.T) {
	for name, note := range map[string]func(*truth.Origin){
		"an antenna": func(o *truth.Origin) { o.OffsetM = [2]float64{0, 80} },
		"a pull":     func(o *truth.Origin) { o.Attack = truth.Pull },
	} {
		y := toy{onScan: func(_ int, arrival *api.Arrival, _ *api.Acknowledgement, origins []truth.Origin) {
			if arrival.Scan.Site != "b" {
				return
			}
			for v := range origins {
				state := &arrival.Scan.Tracks[v].State
				*state = moved(*state, 0, 80)
				state.Cov[0] *= 0.99 // so that the oracle prefers it
				note(&origins[v])
			}
		}}
		near(t, name+": the oracle's RMSE", y.score().Revisions[1].Strata[All].InformedOracle().Reference.RMSEM(), toySigmaM*math.Sqrt2, 0.6)
	}
}

func TestExistenceIsHeldToTheShareThatIsReal(t *testing.T) {
	for stated, gap := range map[float64]float64{0.9: 0, 0.6: 0.3} {
		y := everyTrack(func(_ int, track *api.Track) { track.Existence = stated })
		y.onScan = func(_ int, _ *api.Arrival, _ *api.Acknowledgement, origins []truth.Origin) {
			for v := range toyVessels / 10 {
				origins[v].Vessel = truth.Clutter
			}
		}
		near(t, "the gap", y.score().Revisions[1].Existence.WorstGap(), gap, 1e-9)
	}
}
