package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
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
			return dutyReports(second, text)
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
			all := dutyAcross(api.AlertDistress, 60, promptly, func(site string, second int) []api.Report {
				if second >= 20 && slices.Contains(hearers, site) {
					return dutyReports(second, "overboard,mmsi=972000001,e="+eastM+",status=14")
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
			return dutyReports(second, text)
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
			return dutyReports(second, "overboard,mmsi=972000001,status=14")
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
	all := dutyAcross(api.AlertDistress, 300, promptly, func(_ string, second int) []api.Report {
		return dutyReports(second, "1,e=-400,ve=3,mmsi=235000001,status=2")
	})
	if len(all) > 0 {
		t.Errorf("the alerts are %s", asJSON(all))
	}
}
