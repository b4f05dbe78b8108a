package faults

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/trial/promises"
)

// loseSector takes all of one sector's nodes, for longer than its mail is kept.
func loseSector(k kind) episode {
	return func(d *director) {
		end := d.strike(k, "of all a sector's nodes", d.anySectorsNodes()...)
		d.wait(10, 30)
		end()
		d.rest(15, 25)
	}
}

func (d *director) anySectorsNodes() []int {
	pick := d.chance.Int()
	if regions := d.regionsAtRest(); len(regions) > 0 {
		return d.holders(regions[pick%len(regions)])
	}
	return []int{0, 1, 2}
}

// dividing divides the sector with most regions. Another episode, unless that is nil, begins just as it does.
func dividing(meanwhile episode) episode {
	return func(d *director) {
		id := largestSector(d.regions())
		if id == "" {
			alone(killed)(d)
			return
		}
		division, err := d.admin.Divide(d.ctx, id)
		if d.err = cmp.Or(d.err, err); err != nil {
			return
		}
		d.sleep(time.Until(time.UnixMilli(division.AtMs).Add(-300 * time.Millisecond)))
		fault := promises.Fault{Kind: "division", Where: id, FromMs: time.Now().UnixMilli()}
		if meanwhile != nil {
			d.wait(0, 1.5)
			meanwhile(d)
		}
		d.sleep(time.Until(time.UnixMilli(division.AtMs).Add(time.Second)))
		d.recover()
		fault.UntilMs = time.Now().UnixMilli()
		d.faults = append(d.faults, fault)
		d.awaitPutOff(division)
		d.rest(20, 25)
	}
}

// awaitPutOff notes when a division is made, if its sector lacked mail at the agreed time.
func (d *director) awaitPutOff(division coast.Division) {
	const mostTries, knownWithin = 3, 10 * time.Second
	isMade := func() bool {
		return slices.ContainsFunc(d.regionsAtRest(), func(r client.Region) bool { return r.Sector == division.To })
	}
	for try := 0; try < mostTries && !d.over() && !isMade(); try++ {
		atMs := (time.Now().UnixMilli()/sector.DivisionEveryMs + 1) * sector.DivisionEveryMs
		d.sleep(time.Until(time.UnixMilli(atMs).Add(time.Second)))
		d.recover()
		fault := promises.Fault{Kind: "division", Where: division.From, FromMs: atMs, UntilMs: time.Now().UnixMilli()}
		if !isMade() {
			d.sleep(time.Until(time.UnixMilli(atMs).Add(knownWithin)))
		}
		if isMade() { // a try that is put off again excuses nothing
			d.faults = append(d.faults, fault)
		}
	}
}

// dividingAmidFaults strikes at any stage of a division: as it is asked for, before it is made, as it is, or as the new half moves away.
func dividingAmidFaults(d *director) {
	const every = sector.DivisionEveryMs * time.Millisecond
	id, meanwhile := largestSector(d.regions()), d.drawBrief()
	asked := time.Now().Add(10 * time.Second).Truncate(every).Add(every - 8*time.Second)
	d.sleep(time.Until(asked))
	asker, err := d.newAdmin()
	if d.err = cmp.Or(d.err, err); err != nil {
		return
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() {
		for id != "" && time.Since(asked) < promises.RecoverWithin {
			division, err := asker.Divide(d.ctx, id)
			if err == nil || strings.Contains(err.Error(), "about to divide") {
				d.sleep(time.Until(time.UnixMilli(cmp.Or(division.AtMs, time.Now().Add(every).UnixMilli())).Add(10 * time.Second)))
				return
			}
			d.sleep(time.Second)
		}
	})
	stage := pick(d, [2]float64{0, 0.8}, [2]float64{1, 7.5}, [2]float64{7.9, 8.4}, [2]float64{8.4, 10}, [2]float64{10, 16})
	d.wait(stage[0], stage[1])
	meanwhile(d)
}

func (d *director) drawBrief() episode {
	silencing, ending := pick(d, killed, powerLost, frozen, cutOff), pick(d, killed, powerLost, killedAmidWork)
	return pick(d, alone(silencing), alone(pick(d, d.kinds...)), everyNode(ending), loseMajority(silencing), overlapping(cutOff, ending))
}

// largestSector returns "" if none can divide.
func largestSector(regions []client.Region) (id string) {
	most := 1
	for _, r := range regions {
		if count := len(slices.DeleteFunc(slices.Clone(regions), func(other client.Region) bool { return other.Sector != r.Sector })); count > most {
			id, most = r.Sector, count
		}
	}
	return id
}

// calm is for the figures without a fault.
func calm(d *director) {
	fromMs := time.Now().UnixMilli()
	d.sleep(30 * time.Second)
	d.faults = append(d.faults, promises.Fault{Kind: "none", FromMs: fromMs, UntilMs: time.Now().UnixMilli()})
}
