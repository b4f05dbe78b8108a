package outage

import (
	"math/rand/v2"

	"coastpic/internal/trial/truth"
)

// Trouble is a kind of outage. One strikes every 70 s, and the regions return from it at different times.
// Each then has an aftermath, like that of overloaded nodes, in which records are late or lost.
type Trouble struct {
	Name                  string
	ShortestMs, LongestMs int64
	Struck                float64 // the chance that a region is
	ScansLost             float64 // in the aftermath
}

// Troubles are the usual kinds. A long outage ends every track.
var Troubles = []Trouble{
	{Name: "none"},
	{Name: "short", ShortestMs: 4000, LongestMs: 16_000, Struck: 1, ScansLost: 0.4},
	{Name: "long", ShortestMs: 10_000, LongestMs: 25_000, Struck: 1, ScansLost: 0.75},
	{Name: "partial", ShortestMs: 4000, LongestMs: 25_000, Struck: 0.5, ScansLost: 0.4},
}

const (
	firstOutageMs, outageEveryMs = 25_000, 70_000
	returnsWithinMs              = 5000
	aftermathMs                  = 25_000
	// In an aftermath scans, copies and handovers are this late at most, and finals are computed late.
	scanDelayMs, copyDelayMs     = 10_000, 3000
	finalsLateMs, finalsLatestMs = 5000, 25_000
	copiesLost                   = 0.15
	// At other times a record takes this long to be logged, and a final to be computed.
	writeMs, computeMs = 60, 200
	// A record that is under way when a log stops can be lost. At worst that is the last round's receipt, so here it always is.
	receiptsLostMs = 3000
)

// outage is one region's. Its log stands still for a time, and its finals are late in the aftermath.
type outage struct{ fromMs, untilMs, finalsLateMs int64 }

// plan is the trouble of one run.
type plan struct {
	Trouble
	seed    uint64
	outages [][]outage // by region
}

func (t Trouble) plan(seed uint64, regions int, whole truth.Run) *plan {
	p, dice := &plan{t, seed, make([][]outage, regions)}, rand.New(rand.NewPCG(seed, 0))
	for dueMs := whole.StartMs + firstOutageMs; dueMs < whole.EndMs; dueMs += outageEveryMs {
		fromMs, lastsMs := dueMs+dice.Int64N(10_000), t.ShortestMs+dice.Int64N(t.LongestMs-t.ShortestMs+1)
		for region := range regions {
			o := outage{fromMs, fromMs + lastsMs + dice.Int64N(returnsWithinMs), finalsLateMs + dice.Int64N(finalsLatestMs-finalsLateMs)}
			if dice.Float64() < t.Struck {
				p.outages[region] = append(p.outages[region], o)
			}
		}
	}
	return p
}

// around returns the outage that a region is in at a time, or is just about to be, or is in the aftermath of.
func (p *plan) around(region int, timeMs int64) (o outage, found bool) {
	for _, o := range p.outages[region] {
		if timeMs >= o.fromMs-receiptsLostMs && timeMs < o.untilMs+aftermathMs {
			return o, true
		}
	}
	return outage{}, false
}

// upMs returns the first time, from some time on, at which a region's log takes records.
func (p *plan) upMs(region int, timeMs int64) int64 {
	if o, troubled := p.around(region, timeMs); troubled && timeMs >= o.fromMs {
		return max(timeMs, o.untilMs)
	}
	return timeMs
}

// computedMs returns when a final that was cut at some time is ready.
func (p *plan) computedMs(region int, cutMs int64) int64 {
	if o, troubled := p.around(region, cutMs); troubled && cutMs >= o.fromMs {
		return min(cutMs+o.finalsLateMs, o.untilMs+aftermathMs)
	}
	return cutMs + computeMs
}

func (p *plan) losesReceipt(region int, sentMs int64) bool {
	o, troubled := p.around(region, sentMs)
	return troubled && sentMs < o.untilMs
}

// hazard is what an aftermath does to one kind of record.
type hazard struct {
	lost    float64
	delayMs int64
}

// deliver returns when a record that is sent to a region gets there, if it does. Each sender draws its own
// dice from the time, so two versions of the service meet the same trouble though they send different records.
func (p *plan) deliver(h hazard, from, region int, sentMs int64) (loggedMs int64, arrives bool) {
	dice := rand.New(rand.NewPCG(p.seed<<48+uint64(sentMs), uint64(from)<<32|uint64(region)<<16+uint64(h.delayMs)))
	if o, troubled := p.around(region, sentMs); troubled && sentMs >= o.fromMs {
		return max(sentMs, o.untilMs) + dice.Int64N(h.delayMs), dice.Float64() >= h.lost
	}
	return p.upMs(region, sentMs+dice.Int64N(writeMs)), true
}
