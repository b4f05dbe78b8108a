package sector_test

import (
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

func (l *listeners) exclude(kind api.ActKind) {
	l.apply(len(l.sectors)-1, l.nowMs(), sector.Record{Act: &api.Act{ID: "bar", Kind: kind, SiteID: "b"}})
	l.tellStandings()
}

// tellStandings does for the second sector what its courier would.
func (l *listeners) tellStandings() {
	if len(l.sectors) > 1 {
		l.apply(0, l.nowMs(), sector.Record{Mail: &sector.Mail{Standings: l.sectors[1].Roll().Standings()}})
	}
}

// say has each site give a ship's status for some seconds. One with "" does not hear it.
func (l *listeners) say(seconds int, ship string, statuses ...string) {
	for range seconds {
		for site, status := range statuses {
			if status != "" {
				l.post(site, api.Scan{Tracks: parseReports(l.second, ship+",status="+status)})
			}
		}
		l.run(1)
	}
}

func TestAStatusIsNewsOnceOnlyExcludedSitesHaveGivenIt(t *testing.T) {
	for _, kind := range []api.ActKind{api.Quarantine, api.RemoveSite} {
		for _, sectors := range []int{1, 2} {
			for _, eastM := range []int{-5000, -100, 100, 5000} {
				for _, before := range []string{"", "0", "6"} {
					for _, afterS := range []int{2, 30} {
						l, ship := newListeners(sectors), fmt.Sprint("1,mmsi=235000001,e=", eastM)
						l.say(6, ship, "", "0")
						l.say(8, ship, before, "6")
						l.exclude(kind)
						l.say(afterS, ship, before, "6")
						l.restart(0)
						had, want := len(l.alerts()), map[bool]int{false: 1}[before == "6"]
						if l.say(10, ship, "6", "6"); len(l.alerts()) != had+want || len(l.open()) != 1 {
							t.Errorf("%s, %d sectors, %d m, status %q for %d s: %d alerts became %d, with %d open", kind, sectors, eastM, before, afterS, had, len(l.alerts()), len(l.open()))
						}
					}
				}
			}
		}
	}
}

func TestAMessageIsNewsOnceOnlyExcludedSitesHaveGivenIt(t *testing.T) {
	for _, sectors := range []int{1, 2} {
		for _, ship := range []string{"", "1,mmsi=235000001,e=-5000"} {
			for _, sites := range [][]int{{1}, {0, 1}, {1, 0}} {
				l, call := newListeners(sectors), callFrom("e=-5000", api.DSCCall, 235000001, "sinking")
				l.ship = ship
				l.run(5)
				for _, site := range sites {
					l.hear(site, call)
				}
				l.exclude(api.Quarantine)
				l.run(90)
				for range 3 {
					l.hear(0, call)
				}
				if len(l.alerts()) != 3-len(sites) || len(l.open()) != 1 {
					t.Errorf("in %d sectors, with the ship %q and the sites %v, there are %d alerts, with %d open", sectors, ship, sites, len(l.alerts()), len(l.open()))
				}
			}
		}
	}
}

func TestALossOfCommandIsNewsOnceOnlyExcludedSitesHaveGivenIt(t *testing.T) {
	for _, sectors := range []int{1, 2} {
		for _, eastM := range []int{-5000, 5000} {
			for _, meanwhile := range []string{"0", "2"} {
				l, ship := newListeners(sectors), fmt.Sprint("1,mmsi=235000001,e=", eastM)
				l.say(6, ship, "0", "0")
				l.say(20, ship, map[string]string{"2": "2"}[meanwhile], "2")
				l.exclude(api.Quarantine)
				l.say(20, ship, meanwhile)
				had, want := len(l.alerts()), map[string]int{"0": 2, "2": 1}[meanwhile]
				if l.say(10, ship, "2"); had != 1 || len(l.alerts()) != want || len(l.open()) != 1 {
					t.Errorf("%d sectors, %d m, status %s meanwhile: %d alerts became %d", sectors, eastM, meanwhile, had, len(l.alerts()))
				}
			}
		}
	}
}
