package promises

import (
	"testing"

	"coastpic/api"
)

var zoneBreaks = []planted{
	{"a ship overstays with no alert", BreachesAlerted, sailThrough(api.Zone{LongestStayS: 10})},
	{"a ship speeds with no alert", BreachesAlerted, sailThrough(api.Zone{MostKnots: 8})},
	{"a ship crosses a line with no alert", BreachesAlerted, sailThrough(api.Zone{Line: lineAcross})},
	{"its alert is of another rule", BreachesAlerted, sailThrough(api.Zone{MostKnots: 8}, breachAlert("A2", api.RuleStay))},
	{"one breach has two alerts", BreachesAlerted, sailThrough(api.Zone{MostKnots: 8}, breachAlert("A2", api.RuleSpeed), breachAlert("A3", api.RuleSpeed))},
}

var lineAcross = [][2]float64{{-0.001, 0.001}, {0.001, 0.001}}

func breachAlert(id string, rule api.ZoneRule) api.Alert {
	return api.Alert{ID: id, Kind: api.AlertZone, Zone: "roads", Rule: rule, Tracks: []string{"SHIP"}}
}

// sailThrough has revision 0 show a ship that goes north at 11 m/s, in a zone far from all others.
func sailThrough(rules api.Zone, alerts ...api.Alert) func(*story) {
	return func(s *story) {
		rules.ID, rules.Polygon = "roads", [][2]float64{{-0.01, -0.01}, {0.01, -0.01}, {0.01, 0.01}, {-0.01, 0.01}}
		s.zones = []api.Zone{rules}
		for _, alert := range alerts {
			alert.RaisedMs = s.run.StartMs + 12_000
			s.alerts = append(s.alerts, alert)
		}
		for second := range (s.run.EndMs - s.run.StartMs) / 1000 {
			s.edit(0, second, 0, func(p *api.Picture) {
				ship := api.Track{ID: "SHIP", MMSI: 235_000_001, Existence: 1}
				ship.Lat = 0.0001 * float64(second)
				p.Tracks = append(p.Tracks, ship)
			})
		}
	}
}

func TestEachPlantedBreachOfAZonesRuleIsCaught(t *testing.T) {
	perfect := storyIn(t, "faults", 34)
	plantEach(t, perfect, zoneBreaks)
	s := perfect.clone()
	sailThrough(api.Zone{MostKnots: 20, LongestStayS: 10, Line: lineAcross}, breachAlert("A2", api.RuleStay), breachAlert("A3", api.RuleLine))(s)
	if row := s.check(t).finding(BreachesAlerted); row.Broken > 0 || row.Examined != 2 {
		t.Errorf("two breaches with their alerts give %+v", row)
	}
}
