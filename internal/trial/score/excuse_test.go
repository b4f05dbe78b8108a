package score

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/trial/truth"
)

func TestAFaultIsExcusedOnlyTheFirstTime(t *testing.T) {
	spell := func(fromS int64) truth.Fault {
		return truth.Fault{Kind: truth.Understated, Size: 1, FromMs: toyStartMs + 1000*fromS, UntilMs: toyStartMs + 1000*(fromS+5)}
	}
	strata := &toy{seconds: 60, faults: []truth.Fault{spell(10), spell(35)}}.score().Revisions[0].Strata
	near(t, "excused", float64(strata[NewFault].Due), 20*toyVessels, 0)
	near(t, "scored", float64(strata[All].Due), 35*toyVessels, 0)
	near(t, "with nothing excused", float64(strata[Unexcused].Due), 55*toyVessels, 0)
}

func TestAnUndetectableLieIsExcusedOnlyIfThePictureOwnsUp(t *testing.T) {
	const unwitnessed = truth.Spoofing | truth.Unwitnessed
	for name, test := range map[string]struct {
		strata  truth.Strata
		flags   api.Flags
		unseen  bool // every report of the vessel is false
		excused bool
	}{
		"unwitnessed, and unconfirmed":        {strata: unwitnessed, flags: api.Unconfirmed, excused: true},
		"unwitnessed, and not flagged":        {strata: unwitnessed},
		"witnessed, and only unconfirmed":     {strata: truth.Spoofing, flags: api.Unconfirmed, unseen: true},
		"witnessed, unseen and disputed":      {strata: truth.Spoofing, flags: api.Disputed, unseen: true, excused: true},
		"witnessed and disputed, but in view": {strata: truth.Spoofing, flags: api.Disputed},
	} {
		y := toy{}.fewAre(in(test.strata)).fewShown(offBy(900, test.flags))
		y.onScan = func(_ int, _ *api.Arrival, _ *api.Acknowledgement, origins []truth.Origin) {
			for v := range few {
				origins[v].Spoofed = test.unseen
			}
		}
		strata := &y.score().Revisions[0].Strata
		if excused := strata[All].Tracks.Gross == 0; excused != test.excused || strata[Unexcused].Tracks.Gross != few*toySeconds {
			t.Errorf("%s: there are %d gross errors, and %d with nothing excused", name, strata[All].Tracks.Gross, strata[Unexcused].Tracks.Gross)
		}
	}
}

func TestAHungTrackerMakesNoVesselDue(t *testing.T) {
	y := toy{faults: []truth.Fault{{Kind: truth.Frozen, FromMs: toyStartMs - graceMs}}}
	y.onScan = func(_ int, arrival *api.Arrival, _ *api.Acknowledgement, origins []truth.Origin) {
		if arrival.Scan.Site != "b" {
			origins[0].Vessel = truth.Clutter
		}
	}
	near(t, "due", float64(y.score().Revisions[0].Strata[All].Due), toyDue-(toySeconds-5), 0)
}

// Each liar has a false track that owns up, from sites a and c, and another from site b.
func TestAnHonestTracksBadLuckDoesNotEndAnExcuse(t *testing.T) {
	for name, test := range map[string]struct {
		offM             float64
		spoofed, excused bool
	}{
		"its radar's track is just outside its ellipse": {offM: 60, excused: true},
		"its radar's track is grossly wrong":            {offM: 700},
		"a second false track is not flagged":           {offM: 60, spoofed: true},
	} {
		y := toy{}.fewAre(in(truth.Spoofing | truth.Unwitnessed))
		y.onScan = func(_ int, arrival *api.Arrival, _ *api.Acknowledgement, origins []truth.Origin) {
			for v := range few {
				origins[v].Spoofed = arrival.Scan.Site != "b" || test.spoofed
			}
		}
		y.onPicture = func(second int, p *api.Picture) {
			for v := range few {
				other := api.Track{ID: p.Tracks[v].ID + "b", State: moved(toyTruth(v), 0, test.offM), Sources: []api.Source{p.Tracks[v].Sources[1]}}
				other.Sources[0].Weight = 1
				offBy(900, api.Unconfirmed)(second, &p.Tracks[v])
				p.Tracks = append(p.Tracks, other)
			}
		}
		strata := &y.score().Revisions[0].Strata
		if gross := strata[All].Tracks.Gross; (gross == 0) != test.excused {
			t.Errorf("%s: there are %d gross errors", name, gross)
		}
		if strata[Strict].Tracks.Gross == 0 {
			t.Errorf("%s: the strict rule excuses it", name)
		}
	}
}
