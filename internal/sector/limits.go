package sector

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/gaussian"
)

// A site's limits are on what is accepted from it for one second of the reports' own time, whenever they arrive. So a
// backlog is judged as it would have been had it come on time, and a repeat uses up nothing. And since no count
// spans two seconds, a resumed sector rebuilds the counts from the records that it replays anyway.

// DefaultLimits admit two scans of 12,000 tracks in a second, a marina's boats side by side, and a slow feed of as many
// vessels as four cores can show in time (journal/bugs/K-21-a-receiver-overloads-its-sector.md).
var DefaultLimits = api.Limits{Reports: 24_000, Crowd: 256, TextBytes: 4 << 20, Vessels: 50_000}

// Rules before this algorithm had a higher default. What they accepted must be accepted again in a replay.
const formerVessels, fewerVesselsFrom = 200_000, 97

// defaultLateVessels stands for DefaultLimits.Vessels among late fixes, which cost far less.
const defaultLateVessels = 250_000

// mostVessels is the highest limit on vessels, and the most tracks that are kept of a radar or a camera.
const mostVessels = 300_000

// callersBeyond is how many MMSIs that call for help are admitted beyond the limit on vessels.
const callersBeyond = 1000

// everySite stands for a site in the limits that hold for all.
const everySite = ""

func (s Sites) limitsAt(site string, secondMs int64) api.Limits {
	place, known := s.places[site]
	return s.limitsFor(site, secondMs, known && s.during(place, secondMs).Kind == coast.Remote)
}

// limitsFor returns those of a site's late fixes, or of its other reports.
func (s Sites) limitsFor(site string, secondMs int64, late bool) api.Limits {
	own, all := s.list.Limits.of(site, secondMs, endOfLog), s.list.Limits.of(everySite, secondMs, endOfLog)
	if late {
		all.Vessels = cmp.Or(all.Vessels, defaultLateVessels)
	} else if secondMs < s.list.FormerLimitsUntilMs {
		all.Vessels = cmp.Or(all.Vessels, formerVessels)
	}
	return api.Limits{
		Reports:   cmp.Or(own.Reports, all.Reports, DefaultLimits.Reports),
		Crowd:     cmp.Or(own.Crowd, all.Crowd, DefaultLimits.Crowd),
		TextBytes: cmp.Or(own.TextBytes, all.TextBytes, DefaultLimits.TextBytes),
		Vessels:   cmp.Or(own.Vessels, all.Vessels, DefaultLimits.Vessels),
	}
}

// mostTracks is the tracker's bound for a site whose labels keep changing, which no verdict can count. It is 0 for the usual bound.
// A track outlasts a period of the limit on vessels, so a receiver has room for those of every period that it can still remember.
func mostTracks(kind coast.Kind, limits api.Limits) int {
	const tracksPerVessel, periodsHeld = 4, tracking.ForgetAfterMs/sendersPeriodMs + 2
	most := min(max(limits.Vessels*3/2, 3*min(limits.Reports, mostVessels), tracking.UsualTracksOfSite), mostVessels)
	if kind == coast.AIS {
		admitted := periodsHeld * (limits.Vessels + callersBeyond)
		most = min(max(most, admitted+1), tracksPerVessel*limits.Vessels) // a site is suspect at the bound itself
	}
	if most == tracking.UsualTracksOfSite {
		return 0
	}
	return most
}

// CheckLimits says what is wrong with those of an act, if anything.
func CheckLimits(limits *api.Limits) error {
	if limits == nil || min(limits.Reports, limits.Crowd, limits.TextBytes, limits.Vessels) < 0 {
		return errors.New(`a limits act needs "limits", none of them negative`)
	}
	if limits.Vessels > mostVessels {
		return fmt.Errorf(`"vessels" can be at most %d`, mostVessels)
	}
	return nil
}

// setLimits takes effect at a second for which nothing can have been accepted yet, so each second has one set of limits.
func (s *Sector) setLimits(act *api.Act) (effectMs int64, err error) {
	if err := CheckLimits(act.Limits); err != nil {
		return 0, err
	}
	if act.SiteID != everySite {
		if err := s.sites.check(act.SiteID); err != nil {
			return 0, err
		}
	}
	effectMs = max(secondOf(act.EffectMs), secondOf(s.now.ClockMs+FutureMs)+1000)
	s.sites.list.Limits = s.sites.list.Limits.with(setting[api.Limits]{act.SiteID, *act.Limits, effectMs, s.now})
	return effectMs, nil
}

// usage is what has been accepted from one site for one second.
type usage struct {
	reports, textBytes int
	// Few sites come near the limit on a crowd, and a map for each was 20 MB. So cells are only listed, and counted by a few
	// bits of their hashes, until one of those counts reaches the limit.
	cells  []cell
	rough  [64]int32
	crowds map[cell]int32 // nil until then
}

// quota is a site's usage for a second, and its limits there.
type quota struct {
	*usage
	limits   api.Limits
	senders  *senders // nil unless it is a receiver
	late     lateQuota
	replayed bool
}

// lateQuota is zero unless the scan has late fixes.
type lateQuota struct {
	senders *senders
	vessels int
	all     bool // every report of the site is one
}

func (s *Sector) lateQuotaOf(site string, kind coast.Kind, scan *api.Scan) lateQuota {
	if !hasFixes(kind, scan) {
		return lateQuota{}
	}
	return lateQuota{s.sendersOf(site, scan.TimeMs, true), s.sites.limitsFor(site, secondOf(scan.TimeMs), true).Vessels, kind == coast.Remote}
}

func (s *Sector) quotaOf(site string, timeMs int64) quota {
	secondMs := secondOf(timeMs)
	if s.usage == nil {
		s.usage = map[int64]map[string]*usage{}
	}
	if s.usage[secondMs] == nil {
		maps.DeleteFunc(s.usage, func(closedMs int64, _ map[string]*usage) bool { return closedMs < s.now.ClockMs-LateAfterMs })
		s.usage[secondMs] = map[string]*usage{}
	}
	if s.usage[secondMs][site] == nil {
		s.usage[secondMs][site] = new(usage)
	}
	return quota{usage: s.usage[secondMs][site], limits: s.sites.limitsAt(site, secondMs), replayed: s.now.ClockMs < s.resumedMs}
}

// expect makes room for the reports of a scan.
func (q quota) expect(reports int) {
	if q.crowds == nil {
		q.cells = slices.Grow(q.cells, reports)
	}
}

// isFull reports whether a cell has as many reports as a crowd may.
func (q quota) isFull(place cell) bool {
	if q.crowds == nil && int(q.rough[place>>26]) >= q.limits.Crowd {
		q.crowds = make(map[cell]int32, len(q.cells))
		for _, listed := range q.cells {
			q.crowds[listed]++
		}
		q.cells = nil
	}
	return q.crowds != nil && int(q.crowds[place]) >= q.limits.Crowd
}

// take counts a report, unless it is over a limit.
func (q quota) take(report *api.Report) Judgement {
	place, textBytes := cellOf(report), report.TextBytes()
	late := q.late.all || report.FixMs != 0
	switch {
	case late && report.MMSI == 0:
		return namelessFix
	case q.reports >= q.limits.Reports:
		return overReports
	case q.textBytes+textBytes > q.limits.TextBytes:
		return overTextBytes
	case late: // no crowd limits them: they go round the tracker, and one scan may have hours of a boat at its berth
		if !q.late.senders.admit(report.MMSI, mostSenders(report, q.late.vessels), q.replayed) {
			return overLateVessels
		}
	case q.isFull(place):
		return overCrowd
	case q.senders != nil && report.MMSI != 0 && !q.senders.admit(report.MMSI, mostSenders(report, q.limits.Vessels), q.replayed):
		return overVessels
	}
	q.reports++
	q.textBytes += textBytes
	switch {
	case late:
	case q.crowds != nil:
		q.crowds[place]++
	default:
		q.cells = append(q.cells, place)
		q.rough[place>>26]++
	}
	return inTime
}

// mostSenders leaves room for calls for help. A beacon's MMSI is always new, so a full receiver would never hear one.
func mostSenders(report *api.Report, vessels int) int {
	if alerts.IsCall(report) {
		return vessels + callersBeyond
	}
	return vessels
}

// cell is a hash of a square of latitude and longitude. A vague report could be of any vessel within its ellipse, so
// its square is larger: the smallest, doubled until it spans two sigmas.
type cell uint32

func cellOf(report *api.Report) cell {
	const smallestM, smallestPerDegree, mixer = 54, 2048, 0x9e3779b97f4a7c15
	variance, doublings := max(report.Cov[gaussian.EE], report.Cov[gaussian.NN]), 0
	for sideM := float64(smallestM); sideM*sideM < 4*variance; sideM *= 2 {
		doublings++
	}
	row, column := int64(math.Floor(report.Lat*smallestPerDegree))>>doublings, int64(math.Floor(report.Lon*smallestPerDegree))>>doublings
	return cell(uint64(row<<32+column<<8+int64(doublings)) * mixer >> 32)
}
