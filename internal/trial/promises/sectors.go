package promises

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// learnDivisions brings the record's layout up to date, by what any node knows.
func (a audit) learnDivisions(ctx context.Context) {
	for name, n := range a.nodes {
		asking, cancel := context.WithTimeout(ctx, attemptsFor)
		divisions, err := n.Divisions(asking)
		if cancel(); err != nil {
			a.findings.note(name + " did not list the divisions: " + err.Error())
		}
		for _, d := range divisions {
			a.layout = a.layout.Divided(coast.Division(d))
		}
	}
}

// readMail gives a recomputation a stretch of the mail and the acts of each of its sectors.
func (a audit) readMail(ctx context.Context, c *recomputation, fromMs int64) {
	if len(a.layout.Sectors) == 1 {
		return
	}
	names := slices.Sorted(maps.Keys(a.nodes))
	for _, s := range a.layout.At(fromMs + stretchMs - 1).Sectors {
		region := s.Regions[0]
		if !slices.Contains(c.regions, region) {
			continue
		}
		var mail []sector.Logged
		name := names[(region+int(fromMs/stretchMs))%len(names)]
		asking, cancel := context.WithTimeout(ctx, RecoverWithin)
		origin, _ := a.layout.Origin(s.ID) // what came before that is the other half's too
		err := a.nodes[name].Mail(asking, a.layout.Regions[region].ID, max(fromMs, origin.AtMs), fromMs+stretchMs-1, func(body io.Reader) (err error) {
			mail, err = decodeMail(body)
			return err
		})
		cancel()
		if a.findings.examined(Recovers, 1); err != nil {
			a.findings.broken(Recovers, "%s did not export the mail of %s from %d: %v", name, s.ID, fromMs, err)
		}
		c.addMail(region, mail)
	}
}

// readLateMail goes on past the load's end, since the finals of an outage wait for mail until it is over.
func (a audit) readLateMail(ctx context.Context, c *recomputation) {
	for untilMs := nowMs(); len(a.layout.Sectors) > 1 && c.fedMs < untilMs && c.isBehind(); {
		a.readMail(ctx, c, c.fedMs+1)
		c.feedUntil(c.fedMs + stretchMs)
	}
}

func decodeMail(body io.Reader) (mail []sector.Logged, err error) {
	for lines := json.NewDecoder(body); lines.More() && err == nil; {
		mail = append(mail, sector.Logged{})
		err = lines.Decode(&mail[len(mail)-1])
	}
	return mail, err
}

// layoutOf returns the sectors as they were when a picture was cut.
func (r *record) layoutOf(name pictureName) *coast.Layout {
	return r.layout.At(sector.CutMs(name.timeMs, name.revision))
}

// sectorOf returns the place, in layoutOf, of the sector that cut a picture.
func (r *record) sectorOf(name pictureName) int {
	region, _ := r.layout.RegionIndex(name.region)
	return r.layoutOf(name).Regions[region].Sector
}

// addOutages counts the seconds in which one sector had no majority, and those in which a picture of another was late.
func (r *Result) addOutages(faults []Fault) {
	row := Finding{Promise: outageDelaysNone}
	for _, fault := range faults {
		for _, second := range r.Timeline {
			if fault.NoMajorityIn == nil || !fault.holds(second.TimeMs) {
				continue
			}
			for id, waitedMs := range second.RegionMs {
				if slices.Contains(fault.NoMajorityIn, id) {
					continue
				}
				if row.Examined++; waitedMs > pictureWithinMs {
					row.breach("a console waited %d ms for %s at %d, during %s", waitedMs, id, second.TimeMs, fault.Kind)
				}
			}
		}
	}
	if row.Examined > 0 {
		r.Counted = append(r.Counted, row)
	}
}
