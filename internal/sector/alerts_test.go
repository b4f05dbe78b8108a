package sector_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// Two ships meet head on, just north of an anchorage of 1,100 boats. "Large ships want more than the defaults."
func TestLookingFurtherAheadHidesNoCollision(t *testing.T) {
	for _, aheadS := range []float64{0, 300} {
		f := newDuty(t)
		f.reports = func(site string, second int) (reports []api.Report) {
			if site != "a" && site != "ais" {
				return nil
			}
			texts := []string{"1,e=-480,ve=12", "2,e=320,ve=-8"}
			for k := range 1100 {
				texts = append(texts, fmt.Sprintf("boat %d,e=%d,n=%d,sigma=5", k, 500+k%44*100, -3300+k/44*100))
			}
			reports = parseReports(second, texts...)
			for i := range reports {
				if site == "ais" {
					reports[i].MMSI = uint32(235_000_000 + i)
				}
			}
			return reports
		}
		f.run(1)
		zone := boxZone("strait", -20_000, -20_000, 20_000, 20_000)
		zone.Entry, zone.CollisionS = api.EntryNone, aheadS
		f.act(api.PutZone, api.Operation{Zone: zone})
		f.run(42)
		if len(f.alerts(api.AlertCollision)) == 0 {
			t.Errorf("with a collision_s of %.0f, the two have collided and there was no alert", aheadS)
		}
	}
}

// The guide allows 256 zones of 2,000 corners. These are 40, such as the limits of fisheries along a coast. No vessel is inside one.
func TestZonesWithinTheirLimitsCostLittleOfEachSecond(t *testing.T) {
	const zones, corners, ships = 40, 2000, 12_000
	f := newDuty(t)
	f.reports = func(site string, second int) (reports []api.Report) {
		for k := 0; site == "ais" && k < ships; k++ {
			reports = append(reports, parseReports(second, fmt.Sprintf("%d,e=%d,n=%d,mmsi=%d", k, k%120*200-12_000, k/120*200-10_000, 236_000_000+k))...)
		}
		return reports
	}
	quickest := func() (least time.Duration) {
		least = time.Hour
		for range 3 {
			began := time.Now()
			f.run(1)
			least = min(least, time.Since(began))
		}
		return least
	}
	f.run(12)
	before := quickest()
	var polygon [][2]float64 // a thin band round three sides of the vessels
	for k := range corners {
		along, radius := math.Pi*1.5*math.Abs(float64(2*k+1)/corners-1), 1-0.01*float64(2*k/corners)
		polygon = append(polygon, [2]float64{originLon + 0.4*radius*math.Cos(along), originLat + 0.25*radius*math.Sin(along)})
	}
	for k := range zones {
		f.act(api.PutZone, api.Operation{Zone: &api.Zone{ID: fmt.Sprint(k), Polygon: polygon}})
	}
	if after := quickest(); after > 5*before {
		t.Errorf("a second of %d vessels took %v, and with the zones takes %v", ships, before, after)
	}
}

// An MMSI that begins with 99 is a buoy's. Anybody can type one into a transponder.
func TestAVesselUnderWayWithABuoysMMSIRaisesAlerts(t *testing.T) {
	for _, mmsi := range []int{235_000_001, 992_350_001, 999_999_999} {
		f := newDuty(t)
		f.reports = func(site string, second int) []api.Report {
			switch {
			case isRadar(site):
				return parseReports(second, "1,e=-600,ve=10", "2,e=600,ve=-5")
			case site == "ais":
				return parseReports(second, fmt.Sprint("1,e=-600,ve=10,mmsi=", mmsi), "2,e=600,ve=-5,mmsi=235000002")
			}
			return nil
		}
		f.run(2)
		f.act(api.PutZone, api.Operation{Zone: boxZone("range", -400, -500, 0, 500)})
		f.run(75)
		if zone, collision := len(f.alerts(api.AlertZone)), len(f.alerts(api.AlertCollision)); zone != 1 || collision != 1 {
			t.Errorf("MMSI %d crosses a zone at 19 knots, head on to a ship, under three radars: %d zone alerts and %d of collision", mmsi, zone, collision)
		}
	}
}

func TestACraftThatCrossesAZoneBetweenTwoStepsRaisesAnAlert(t *testing.T) {
	for _, c := range []struct {
		widthM float64
		behind bool
	}{{100, false}, {12, false}, {90, true}} {
		f := newDuty(t)
		f.reports = func(site string, second int) []api.Report {
			if isRadar(site) {
				return parseReports(second, "1,e=-584,ve=20,sigma=3")
			}
			return nil
		}
		f.run(2)
		f.act(api.PutZone, api.Operation{Zone: boxZone("boom", 0, -500, c.widthM, 500)})
		f.run(18)
		f.behind = c.behind
		f.run(20)
		f.behind = false
		f.run(20)
		if len(f.alerts(api.AlertZone)) != 1 {
			t.Errorf("a craft at 39 knots went straight through a zone %.0f m wide (with the finals behind: %v), and raised no alert", c.widthM, c.behind)
		}
	}
}

func TestOneSiteCannotHideACollisionThatOthersSee(t *testing.T) {
	for _, heap := range []int{0, 1100} {
		f := newDuty(t)
		f.reports = func(site string, second int) (reports []api.Report) {
			switch {
			case isRadar(site):
				return parseReports(second, "1,e=-900,ve=12", "2,e=600,ve=-8")
			case site == "ais":
				return parseReports(second, "1,e=-900,ve=12,mmsi=235000001", "2,e=600,ve=-8,mmsi=235000002")
			}
			for k := range heap {
				reports = append(reports, parseReports(second, fmt.Sprintf("%d,e=%d,n=%d,sigma=2,ve=12,mmsi=%d", k, -900+k%110*9, -530+k/110*9, 236_000_000+k))...)
			}
			return reports
		}
		f.run(80)
		one, other := f.trackOf("a", "1").ID, f.trackOf("a", "2").ID
		if !slices.ContainsFunc(f.alerts(api.AlertCollision), func(a api.Alert) bool { return slices.Contains(a.Tracks, one) && slices.Contains(a.Tracks, other) }) {
			t.Errorf("four sites saw two ships meet head on, and there was no alert, since a fifth put %d tracks 500 m to the south", heap)
		}
	}
}

func TestBlindWaterStaysOnTheListThroughAnUpgrade(t *testing.T) {
	f := newDuty(t)
	f.reports = func(string, int) []api.Report { return nil }
	f.run(20)
	f.silent["far-ais"] = true
	f.run(60)
	before := f.alerts(api.AlertBlind)
	if len(before) != 1 || before[0].EndedMs != 0 {
		t.Fatalf("before the upgrade the alerts are %s", asJSON(before))
	}
	f.upgrade()
	f.run(300)
	if after := f.alerts(api.AlertBlind); after[len(after)-1].EndedMs != 0 {
		t.Errorf("the site has been silent for six minutes, and after an upgrade at second 80 the alerts are %s", asJSON(after))
	}
}

func TestASiteThatHasNeverSpokenLeavesBlindWater(t *testing.T) {
	f := newDuty(t)
	f.reports, f.silent["far-ais"] = func(string, int) []api.Report { return nil }, true
	f.run(300)
	if len(f.alerts(api.AlertBlind)) == 0 {
		t.Error("a site that no other covers has been silent for five minutes, and there is no alert")
	}
}

func TestASwitchOffStaysOpenThroughAnUpgradeASkipOrAnOutage(t *testing.T) {
	for name, event := range map[string]func(*duty){
		"nothing": func(*duty) {}, "an upgrade": (*duty).upgrade, "a skip": func(f *duty) { f.act(api.Skip, api.Operation{}) },
		"an outage of two minutes": func(f *duty) { f.second += 120 },
	} {
		f := newDuty(t)
		f.reports = func(site string, second int) []api.Report {
			switch {
			case isRadar(site):
				return parseReports(second, "1,ve=5")
			case site == "ais" && second < 40:
				return parseReports(second, "1,ve=5,mmsi=235000001,status=0")
			}
			return nil
		}
		f.run(150)
		if len(f.alerts(api.AlertAISOff)) != 1 {
			t.Fatal("the switch-off raised nothing")
		}
		event(f)
		f.run(120)
		if all := f.alerts(api.AlertAISOff); all[len(all)-1].EndedMs != 0 {
			t.Errorf("after %s the ship is as dark as before, its track has the MMSI %d, and its alert has ended", name, f.trackOf("a", "1").MMSI)
		}
	}
}

// Two ships shave past each other, the watch acknowledges the caution, and they keep company. Then one turns into the other.
func TestACloseQuartersCautionDoesNotHideALaterCollisionCourse(t *testing.T) {
	f := newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		other := "2,e=-400,n=40,ve=10,sigma=3" // overtakes, and from second 80 keeps 40 m abeam
		if second >= 80 {
			other = "2,n=40,ve=5,sigma=3"
		}
		if second >= 200 { // sheers, to meet the first at second 220
			other = "2,n=440,ve=5,vn=-2,sigma=3"
		}
		switch {
		case isRadar(site):
			return parseReports(second, "1,ve=5,sigma=3", other)
		case site == "ais":
			return parseReports(second, "1,ve=5,sigma=3,mmsi=235000001", other+",mmsi=235000002")
		}
		return nil
	}
	f.run(70)
	f.act(api.Acknowledge, api.Operation{Alert: f.alerts(api.AlertCollision)[0].ID})
	f.run(150)
	if all := f.alerts(api.AlertCollision); !slices.ContainsFunc(all, func(a api.Alert) bool { return a.Rank == api.Warning && a.Acknowledged == nil }) {
		t.Errorf("the two have collided, and the only alerts are %s", asJSON(all))
	}
}

// Two boats are to pass 45 m apart, head on. Half a minute before, one turns at the other.
func TestACautionDoesNotHideACollisionOfBoatsThatAreNarrowerThanTheirErrors(t *testing.T) {
	for seed := range uint64(5) {
		f, random := newDuty(t), rand.New(rand.NewPCG(seed, 1))
		f.reports = func(site string, second int) []api.Report {
			if site != "a" && site != "b" {
				return nil
			}
			toGoS, other := float64(100-second), [4]float64{1: 45, 2: -6}
			if other[0] = 6 * toGoS; toGoS <= 30 {
				other[1], other[3] = 1.5*toGoS, -1.5
			}
			return []api.Report{noisyReport(random, "1", [4]float64{-6 * toGoS, 0, 6, 0}, 8, 0.2), noisyReport(random, "2", other, 8, 0.2)}
		}
		f.run(97)
		if all := f.alerts(api.AlertCollision); !slices.ContainsFunc(all, func(a api.Alert) bool { return a.Rank == api.Warning }) {
			t.Errorf("seed %d: the two collide in 3 s, and the only alerts are %s", seed, asJSON(all))
		}
	}
}

// The nodes lose power, and start with new rules from a handover that is older than the alert.
func TestAnAlertThatCameAfterTheHandoverOutlastsAPowerCut(t *testing.T) {
	f := newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		if isRadar(site) {
			return parseReports(second, "1,e=-250,ve=10")
		}
		return nil
	}
	f.run(2)
	f.act(api.PutZone, api.Operation{Zone: boxZone("range", 0, -500, 50, 500)})
	f.run(18)
	old := f.final
	if f.run(12); len(f.alerts(api.AlertZone)) != 1 {
		t.Fatal("the entry raised nothing")
	}
	f.second, f.final = 300, old
	f.upgrade()
	if f.run(20); len(f.alerts(api.AlertZone)) != 1 {
		t.Error("nobody had acknowledged the alert, and it is gone")
	}
}

func TestSitesThatComeUpWithinHalfAMinuteRaiseNoBlackout(t *testing.T) {
	for startS, wanted := range map[int]int{25: 0, 40: 1} {
		f := newDuty(t)
		f.reports = func(string, int) []api.Report { return nil }
		for _, site := range f.layout.Coast.Sites {
			f.silent[site.ID] = true
		}
		f.run(startS)
		clear(f.silent)
		f.run(60)
		if blind := f.alerts(api.AlertBlind); len(blind) != wanted || wanted > 0 && blind[0].EndedMs == 0 {
			t.Errorf("the sites first speak after %d s, and the alerts are %s", startS, asJSON(blind))
		}
	}
}

// "An alert ends when its vessel changes hands, and the other sector raises its own."
func TestAShipThatHasSwitchedOffKeepsItsMMSIAndAnAlertAcrossABorder(t *testing.T) {
	t.Run("calm", func(t *testing.T) { crossInTheDark(t, "1,ve=8,e=-3000", false) })
	for second := range 5 { // only each fifth final then has a snapshot
		t.Run("behind", func(t *testing.T) { crossInTheDark(t, fmt.Sprint("1,ve=8,e=", -3000+8*second), true) })
	}
}

func crossInTheDark(t *testing.T, ship string, behind bool) {
	c := borderedCoast().Coast
	c.Sites = append(slices.Clone(c.Sites), coast.Site{ID: "ais", Kind: coast.AIS, Lat: originLat, Lon: originLon - 0.05, RangeM: 50_000})
	c.SitesPerSector, c.Borders = 0, []coast.Border{{Lat: originLat, Lon: originLon, Runs: coast.NorthSouth}}
	p := newPair(coast.NewLayout(c), promptly)
	const seconds = 520
	for second := range seconds {
		nowMs, heard := milliseconds(float64(second)), parseReports(second, "other,n=5000,e=-1000,mmsi=235000002,status=0")
		if second < 60 {
			heard = append(heard, parseReports(second, ship+",mmsi=235000001,status=0")...)
		}
		p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "ais", TimeMs: nowMs, Tracks: heard}})
		for index, site := range []string{"a", "b"} {
			p.apply(index, nowMs, sector.Record{Scan: &api.Scan{Site: site, TimeMs: nowMs, Tracks: parseReports(second, ship)}})
			p.apply(index, nowMs, sector.Record{Behind: behind && second > 200})
		}
		p.tick(nowMs + 100)
		p.tick(nowMs + 500)
	}
	for index, second := range []float64{299, seconds - 1} {
		cut := cutAt(p.cuts[index], second, 0)
		memory, _ := cut.Watch()
		named := slices.ContainsFunc(cut.LiveTracks(), func(t api.Track) bool { return t.MMSI == 235000001 })
		open := slices.ContainsFunc(memory.Alerts(alerts.Now), func(a api.Alert) bool { return a.Kind == api.AlertAISOff && a.EndedMs == 0 })
		if !named || !open {
			t.Errorf("at %v s, sector %d shows the ship. That it has its MMSI is %v, and that it has an open alert %v", second, index, named, open)
		}
	}
}

func TestAShipThatHasSwitchedOffKeepsItsMMSIThroughAShadowOrAnOutage(t *testing.T) {
	for name, c := range map[string]struct{ offS, hiddenS, downS int }{
		"a short shadow": {40, 15, 0}, "a long one": {40, 45, 0}, "the outage in which it does": {100, 0, 120},
	} {
		f := newDuty(t)
		f.reports = func(site string, second int) []api.Report {
			switch {
			case isRadar(site) && (second < 100 || second >= 100+c.hiddenS):
				return parseReports(second, "1,ve=5", "2,n=5000")
			case isRadar(site):
				return parseReports(second, "2,n=5000")
			case site == "ais" && second < c.offS:
				return parseReports(second, "1,ve=5,mmsi=235000001,status=0")
			}
			return nil
		}
		f.run(99)
		f.second += c.downS
		if f.run(120); f.trackOf("a", "1").MMSI != 235_000_001 {
			t.Errorf("after %s, the track is %+v", name, f.trackOf("a", "1"))
		}
	}
}

func TestAShipThatSwitchesOffAroundAnUpgradeRaisesOneAlert(t *testing.T) {
	const upgradeS = 80
	for offS := upgradeS - 30; offS <= upgradeS+12; offS += 2 {
		f := newDuty(t)
		f.reports = func(site string, second int) []api.Report {
			switch {
			case isRadar(site):
				return parseReports(second, "1,ve=5", "2,n=3000,ve=5")
			case site == "ais" && second < offS:
				return parseReports(second, "1,ve=5,mmsi=235000001,status=0", "2,n=3000,ve=5,mmsi=235000002,status=0")
			case site == "ais":
				return parseReports(second, "2,n=3000,ve=5,mmsi=235000002,status=0")
			}
			return nil
		}
		f.run(upgradeS)
		f.upgrade()
		if f.run(90); len(f.alerts(api.AlertAISOff)) != 1 {
			t.Errorf("if it switches off in second %d, the alerts are %s", offS, asJSON(f.alerts(api.AlertAISOff)))
		}
	}
}

func TestAStopForNewRulesMakesNoSlowBroadcastASwitchOff(t *testing.T) {
	f := newDuty(t)
	f.reports = func(site string, second int) (reports []api.Report) {
		for k := range 15 {
			switch craft := fmt.Sprintf("%d,n=%d,ve=5", k, 600*k); {
			case isRadar(site):
				reports = append(reports, parseReports(second, craft)...)
			case site == "ais" && second%30 == 2*k:
				reports = append(reports, parseReports(second, fmt.Sprintf("%s,mmsi=%d", craft, 235_000_000+k))...)
			}
		}
		return reports
	}
	f.run(100)
	f.second += 35
	f.upgrade()
	if f.run(120); len(f.alerts(api.AlertAISOff)) > 0 {
		t.Errorf("the alerts are %s", asJSON(f.alerts(api.AlertAISOff)))
	}
}
