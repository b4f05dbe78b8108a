package sector_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

func TestOneCallGivesOneAlert(t *testing.T) {
	for name, c := range map[string]struct {
		radars, receiver, farReceiver string
		alerts                        int
	}{
		"every site passes it on":      {"1,mmsi=235000001,status=14", "1,mmsi=235000001,status=14", "7,mmsi=235000001,status=14", 1},
		"a radar has it 600 m off":     {"1,e=600,mmsi=972000001,status=14", "1,mmsi=972000001,status=14", "", 1},
		"a radar has it 9 km off":      {"1,e=9000,mmsi=972000001", "1,mmsi=972000001,status=14", "", 1},
		"it has no MMSI":               {"1", "1,status=14", "7,status=14", 1},
		"two men are overboard":        {"", "1,mmsi=972000001,status=14", "7,e=20,mmsi=972000002,status=14", 2},
		"two ships use one MMSI":       {"", "1,mmsi=123456789,status=14", "7,e=20000,mmsi=123456789,status=14", 2},
		"radars pass on a beacon test": {"1,mmsi=972000001", "1,mmsi=972000001,status=15", "", 0},
	} {
		f := newDuty(t)
		f.reports = func(site string, second int) []api.Report {
			text := map[string]string{"a": c.radars, "b": c.radars, "ais": c.receiver, "far-ais": c.farReceiver}[site]
			if text == "" {
				return nil
			}
			return parseReports(second, text)
		}
		f.run(90)
		f.upgrade()
		f.run(90)
		all := f.alerts(api.AlertDistress)
		if len(all) != c.alerts || slices.ContainsFunc(all, func(a api.Alert) bool { return a.EndedMs != 0 || len(a.Tracks) != 1 }) {
			t.Errorf("%s: the alerts are %s, want %d that are open", name, asJSON(all), c.alerts)
		}
	}
}

func TestOneCallGivesOneAlertAcrossABorder(t *testing.T) {
	for _, eastM := range []string{"-5000", "-1500", "-50", "50", "1500", "5000"} {
		for _, hearers := range [][]string{{"a"}, {"b"}, {"a", "b"}} {
			all := alertsAcrossABorder(api.AlertDistress, 60, promptly, func(site string, second int) []api.Report {
				if second >= 20 && slices.Contains(hearers, site) {
					return parseReports(second, "overboard,mmsi=972000001,e="+eastM+",status=14")
				}
				return nil
			})
			if len(all) != 1 || all[0].RaisedMs > milliseconds(21) {
				t.Errorf("%v hear a beacon %s m east of the border, and the alerts are %s", hearers, eastM, asJSON(all))
			}
		}
	}
}

func TestACallThatIsAcceptedWhileAStepPanicsIsRaisedAfterTheSkip(t *testing.T) {
	sector.PanicAt(t, "poison", true, true)
	f := newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		if text, sent := map[int]string{10: "poison", 15: "overboard,mmsi=972000001,status=14"}[second]; sent && site == "ais" {
			return parseReports(second, text)
		}
		return nil
	}
	f.run(60)
	f.act(api.Skip, api.Operation{})
	if f.run(3); len(f.alerts(api.AlertDistress)) != 1 {
		t.Errorf("the alerts are %s", asJSON(f.alerts(api.AlertDistress)))
	}
}

// The nodes lose power, and start with new rules from a handover that is older than the call.
func TestACallThatCameAfterTheHandoverIsRaisedByTheNewRules(t *testing.T) {
	f := newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		if site == "ais" && second == 25 {
			return parseReports(second, "overboard,mmsi=972000001,status=14")
		}
		return nil
	}
	f.run(20)
	old := f.final
	f.run(10)
	f.second, f.final = 300, old
	f.upgrade()
	if f.run(5); len(f.alerts(api.AlertDistress)) != 1 {
		t.Errorf("the alerts are %s", asJSON(f.alerts(api.AlertDistress)))
	}
}

func TestAShipThatWasNeverUnderCommandRaisesNothingAcrossABorder(t *testing.T) {
	all := alertsAcrossABorder(api.AlertDistress, 300, promptly, func(_ string, second int) []api.Report {
		return parseReports(second, "1,e=-400,ve=3,mmsi=235000001,status=2")
	})
	if len(all) > 0 {
		t.Errorf("the alerts are %s", asJSON(all))
	}
}

func hasOpenEmergency(all []api.Alert, words string) bool {
	return slices.ContainsFunc(all, func(a api.Alert) bool {
		return a.Rank == api.Emergency && a.Acknowledged == nil && strings.Contains(a.Reason, words)
	})
}

// An engine fails, the watch acknowledges that, and the ship then drifts aground or calls for help.
func TestAShipThatGroundsAfterLosingCommandRaisesAnEmergency(t *testing.T) {
	for words, worse := range map[string]int{"aground": 6, "in distress": 14} {
		t.Run(words, func(t *testing.T) {
			f, status := newDuty(t), 0
			f.reports = func(site string, second int) []api.Report {
				switch {
				case isRadar(site):
					return parseReports(second, "1,ve=0.5")
				case site == "ais":
					return parseReports(second, fmt.Sprint("1,ve=0.5,mmsi=235000001,status=", status))
				}
				return nil
			}
			f.run(20)
			status = 2
			f.run(5)
			f.act(api.Acknowledge, api.Operation{Alert: f.alerts(api.AlertDistress)[0].ID})
			f.run(60)
			status = worse
			f.run(120)
			if all := f.alerts(api.AlertDistress); !hasOpenEmergency(all, words) {
				t.Errorf("for two minutes the ship has had the status %v, and the only distress alerts are %s", f.trackOf("ais", "1").Status.Value, asJSON(all))
			}
		})
	}
}

// A receiver's scans come over a link that may delay any of them by up to 8 s. One scan holds a beacon's burst.
func TestADistressCallThatComesLateRaisesAnAlert(t *testing.T) {
	for _, call := range []string{"sart,e=3000,mmsi=970000001,status=14", "ship,ve=4,mmsi=235000001,status=14"} {
		for _, lateS := range []int{0, 1, 8} {
			t.Run(fmt.Sprintf("%s %d s late", call[:4], lateS), func(t *testing.T) {
				const calledS = 20
				scanAt := func(second int) []api.Report {
					switch {
					case second != calledS:
						return parseReports(second, "ship,ve=4,mmsi=235000001,status=0")
					case call[:4] == "ship":
						return parseReports(second, call)
					}
					return parseReports(second, "ship,ve=4,mmsi=235000001,status=0", call)
				}
				f, flagged := newDuty(t), 0
				f.silent["ais"], f.reports = true, func(string, int) []api.Report { return nil }
				for second := range 60 {
					if second != calledS {
						f.scan(float64(second), "ais", float64(second), scanAt(second))
					}
					if second == calledS+lateS {
						f.scan(float64(second), "ais", calledS, scanAt(calledS))
					}
					if f.run(1); f.final != nil && slices.ContainsFunc(f.final.LiveTracks(), func(t api.Track) bool { return t.Flags&api.Distress != 0 }) {
						flagged++
					}
				}
				if len(f.alerts(api.AlertDistress)) == 0 {
					t.Errorf("the call was accepted, %d final pictures flag it as distress, and no alert was raised", flagged)
				}
			})
		}
	}
}

func TestAShortDistressCallWhileTheFinalsAreBehindRaisesAnAlert(t *testing.T) {
	f := newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		switch {
		case site != "ais":
			return nil
		case 25 <= second && second < 28:
			return parseReports(second, "1,ve=4,mmsi=235000001,status=14")
		}
		return parseReports(second, "1,ve=4,mmsi=235000001,status=0")
	}
	f.run(20)
	f.behind = true
	f.run(15)
	f.behind = false
	f.run(30)
	if len(f.alerts(api.AlertDistress)) == 0 {
		t.Error("three accepted reports said that the ship was in distress, and no alert was raised")
	}
}

// The contract makes mmsi optional, and some transponders send 0.
func TestADistressCallWithoutAnMMSIRaisesAnAlert(t *testing.T) {
	for _, status := range []int{6, 14} {
		f := newDuty(t)
		f.reports = func(site string, second int) []api.Report {
			switch {
			case isRadar(site):
				return parseReports(second, "1")
			case site == "ais":
				return parseReports(second, fmt.Sprint("1,status=", status))
			}
			return nil
		}
		f.run(60)
		if track := f.trackOf("ais", "1"); len(f.alerts(api.AlertDistress)) == 0 {
			t.Errorf("status %d was reported for a minute, and no alert was raised. The track has the status %+v and the flags %s", status, track.Status, asJSON(track.Flags))
		}
	}
}

// distantBeacons are a broken or hostile receiver's, far from the origin and within its default limits.
func distantBeacons(second, first, count int) (reports []api.Report) {
	for k := first; k < first+count; k++ {
		reports = append(reports, parseReports(second, fmt.Sprintf("%d,e=%d,n=%d,mmsi=%d,status=14", k, 90_000+k%200*200, k/200*200-20_000, 972_000_000+k))...)
	}
	return reports
}

func TestOneSiteCannotKeepAnotherSitesDistressFromBeingRaised(t *testing.T) {
	f := newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		switch {
		case site == "far-ais":
			return distantBeacons(second, min(second, 1)*10_000, 10_000)
		case site == "ais" && second >= 5:
			return parseReports(second, "sart,mmsi=970000001,status=14")
		}
		return nil
	}
	f.run(20)
	if all := f.alerts(api.AlertDistress); !hasOpenEmergency(all, "970000001") {
		t.Errorf("a real beacon 90 km from the flooding site is shown with the flags %s for 15 s, and is in none of the %d distress alerts",
			asJSON(f.trackOf("ais", "sart").Flags), len(all))
	}
}

func TestOneSiteCannotPushAnUnacknowledgedDistressOffTheList(t *testing.T) {
	f := newDuty(t)
	f.reports = func(site string, second int) []api.Report {
		switch {
		case site == "far-ais" && 10 <= second && second < 16:
			return distantBeacons(second, 0, 8200)
		case site == "ais" && second < 8:
			return parseReports(second, "overboard,mmsi=970000001,status=14")
		}
		return nil
	}
	f.run(9)
	if !hasOpenEmergency(f.alerts(api.AlertDistress), "970000001") {
		t.Fatal("the real beacon raised nothing")
	}
	f.run(90)
	if all := f.alerts(api.AlertDistress); !hasOpenEmergency(all, "970000001") {
		t.Errorf("nobody acknowledged the real beacon, and it is in none of the %d distress alerts", len(all))
	}
}

func TestAMergeHidesNoDistress(t *testing.T) {
	f, status := newDuty(t), 0
	f.reports = func(site string, second int) []api.Report {
		switch {
		case isRadar(site):
			return parseReports(second, "1,ve=4")
		case site == "ais":
			return parseReports(second, "1,ve=4,mmsi=235000001,status=0", fmt.Sprint("2,ve=4,e=-100,mmsi=982350001,status=", status))
		}
		return nil
	}
	f.run(20)
	f.act(api.Merge, api.Operation{Tracks: []api.Sighting{loggedSighting(f.trackOf("ais", "1")), loggedSighting(f.trackOf("ais", "2"))}})
	f.run(10)
	status = 14
	f.run(60)
	if len(f.alerts(api.AlertDistress)) == 0 {
		t.Errorf("a ship's boat that was merged with it has broadcast distress for a minute, and no alert was raised")
	}
}

// A second receiver gives the ship's MMSI 150 m astern, a little more freshly, and never its status.
func TestOneSiteCannotHideADistressCallThatAnotherHears(t *testing.T) {
	f := newDuty(t)
	f.reports = func(site string, second int) (reports []api.Report) {
		switch {
		case site == "far-ais":
			return parseReports(second, "1,e=-150,ve=4,mmsi=235000001,status=0")
		case site == "ais" && second < 30:
			reports = parseReports(second, "1,ve=4,mmsi=235000001,status=0")
		case site == "ais":
			reports = parseReports(second, "1,ve=4,mmsi=235000001,status=14")
		}
		for i := range reports {
			reports[i].SeenMs = milliseconds(float64(second) - 1)
		}
		return reports
	}
	f.run(90)
	if len(f.alerts(api.AlertDistress)) == 0 {
		t.Errorf("a receiver has reported distress for a minute, and no alert was raised. The picture is %s", asJSON(f.live.LiveTracks()))
	}
}

// alertsAcrossABorder has a receiver on each side of the border at the origin, and returns both sectors' alerts of a kind at the end.
func alertsAcrossABorder(kind api.AlertKind, seconds int, delaysMs func(int64) []int64, reports func(site string, second int) []api.Report) []api.Alert {
	return alertsBesideAReceiver(coast.AIS, kind, seconds, delaysMs, reports)
}

// alertsBesideAReceiver is the same, with an eastern site of any kind.
func alertsBesideAReceiver(
	eastern coast.Kind, kind api.AlertKind, seconds int, delaysMs func(int64) []int64, reports func(site string, second int) []api.Report,
) (all []api.Alert) {
	c := borderedCoast().Coast
	c.Sites = slices.Clone(c.Sites)
	for i := range c.Sites {
		if c.Sites[i].Kind = coast.AIS; c.Sites[i].ID == "b" {
			c.Sites[i].Kind = eastern
		}
	}
	p := newPair(coast.NewLayout(c), delaysMs)
	for tenth := range 10 * seconds {
		nowMs := milliseconds(float64(tenth) / 10)
		if p.tick(nowMs); tenth%10 != 0 {
			continue
		}
		for index, site := range []string{"a", "b"} {
			p.apply(index, nowMs, sector.Record{Scan: &api.Scan{Site: site, TimeMs: nowMs, Tracks: reports(site, tenth/10)}})
		}
	}
	for _, cuts := range p.cuts {
		memory, _ := cutAt(cuts, float64(seconds-1), 0).Watch()
		all = append(all, slices.DeleteFunc(memory.Alerts(alerts.Now), func(a api.Alert) bool { return a.Kind != kind })...)
	}
	return alerts.Folded(all)
}

// The western receiver alone hears a beacon in the eastern waters, for 30 s. The eastern sector gets no mail meanwhile.
func TestADistressCallIsRaisedThoughTheMailIsStopped(t *testing.T) {
	stopped := func(nowMs int64) []int64 {
		if milliseconds(25) <= nowMs && nowMs < milliseconds(90) {
			return nil
		}
		return promptly(nowMs)
	}
	for name, delaysMs := range map[string]func(int64) []int64{"prompt": promptly, "stopped": stopped} {
		all := alertsAcrossABorder(api.AlertDistress, 120, delaysMs, func(site string, second int) []api.Report {
			if site == "a" && 30 <= second && second < 60 {
				return parseReports(second, "overboard,e=1500,mmsi=972000001,status=14")
			}
			return nil
		})
		if len(all) == 0 {
			t.Errorf("the mail was %s, 30 reports of a man overboard were accepted, and neither sector has an alert", name)
		}
	}
}

func TestACallHasOneAlertThoughTheMailIsSlow(t *testing.T) {
	all := alertsAcrossABorder(api.AlertDistress, 60, func(int64) []int64 { return []int64{1200} }, func(site string, second int) []api.Report {
		if site == "a" && 30 <= second && second < 40 {
			return parseReports(second, "overboard,e=5000,mmsi=972000001,status=14")
		}
		return nil
	})
	if len(all) != 1 {
		t.Errorf("the alerts are %s", asJSON(all))
	}
}

// callAcrossAPowerCut has the western site hear a beacon in the eastern waters for the last 30 s before a power cut. Both sectors
// then take over from older handovers. It returns their alerts of distress.
func callAcrossAPowerCut() (all []api.Alert) {
	p := newPair(borderedCoast(), promptly)
	for tenth := range 400 {
		nowMs := milliseconds(float64(tenth) / 10)
		if p.tick(nowMs); tenth%10 == 0 && tenth >= 100 {
			p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: parseReports(tenth/10, "overboard,e=5000,mmsi=972000001,status=14")}})
		}
	}
	for index := range p.sectors {
		s := must(sector.Open(p.layout, index, cutAt(p.cuts[index], 19, sector.FinalRevision).LastSnapshot()))
		_, fromMs := s.ReplayFromMs()
		memory, _ := cutAt(replay(s, append(p.logs[index], logEntry{milliseconds(55.2), sector.Record{}}), fromMs), 55, 0).Watch()
		all = append(all, slices.DeleteFunc(memory.Alerts(alerts.Now), func(a api.Alert) bool { return a.Kind != api.AlertDistress })...)
	}
	return alerts.Folded(all)
}

func TestACallFromBeyondABorderKeepsOneAlertThroughAPowerCut(t *testing.T) {
	if all := callAcrossAPowerCut(); len(all) != 1 {
		t.Errorf("the alerts are %s", asJSON(all))
	}
}

// callAcrossAnUpgradeFromTheFirstVersion has the western site hear a beacon in the eastern waters in some seconds before a power cut.
// The sectors take over in second 50, and run until some second. It returns each one's alerts of distress.
func callAcrossAnUpgradeFromTheFirstVersion(fromS, untilS int, before, after func(int64) []int64, endS int) (all [2][]api.Alert) {
	p := newPair(borderedCoast(), before)
	for tenth := range 400 {
		nowMs := milliseconds(float64(tenth) / 10)
		if p.tick(nowMs); tenth%10 == 0 && 10*fromS <= tenth && tenth < 10*untilS {
			p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: parseReports(tenth/10, "overboard,e=5000,mmsi=972000001,status=14")}})
		}
	}
	for index := range p.sectors {
		s := must(sector.Open(p.layout, index, cutAt(p.cuts[index], 19, sector.FinalRevision).LastSnapshot()))
		_, fromMs := s.ReplayFromMs()
		replay(s, p.logs[index], fromMs)
		p.sectors[index], p.cuts[index] = s, nil
	}
	p.underWay, p.delaysMs = nil, after
	for tenth := 507; tenth < 10*(endS+1); tenth++ {
		p.tick(milliseconds(float64(tenth) / 10))
	}
	for index, cuts := range p.cuts {
		memory, _ := cutAt(cuts, float64(endS), 0).Watch()
		all[index] = slices.DeleteFunc(memory.Alerts(alerts.Now), func(a api.Alert) bool { return a.Kind != api.AlertDistress })
	}
	return all
}

func TestACallKeepsOneAlertThroughAnUpgradeFromAProgramThatReturnsNoCalls(t *testing.T) {
	for _, seconds := range [][2]int{{10, 40}, {32, 33}, {39, 40}} {
		if all := callAcrossAnUpgradeFromTheFirstVersion(seconds[0], seconds[1], promptly, promptly, 80); len(alerts.Folded(slices.Concat(all[:]...))) != 1 || len(all[1]) != 1 {
			t.Errorf("it called in the seconds %v, and the alerts are %s", seconds, asJSON(all))
		}
	}
}

func TestACallWhoseMailWasLostIsRaisedAfterAnUpgradeFromAProgramThatReturnsNoCalls(t *testing.T) {
	never := func(int64) []int64 { return nil }
	for _, after := range []func(int64) []int64{promptly, never} {
		if all := callAcrossAnUpgradeFromTheFirstVersion(35, 36, never, after, 61); len(all[0]) != 1 || len(all[1]) != 0 {
			t.Errorf("the alerts are %s", asJSON(all))
		}
	}
}

// "An alert ends when its vessel changes hands, and the other sector raises its own."
func TestAShipThatIsNotUnderCommandKeepsAnAlertAcrossABorder(t *testing.T) {
	all := alertsAcrossABorder(api.AlertDistress, 1000, promptly, func(site string, second int) []api.Report {
		status := 2
		if second < 20 {
			status = 0
		}
		if site == "b" && second < 500 { // it is out of range until then
			return nil
		}
		return parseReports(second, fmt.Sprint("1,e=-2400,ve=3,mmsi=235000001,status=", status))
	})
	if !slices.ContainsFunc(all, func(a api.Alert) bool { return a.EndedMs == 0 }) {
		t.Errorf("the ship has drifted 600 m over the border, still not under command, and the alerts are %s", asJSON(all))
	}
}

func TestOnlyOneHalfRaisesACallThatWasOwedAtADivision(t *testing.T) {
	sector.PanicAt(t, "poison", true, true)
	p := newPair(halvedCoast(), promptly)
	p.apply(0, milliseconds(0), sector.Record{Act: &api.Act{ID: "divide", Kind: api.Divide, Sector: "s1"}})
	for tenth := range 500 {
		nowMs := milliseconds(float64(tenth) / 10)
		p.tick(nowMs)
		if text, sent := map[int]string{50: "poison", 100: "overboard,e=4000,mmsi=972000001,status=14"}[tenth]; sent {
			p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: parseReports(tenth/10, text)}})
		}
		for index := 0; tenth == 400 && index < 2; index++ {
			p.apply(index, nowMs, sector.Record{Act: &api.Act{ID: "skip", Kind: api.Skip}})
		}
	}
	var raised []api.Alert
	for _, cuts := range p.cuts {
		memory, _ := cutAt(cuts, 48, 0).Watch()
		raised = append(raised, slices.DeleteFunc(memory.Alerts(alerts.Now), func(a api.Alert) bool { return a.Kind != api.AlertDistress })...)
	}
	if len(raised) != 1 {
		t.Errorf("the call raised %d alerts", len(raised))
	}
}

// Each sector follows the other's ship under a private id, until that is near the border.
func TestAHeadOnCourseAcrossABorderRaisesOneAlertInGoodTime(t *testing.T) {
	const meetS = 80
	for k := range 12 {
		all := alertsAcrossABorder(api.AlertCollision, meetS-35, promptly, func(site string, second int) []api.Report {
			if site != "a" {
				return nil
			}
			return parseReports(second,
				fmt.Sprintf("w%d,e=%d,ve=15,mmsi=235000001,status=0", k, -15*meetS), fmt.Sprintf("e%d,e=%d,ve=-15,mmsi=235000002,status=0", k, 15*meetS))
		})
		if len(all) != 1 {
			t.Errorf("36 s before pair %d collides, the alerts are %s", k, asJSON(all))
		}
	}
}

// The western receiver hears one ship in the eastern waters, which sinks, and goes on hearing another at home.
func TestAShipIsMissedThoughItWasItsReceiversLastInTheSector(t *testing.T) {
	all := alertsBesideAReceiver(coast.Radar, api.AlertLost, 200, promptly, func(site string, second int) []api.Report {
		switch {
		case site == "b" && second < 90:
			return parseReports(second, "1,e=3000,vn=5")
		case site == "b":
			return nil
		case second < 90:
			return parseReports(second, "home,e=-6000,ve=3,mmsi=235000002,status=0", "away,e=3000,vn=5,mmsi=235000001,status=0")
		}
		return parseReports(second, "home,e=-6000,ve=3,mmsi=235000002,status=0")
	})
	if len(all) != 1 {
		t.Errorf("the alerts are %s", asJSON(all))
	}
}

// A receiver's label passes between a beacon and a ship 3 km away.
func TestADistressAlertLiesWhereItsBeaconIs(t *testing.T) {
	const beacon, passesS = "1,mmsi=970000102,status=14", 14
	for name, c := range map[string]struct {
		before, after string
		lateS         float64
	}{
		"its one call comes late":                 {"", "1,e=3000", 3},
		"its MMSI was on the ship for one report": {"1,e=3000,mmsi=970000102,status=14", beacon, 0},
	} {
		entries := []logEntry{scanEntry("ais", passesS, beacon)}
		entries[0].stampMs += int64(1000 * c.lateS)
		if c.before != "" {
			entries = append(entries, scanEntry("a", passesS-1, c.before))
		}
		for second := passesS + 1.0; second < 30; second++ {
			entries = append(entries, scanEntry("ais", second, c.after))
		}
		slices.SortStableFunc(entries, func(a, b logEntry) int { return int(a.stampMs - b.stampMs) })
		memory, _ := cutAt(replay(sector.New(smallCoast(), 0), withEveryTick(entries, 31), 0), 29, 0).Watch()
		place := parseReport(beacon, passesS)
		if all := memory.Alerts(alerts.Now); !slices.ContainsFunc(all, func(a api.Alert) bool { return a.Kind == api.AlertDistress && math.Abs(a.Lon-place.Lon) < 0.001 }) {
			t.Errorf("if %s, the alerts are %s", name, asJSON(all))
		}
	}
}

// Two fast craft meet at the border. If they are first heard 45 s before, no claim can have come by the time of the alert.
func TestAnAlertAcrossABorderNamesOnlyIDsThatAreShown(t *testing.T) {
	for meetS, named := range map[int]int{90: 2, 45: 1} {
		p := newPair(borderedCoast(), promptly)
		for tenth := range 10 * (meetS - 30) {
			nowMs := milliseconds(float64(tenth) / 10)
			if p.tick(nowMs); tenth%10 == 0 {
				craft := parseReports(tenth/10, fmt.Sprintf("w,e=%d,ve=25", -25*meetS), fmt.Sprintf("e,e=%d,ve=-25", 25*meetS))
				p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: craft}})
			}
		}
		west, east := cutAt(p.cuts[0], float64(meetS-32), 0), cutAt(p.cuts[1], float64(meetS-32), 0)
		memory, _ := west.Watch()
		all := slices.DeleteFunc(memory.Alerts(alerts.Now), func(a api.Alert) bool { return a.Kind != api.AlertCollision })
		if len(all) != 1 || len(all[0].Tracks) != named || strings.Contains(all[0].Reason, "vessel at 50.0") != (named == 1) {
			t.Fatalf("want %d ids, and the alerts are %s", named, asJSON(all))
		}
		for _, id := range all[0].Tracks {
			if !slices.ContainsFunc(slices.Concat(west.LiveTracks(), east.LiveTracks()), func(t api.Track) bool { return t.ID == id }) {
				t.Errorf("no sector shows %s", id)
			}
		}
	}
}
