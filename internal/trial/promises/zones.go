package promises

import (
	"maps"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// A breach is owed an alert only where no error of a track could explain it.
const (
	// legSeconds is how long a vessel is followed, to judge its speed or a crossing.
	legSeconds = 20
	// A vessel is surely too fast at speedingFactor times the limit, and speedingMps more.
	speedingFactor, speedingMps = 1.5, 2
	// clearOfLineM is how far from a line a crossing begins and ends.
	clearOfLineM = 40
)

// isPlainShip reports whether no guide excuses a track from a zone's rules.
func isPlainShip(t *api.Track) bool {
	const firstShipMMSI, lastShipMMSI = 200_000_000, 799_999_999
	unusual := t.Flags&(api.Dark|api.Coasting|api.Manual|api.Remote|api.Border) != 0 || t.PartOf != ""
	return !unusual && t.Existence >= sureExistence && firstShipMMSI <= t.MMSI && t.MMSI <= lastShipMMSI
}

// visit is an unbroken stay of a plain ship in a zone and in one sector, as revision 0 shows it.
type visit struct {
	fromMs int64
	sector int
	places []*track // one a second
}

func (v *visit) untilMs() int64 { return v.fromMs + 1000*int64(len(v.places)) }

// checkZoneRules holds the alerts to the rules of the coast file's zones, which stand throughout a run.
func (r *record) checkZoneRules(f *findings) {
	for _, zone := range r.logbook.zones {
		if zone.Drawn != nil || len(zone.Mute)+len(zone.ExemptMMSI) > 0 || zone.MostKnots == 0 && zone.LongestStayS == 0 && zone.Line == nil {
			continue
		}
		visits, formers := r.visitsTo(coast.NewRing(zone.Polygon))
		for _, v := range visits {
			for _, rule := range v.breaches(&zone) {
				r.checkBreach(&zone, rule, v, formers, f)
			}
		}
	}
}

// visitsTo also returns the ids that each track has had before.
func (r *record) visitsTo(ring coast.Ring) (visits []*visit, formers map[trackID][]string) {
	last, formers := map[trackID]*visit{}, map[trackID][]string{}
	for timeMs := r.startMs; sector.CutMs(timeMs, sector.FinalRevision) <= r.endMs; timeMs += 1000 {
		for _, tile := range r.layout.Regions {
			contents := r.pictures[pictureName{tile.ID, timeMs, 0}]
			if len(contents) == 0 {
				continue
			}
			p := contents[0]
			for _, one := range p.renamings {
				if !slices.Contains(formers[one.is], one.was.Value()) {
					formers[one.is] = slices.Concat(formers[one.is], formers[one.was], []string{one.was.Value()})
				}
			}
			for i := range p.tracks {
				t := &p.tracks[i]
				if !t.plainShip || !ring.Contains(float64(t.lat), float64(t.lon)) {
					continue
				}
				if v, own := last[t.id], r.sectorOf(p.pictureName); v == nil || v.untilMs() != timeMs || v.sector != own {
					last[t.id] = &visit{fromMs: timeMs, sector: own}
					visits = append(visits, last[t.id])
				}
				last[t.id].places = append(last[t.id].places, t)
			}
		}
	}
	return visits, formers
}

func (v *visit) breaches(zone *api.Zone) []api.ZoneRule {
	const knotMps, staySlackS = 1852.0 / 3600, 3
	broken := map[api.ZoneRule]bool{}
	if zone.LongestStayS > 0 && int64(len(v.places)) > zone.LongestStayS+staySlackS {
		broken[api.RuleStay] = true
	}
	for i := legSeconds; i < len(v.places); i++ {
		from, to := v.places[i-legSeconds], v.places[i]
		if zone.MostKnots > 0 && metresApart(from, to)/legSeconds > speedingFactor*zone.MostKnots*knotMps+speedingMps {
			broken[api.RuleSpeed] = true
		}
		if zone.Line != nil && clearlyCrosses(coast.NewLine(zone.Line), from, to) {
			broken[api.RuleLine] = true
		}
	}
	return slices.Sorted(maps.Keys(broken))
}

func metresApart(a, b *track) float64 {
	const degreeM = 111_200
	eastDeg := math.Remainder(float64(b.lon-a.lon), 360) * math.Cos(float64(a.lat)*math.Pi/180)
	return degreeM * math.Hypot(eastDeg, float64(b.lat-a.lat))
}

// clearlyCrosses asks that the way crosses the line wherever, near its two ends, it begins and ends.
func clearlyCrosses(line coast.Ring, from, to *track) bool {
	for _, a := range cornersOf(around(from, clearOfLineM)) {
		for _, b := range cornersOf(around(to, clearOfLineM)) {
			if !line.Crosses(a[0], a[1], b[0], b[1]) {
				return false
			}
		}
	}
	return true
}

func cornersOf(b coast.Bounds) [4][2]float64 {
	return [4][2]float64{{b.South, b.West}, {b.South, b.East}, {b.North, b.West}, {b.North, b.East}}
}

// checkBreach wants an alert that is open at some time of the visit, and no second one raised while that is.
func (r *record) checkBreach(zone *api.Zone, rule api.ZoneRule, v *visit, formers map[trackID][]string, f *findings) {
	ship, found := v.places[0], false
	var raised []api.Alert
	for _, alert := range r.logbook.breaches {
		if alert.Zone != zone.ID || alert.Rule != rule || len(alert.Tracks) == 0 || alert.EndedMs != 0 && alert.EndedMs < v.fromMs {
			continue
		}
		own := alert.Tracks[0] == ship.id.Value()
		found = found || own || slices.Contains(formers[ship.id], alert.Tracks[0])
		if own && v.fromMs < alert.RaisedMs && alert.RaisedMs < v.untilMs() {
			raised = append(raised, alert)
		}
	}
	if f.examined(BreachesAlerted, 1); !found {
		f.broken(BreachesAlerted, "%v broke the rule %s of %s between %d and %d, and no node listed an alert", ship, rule, zone.ID, v.fromMs, v.untilMs())
	}
	for _, first := range raised {
		for _, second := range raised {
			if first.ID != second.ID && first.RaisedMs <= second.RaisedMs && (first.EndedMs == 0 || second.RaisedMs < first.EndedMs) {
				f.broken(BreachesAlerted, "%v has both %s and %s for the rule %s of %s", ship, first.ID, second.ID, rule, zone.ID)
			}
		}
	}
}
