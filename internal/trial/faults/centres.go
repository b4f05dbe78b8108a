package faults

import (
	"cmp"
	"io"
	"slices"
	"time"

	"coastpic/internal/cluster/admin"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/trial/promises"
)

var centreCutOff = kind{name: "partition", strike: func(t target) (mend, error) {
	t.setLinks(t.others(t.inCentre(t.member().Centre)...), condition{Cut: true}, condition{Cut: true})
	return t.heal, nil
}}

func (c *cluster) inCentre(centre string) []int {
	return slices.DeleteFunc(c.others(), func(index int) bool { return c.machines[index].member().Centre != centre })
}

// spreadOut adds a round trip to every link, whatever else befalls it, but to none within a centre.
func (c *cluster) spreadOut(roundTrip time.Duration) {
	if roundTrip == 0 {
		return
	}
	setLink := c.setLink
	c.setLink = func(from, to int, link condition) {
		centre := c.machines[from].member().Centre
		if centre == "" || centre != c.machines[to].member().Centre {
			link.Delay += roundTrip / 2
		}
		setLink(from, to, link)
	}
	for from := range c.machines {
		for _, to := range c.others(from) {
			c.setLink(from, to, condition{})
		}
	}
}

// centreSet cuts off each data centre, and takes its power, in an order of the seed's.
func (d *director) centreSet() (episodes []episode) {
	var centres []string
	for _, m := range d.machines {
		if !slices.Contains(centres, m.member().Centre) {
			centres = append(centres, m.member().Centre)
		}
	}
	lose := loseCentre
	if len(centres) == 2 {
		lose = loseOneOfTwoCentres
	}
	for _, centre := range centres {
		episodes = append(episodes, lose(centreCutOff, centre), lose(d.harshestEnd(), centre))
	}
	d.shuffle(episodes)
	return episodes
}

// harshestEnd is a loss of power, where the machine permits that.
func (d *director) harshestEnd() kind {
	if slices.ContainsFunc(d.kinds, func(k kind) bool { return k.name == powerLost.name }) {
		return powerLost
	}
	return killed
}

// loseCentre is one fault, however many nodes it strikes, so it excuses no missed second. It often outlasts what the log keeps.
func loseCentre(k kind, centre string) episode {
	return func(d *director) {
		end := d.strike(k, "of a centre", d.inCentre(centre)...)
		d.wait(5, 60)
		if end(); !d.over() {
			d.faults[len(d.faults)-1].NotAlone = false
		}
	}
}

// loseOneOfTwoCentres has the other take over. Nothing may be saved before that command, and every second is due soon after it.
func loseOneOfTwoCentres(k kind, centre string) episode {
	return func(d *director) {
		const settleMs = 500 // for what was on its way between the centres
		survivors := d.others(d.inCentre(centre)...)
		end := d.strike(k, "of a centre", d.inCentre(centre)...)
		undecided := promises.Fault{Kind: "the wait for a takeover", Where: centre, NoMajority: true, TakenOver: true}
		undecided.FromMs = time.Now().UnixMilli()
		d.wait(0.5, 15)
		undecided.StruckMs, undecided.UntilMs = undecided.FromMs+settleMs, time.Now().UnixMilli()
		at := settings.Node{DataDir: d.machines[pick(d, survivors...)].dataDir()}
		d.stuck = cmp.Or(d.stuck, admin.TakeOver(d.ctx, at.LogDir(), io.Discard))
		d.wait(30, 60)
		if end(); !d.over() {
			last := &d.faults[len(d.faults)-1]
			last.NoMajority, last.NoMajorityIn, last.NotAlone = false, nil, false
			d.faults = append(d.faults, undecided)
		}
		d.recover()
		d.wait(10, 15) // a node is ready before it is given its replicas back
	}
}
