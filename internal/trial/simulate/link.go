package simulate

import (
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/chance"
)

// link carries one site's scans: late, out of order, twice, or not at all.
type link struct {
	scenario.Links
	random     chance.Stream
	partTracks int
	usualMs    float64

	outageFromMs, outageUntilMs int64
	outageBuffers               bool // the site sends the outage's scans afterwards

	inFlight []api.Arrival
}

const slowestLinkMs = 8000

func newLink(p plan, r *run) *link {
	l := &link{
		Links: r.scenario.Links, random: chance.New(r.Seed, "link", p.index),
		partTracks: p.habit.PartTracks, outageUntilMs: r.StartMs,
	}
	switch fastShare := 1 - l.SlowShare; {
	case l.AllLate:
		l.usualMs = 6000 + 1500*p.slowness
	case p.slowness <= fastShare:
		l.usualMs = 20 + 300*p.slowness/fastShare
	default:
		l.usualMs = 500 + 7000*math.Pow((p.slowness-fastShare)/l.SlowShare, 1.5)
	}
	l.planOutage()
	return l
}

func (l *link) planOutage() {
	if l.OutagesPerHour <= 0 {
		l.outageFromMs, l.outageUntilMs = math.MaxInt64, math.MaxInt64
		return
	}
	l.outageFromMs = l.outageUntilMs + int64(l.random.ExpFloat64()*3_600_000/l.OutagesPerHour)
	l.outageUntilMs = l.outageFromMs + int64(l.random.Between(3000, 25_000))
	l.outageBuffers = l.random.Happens(0.5)
}

// send puts a scan on its way, at the true time.
func (l *link) send(scan api.Scan, sentMs int64) {
	for sentMs >= l.outageUntilMs {
		l.planOutage()
	}
	if sentMs >= l.outageFromMs {
		if !l.outageBuffers {
			return
		}
		sentMs = l.outageUntilMs
	}
	if l.partTracks <= 0 || len(scan.Tracks) == 0 {
		l.carry(scan, sentMs)
		return
	}
	for part := range slices.Chunk(scan.Tracks, l.partTracks) {
		l.carry(api.Scan{Site: scan.Site, TimeMs: scan.TimeMs, Tracks: part, Origin: scan.Origin}, sentMs)
	}
}

func (l *link) carry(scan api.Scan, sentMs int64) {
	jitterMs := l.random.ExpFloat64() * min(20+l.usualMs/8, 300)
	delayMs := min(l.usualMs+jitterMs, slowestLinkMs)
	if l.random.Happens(l.TooLateShare) {
		delayMs = l.random.Between(10_050, 14_000)
	}
	l.inFlight = append(l.inFlight, api.Arrival{ReceivedMs: sentMs + int64(delayMs), Scan: scan})
	if l.random.Happens(l.RedeliveryShare) { // as after a lost acknowledgement
		l.inFlight = append(l.inFlight, api.Arrival{ReceivedMs: sentMs + int64(delayMs+l.random.Between(100, 6000)), Scan: scan})
	}
}

// deliver appends what has arrived by a time.
func (l *link) deliver(arrivals []api.Arrival, nowMs int64) []api.Arrival {
	l.inFlight = slices.DeleteFunc(l.inFlight, func(a api.Arrival) bool {
		if a.ReceivedMs <= nowMs {
			arrivals = append(arrivals, a)
		}
		return a.ReceivedMs <= nowMs
	})
	return arrivals
}
