package outage

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/region"
	"coastpic/internal/tracking"
)

// A replica does not send a handover that has less than this long to get there.
const handoverMarginMs = 2000

// cluster does for its regions what gateways, logs and replicas do, as far as the plan lets it.
type cluster struct {
	queue
	layout   *coast.Layout
	regions  []*region.Region
	plan     *plan
	tally    *tally
	finals   map[int64][]*region.Cut             // by time and region, until all have cut theirs
	withheld map[*region.Cut][]tracking.Withheld // by those finals
}

func newCluster(layout *coast.Layout, startMs int64, plan *plan, tally *tally) *cluster {
	c := &cluster{layout: layout, plan: plan, tally: tally, finals: map[int64][]*region.Cut{}, withheld: map[*region.Cut][]tracking.Withheld{}}
	for i := range layout.Regions {
		c.regions = append(c.regions, region.New(layout, i))
		c.tickAt(i, startMs)
	}
	return c
}

func (c *cluster) tickAt(index int, timeMs int64) {
	c.at(c.plan.upMs(index, timeMs), func() {
		c.log(region.Part{Region: index})
		c.tickAt(index, region.NextCutMs(c.nowMs))
	})
}

// send takes each part of a scan to its home, and from there to the margins.
func (c *cluster) send(arrival *api.Arrival) {
	parts, _ := region.Route(c.layout, &arrival.Scan, &api.Acknowledgement{}) // an unusable scan has none
	site, _ := c.layout.SiteIndex(arrival.Scan.Site)
	for _, home := range parts {
		c.deliver(hazard{c.plan.ScansLost, scanDelayMs}, site, home.Region, arrival.ReceivedMs, func() {
			for _, margin := range region.Copies(c.layout, home, c.log(home)) {
				c.deliver(hazard{copiesLost, copyDelayMs}, site, margin.Region, c.nowMs, func() { c.log(margin) })
			}
		})
	}
}

func (c *cluster) deliver(h hazard, from, to int, sentMs int64, arrive func()) {
	if loggedMs, arrives := c.plan.deliver(h, from, to, sentMs); arrives {
		c.at(loggedMs, arrive)
	}
}

func (c *cluster) log(part region.Part) []api.Verdict {
	verdicts, cuts := c.regions[part.Region].Apply(c.nowMs, part.Record)
	for _, cut := range cuts {
		if cut.Revision == 0 {
			c.tally.take(moment{cut.TimeMs, cut.Revision}, part.Region, &picture{cut.Tracks(), cut.Withheld()})
		}
		if cut.Final {
			c.withheld[cut] = cut.Withheld()
			c.tally.take(moment{cut.TimeMs, unsettled}, part.Region, &picture{cut.Proposed().Tracks, c.withheld[cut]})
			c.settle(part.Region, cut)
			c.at(c.plan.computedMs(part.Region, c.nowMs), func() { c.handOver(part.Region, cut) })
		}
	}
	return verdicts
}

// settle waits for every region's final, as replicas do only for a time.
func (c *cluster) settle(index int, final *region.Cut) {
	if c.finals[final.TimeMs] == nil {
		c.finals[final.TimeMs] = make([]*region.Cut, len(c.regions))
	}
	finals := c.finals[final.TimeMs]
	if finals[index] = final; slices.Contains(finals, nil) {
		return
	}
	delete(c.finals, final.TimeMs)
	region.Settle(finals, func(settlement region.Part) { c.log(settlement) })
	for i, cut := range finals {
		c.tally.take(moment{cut.TimeMs, cut.Revision}, i, &picture{cut.Tracks(), c.withheld[cut]})
		delete(c.withheld, cut)
	}
}

// handOver logs a final's handovers in the other regions, and the receipts of those that were in time at home.
func (c *cluster) handOver(from int, final *region.Cut) {
	retried := hazard{0, copyDelayMs}
	for _, part := range final.Handovers() {
		if c.nowMs >= part.ClosesMs()-handoverMarginMs {
			continue
		}
		c.deliver(retried, from, part.Region, c.nowMs, func() {
			c.log(part)
			if receipt, needed := part.Receipt(); needed && c.nowMs < part.ClosesMs() && !c.plan.losesReceipt(from, c.nowMs) {
				c.deliver(retried, part.Region, from, c.nowMs, func() { c.log(receipt) })
			}
		})
	}
}
