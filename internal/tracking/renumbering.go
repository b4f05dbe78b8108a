package tracking

import (
	"math"

	"coastpic/internal/tracking/geo"
)

// A site that has restarted gives its old labels to other vessels, and in a crowd each of those is near enough to be
// believed. One label cannot show that, since its vessel may have turned. A sample of the site's labels does.

// labelCheck finds out, when it is first asked, which sites' labels no longer mean the vessels that have been forgotten.
type labelCheck struct {
	gone map[mark]*gone
	// held returns the id that the vessel of a site's k-th strand holds for good, or 0.
	held       func(site int32, k int) ID
	bySite     map[int32][]*gone // in no order
	renumbered map[int32]bool
}

// areRenumbered reports whether more of a site's earlier labels are plainly on other vessels than on their own.
func (c *labelCheck) areRenumbered(site int32, sites siteList) bool {
	if c.bySite == nil {
		c.bySite, c.renumbered = map[int32][]*gone{}, map[int32]bool{}
		for m, g := range c.gone {
			if m.mmsi == 0 {
				c.bySite[m.site] = append(c.bySite[m.site], g)
			}
		}
	}
	if _, known := c.renumbered[site]; !known {
		c.renumbered[site] = c.poll(site, sites[site].strands) < 0
	}
	return c.renumbered[site]
}

// isBorneOut reports whether no other vessel fits a strand better than its label's. One label alone is believed only then, since a
// tracker also exchanges those of neighbours. It follows areRenumbered.
func (c *labelCheck) isBorneOut(site int32, t *strand) bool {
	own := c.gone[mark{site: site, key: t.key}]
	return own == nil || labelVote(t, own, c.bySite[site]) > 0
}

// poll adds up the votes of a sample of a site's strands that have begun anew under an earlier label.
func (c *labelCheck) poll(site int32, strands []strand) (votes int) {
	const sample = 16
	for k, asked := 0, 0; k < len(strands) && asked < sample; k++ {
		t := &strands[k]
		own := c.gone[mark{site: site, key: t.key}]
		if own == nil || t.sinceMs <= own.timeMs {
			continue
		}
		if id := c.held(site, k); id != 0 && id != own.id { // that one is back, and so no longer among the forgotten
			votes--
		} else {
			votes += labelVote(t, own, c.bySite[site])
		}
		asked++
	}
	return votes
}

// labelVote is 1 if a strand lies where its label's vessel should. It is -1 if that cannot have got there, or if it lies where another should.
func labelVote(t *strand, own *gone, all []*gone) int {
	const noiseM, nearM, farTimes = 50, 300, 3
	if own.proof(t) == 0 {
		return -1
	}
	scale := geo.ScaleAt(t.report.Lat)
	ownM, nearestM := own.missM(t, scale), math.Inf(1)
	if ownM <= noiseM {
		return 1
	}
	for _, g := range all {
		nearestM = min(nearestM, g.missM(t, scale))
	}
	switch {
	case ownM <= nearestM:
		return 1
	case nearestM < nearM && ownM > noiseM+float64(farTimes*nearestM):
		return -1
	}
	return 0
}

// missM returns how far a strand is from the vessel, had that held its course or, if that is less, stayed where it was.
func (g *gone) missM(t *strand, scale geo.Scale) float64 {
	sailed, stayed := g.offCourse(t, scale, float64(t.timeMs-g.timeMs)/1000), g.offCourse(t, scale, 0)
	return math.Sqrt(min(sailed.LengthM2(), stayed.LengthM2()))
}
