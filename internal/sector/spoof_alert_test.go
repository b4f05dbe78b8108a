package sector_test

import (
	"cmp"
	"math/rand/v2"
	"testing"

	"coastpic/api"
)

// falseBroadcast is that of a vessel in open water, which three radars see. It is false from some second, and drifts north.
type falseBroadcast struct {
	fromS             int
	driftMps, offsetM float64
}

func (b falseBroadcast) wantAlertWithin(t *testing.T, seconds int) { b.wantAlertAtSpeed(t, 4, seconds) }

func (b falseBroadcast) wantAlertAtSpeed(t *testing.T, speedMps float64, seconds int) {
	f := b.stage(t, 1, speedMps)
	if f.run(b.fromS + seconds); len(f.alerts(api.AlertSpoof)) != 1 {
		t.Errorf("%+v: after %d s the alerts are %+v", b, seconds, f.alerts(api.AlertSpoof))
	}
}

func (b falseBroadcast) stage(t *testing.T, seed uint64, speedMps float64) *duty {
	f, random := newDuty(t), rand.New(rand.NewPCG(seed, 1))
	f.reports = func(site string, second int) []api.Report {
		eastM := speedMps * float64(second)
		switch {
		case isRadar(site):
			return []api.Report{noisyReport(random, "1", [4]float64{eastM, 0, speedMps, 0}, 15, 0.5)}
		case site == "ais":
			northM := min(b.offsetM, b.driftMps*float64(max(0, second+1-b.fromS)))
			fix := noisyReport(random, "1", [4]float64{eastM, northM, speedMps, 0}, 5, 0.2)
			fix.MMSI = 235_000_001
			return []api.Report{fix}
		}
		return nil
	}
	return f
}

// The detector's own tests write the flags by hand, so they cannot show that the tracker sets them.
func TestABroadcastFarFromItsEchoSoonRaisesAnAlert(t *testing.T) {
	for _, offsetM := range []float64{200, 800} {
		wantSpoofAlerts(t, offsetM)
	}
}

func TestABroadcastALittleOffItsEchoSoonRaisesAnAlert(t *testing.T) {
	wantSpoofAlerts(t, 120)
}

// The limits end with the second in which commit c1e47aeb raised each alert.
func TestTheSmallestLiesRaiseAnAlertAsSoonAsTheyEverDid(t *testing.T) {
	falseBroadcast{30, 3, 80}.wantAlertWithin(t, 71)
	falseBroadcast{30, 3, 120}.wantAlertWithin(t, 71)
	falseBroadcast{30, 3, 500}.wantAlertWithin(t, 71)
	falseBroadcast{30, 120, 120}.wantAlertWithin(t, 50)
	falseBroadcast{0, 100, 100}.wantAlertWithin(t, 105)
}

// Honest craft at rest lie as far off their echoes, so this takes 400 s of proof. The scoreboard holds the mean delay.
func TestASmallLieAtRestRaisesAnAlertOnceItIsProven(t *testing.T) {
	falseBroadcast{0, 100, 100}.wantAlertAtSpeed(t, 0, 440)
}

// wantSpoofAlerts tries a broadcast that was always false, one that leaps, and one that drifts.
func wantSpoofAlerts(t *testing.T, offsetM float64) {
	falseBroadcast{0, offsetM, offsetM}.wantAlertWithin(t, 110)
	falseBroadcast{30, offsetM, offsetM}.wantAlertWithin(t, 60)
	falseBroadcast{30, 3, offsetM}.wantAlertWithin(t, 110)
}

func TestABroadcastThatSailsFromItsAnchoredEchoUnderOneRadarRaisesAnAlert(t *testing.T) {
	const sailsS, speedMps = 80, 1.5
	f, random, radar := newDuty(t), rand.New(rand.NewPCG(1, 1)), ""
	f.reports = func(site string, second int) []api.Report {
		switch {
		case isRadar(site) && site == cmp.Or(radar, site):
			radar = site
			return []api.Report{noisyReport(random, "1", [4]float64{}, 15, 0.3)}
		case site == "ais":
			state := [4]float64{}
			if second > sailsS {
				state = [4]float64{speedMps * float64(second-sailsS), 0, speedMps, 0}
			}
			fix := noisyReport(random, "1", state, 5, 0.1)
			fix.MMSI = 235_000_001
			return []api.Report{fix}
		}
		return nil
	}
	if f.run(sailsS + 240/speedMps); len(f.alerts(api.AlertSpoof)) != 1 {
		t.Errorf("the alerts are %+v", f.alerts(api.AlertSpoof))
	}
}
