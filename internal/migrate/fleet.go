package migrate

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// A fleet has its vessels' last reports. The releases kept only labels, or in a backup only places. The reports are in the log.

// turnMs is the time in which the slowest antenna turns.
const turnMs = 15_000

// localTracks are by site and label.
type localTracks map[[2]string]*tracking.LocalTrack

// scanned is localTracks while millions of reports are noted: by site, and then by label.
type scanned map[string]map[string]*tracking.LocalTrack

func (all scanned) note(scan *api.Scan) {
	labels := all[scan.Site]
	if labels == nil {
		labels = map[string]*tracking.LocalTrack{}
		all[scan.Site] = labels
	}
	for i := range scan.Tracks {
		report := &scan.Tracks[i]
		t := labels[report.Label]
		if t == nil {
			t = &tracking.LocalTrack{Site: scan.Site, Label: report.Label, SinceMs: scan.TimeMs, TenureS: math.MaxInt8, Last: new(api.Report)}
			labels[report.Label] = t
		}
		if t.SinceMs = min(t.SinceMs, scan.TimeMs); scan.TimeMs > t.TimeMs {
			if t.TimeMs != 0 {
				t.GapMs = int32(scan.TimeMs - t.TimeMs)
			}
			t.TimeMs, *t.Last = scan.TimeMs, *report
		}
	}
}

func (all scanned) localTracks() localTracks {
	tracks := localTracks{}
	for site, labels := range all {
		for label, t := range labels {
			tracks[[2]string{site, label}] = t
		}
	}
	return tracks
}

// eachScan shows the scans that counted, of those logged between two times.
func (c *conversion) eachScan(fromMs, untilMs int64, wanted func(site string) bool, show func(*api.Scan)) error {
	return c.read(fromMs, wanted, func(entry table.Entry) bool {
		if entry.StampMs >= untilMs {
			return false
		}
		scans := []*api.Scan{entry.Record.Scan}
		for k := 0; entry.Record.Mail != nil && k < len(entry.Record.Mail.Letters); k++ {
			scans = append(scans, entry.Record.Mail.Letters[k].Scan)
		}
		for _, scan := range scans {
			// It goes by the times, since one replica may read a record from a file, with its verdicts, and another from the log.
			timely := scan != nil && scan.TimeMs >= entry.StampMs-sector.LateAfterMs && scan.TimeMs <= entry.StampMs+sector.FutureMs
			if timely && wanted(scan.Site) {
				show(scan)
			}
		}
		return true
	})
}

// lastReports returns the local tracks as they stood at each of some times. With slowToo, it looks as far back as a moored ship may be silent.
func (c *conversion) lastReports(l *sector.Lasting, slowToo bool, given []api.Scan, timesMs ...int64) (found []localTracks, err error) {
	noted := make([]scanned, len(timesMs))
	for i := range noted {
		noted[i] = scanned{}
	}
	note := func(scan *api.Scan) {
		for i, timeMs := range timesMs {
			if scan.TimeMs <= timeMs {
				noted[i].note(scan)
			}
		}
	}
	for i := range given {
		note(&given[i])
	}
	latelyMs := l.FinalMs - turnMs
	if receivers := receiversOf(l); slowToo && len(receivers) > 0 {
		if err := c.eachScan(l.FinalMs-tracking.LongestSilenceMs, latelyMs, func(site string) bool { return receivers[site] }, note); err != nil {
			return nil, err
		}
	}
	err = c.eachScan(latelyMs, sector.CutMs(l.FinalMs, sector.FinalRevision), func(string) bool { return true }, note)
	for _, tracks := range noted {
		found = append(found, tracks.localTracks())
	}
	return found, err
}

func receiversOf(l *sector.Lasting) map[string]bool {
	receivers := map[string]bool{}
	for _, history := range l.Sites.Histories {
		if site := history[len(history)-1].Site; site.Kind == coast.AIS {
			receivers[site.ID] = true
		}
	}
	return receivers
}

// addFleets gives a state its vessels. Only a handover of format 3 has the slow ships' reports.
func (c *conversion) addFleets(l *sector.Lasting, h *handover, vessels []namedVessel) error {
	found, err := c.lastReports(l, !h.Watch.Linked, h.Slow, l.FinalMs, l.LiveMs)
	if err != nil {
		return err
	}
	l.FinalFleet, l.LiveFleet = h.fleet(l.FinalMs, vessels, found[0]), h.fleet(l.LiveMs, vessels, found[1])
	if lost := len(vessels) + len(h.Sought) - len(l.LiveFleet.Vessels); lost > 0 {
		c.logger.Warn("not carried: the ids of some vessels, whose reports could not be told from their neighbours'", "ids", lost, "of", len(vessels))
	}
	return nil
}

func (h *handover) fleet(timeMs int64, vessels []namedVessel, found localTracks) *tracking.Fleet {
	fleet := &tracking.Fleet{TimeMs: timeMs, Lessons: h.Lessons}
	for _, named := range vessels {
		v := named.vessel(timeMs)
		for _, label := range named.Labels {
			t := found[label]
			if t == nil {
				continue
			}
			if v.Tracks = append(v.Tracks, *t); t.TimeMs > v.Last.TimeMs {
				v.Last = fixOf(&t.Last.State, t.TimeMs)
			}
		}
		if v.Tracks != nil {
			fleet.Vessels = append(fleet.Vessels, v)
		}
	}
	for _, sought := range h.Sought {
		v := sought.vessel(timeMs)
		v.Missing, v.Dark, v.Last = true, sought.Sender == 0, fixOf(&sought.Fix, sought.SeenMs)
		for _, label := range sought.Labels {
			v.Tracks = append(v.Tracks, tracking.LocalTrack{Site: label[0], Label: label[1]})
		}
		fleet.Vessels = append(fleet.Vessels, v)
	}
	return fleet
}

// vessel takes one that was shown for an established one, since nothing says how old it was.
func (n namedVessel) vessel(timeMs int64) tracking.Vessel {
	const ageMs, likely = 60_000, 0.9
	v := tracking.Vessel{
		ID: n.ID, NamedMs: timeMs - ageMs, FoundedMs: timeMs - ageMs, Existence: likely, Feeds: 1, MostFeeds: 1, Shown: true, EverShown: true,
		MMSI: cmp.Or(n.MMSI, n.Sender), Particulars: n.Particulars, Dark: n.MMSI != 0 || n.Sender == 0,
	}
	if v.MMSI != 0 {
		v.HeardFromMs, v.HeardUntilMs = timeMs-ageMs, timeMs
	}
	return v
}

func fixOf(s *api.State, timeMs int64) tracking.Fix {
	return tracking.Fix{
		TimeMs: timeMs, Lat: s.Lat, Lon: s.Lon, Ve: s.Ve, Vn: s.Vn,
		VarianceM2: (s.Cov[gaussian.EE] + s.Cov[gaussian.NN]) / 2, SpeedVariance: (s.Cov[gaussian.UU] + s.Cov[gaussian.VV]) / 2,
	}
}

// vesselsInWatch finds the labels of a checkpoint's vessels, of which the watch knows only the places. Each label goes to
// the vessel that it lies on, unless another is nearly as close: a new id does less harm than a neighbour's.
func (c *conversion) vesselsInWatch(l *sector.Lasting) ([]namedVessel, error) {
	found, err := c.lastReports(l, true, nil, l.LiveMs)
	if err != nil {
		return nil, err
	}
	vessels := make([]namedVessel, len(l.Watch.Vessels))
	for i := range vessels {
		v := l.Watch.Vessels[i]
		if vessels[i] = (namedVessel{ID: v.ID, Sender: v.MMSI, Particulars: v.Particulars, Fix: v.Fix, SeenMs: v.SeenMs}); v.Dark {
			vessels[i].MMSI = v.MMSI
		}
	}
	slices.SortStableFunc(vessels, func(a, b namedVessel) int { return cmp.Compare(a.Fix.Lat, b.Fix.Lat) })
	for _, label := range slices.SortedFunc(maps.Keys(found[0]), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
		if t := found[0][label]; t.Last.MMSI != 0 || t.TimeMs > l.LiveMs-turnMs {
			if owner := ownerOf(t, vessels); owner != nil {
				owner.Labels = append(owner.Labels, label)
			}
		}
	}
	return vessels, nil
}

// ownerOf takes vessels in order of latitude.
func ownerOf(t *tracking.LocalTrack, vessels []namedVessel) (owner *namedVessel) {
	const mostDegrees, sigmas, hullM, clearance = 0.01, 4, 50, 2
	report, nearestM, nextM := fixOf(&t.Last.State, t.TimeMs), math.Inf(1), math.Inf(1)
	first, _ := slices.BinarySearchFunc(vessels, report.Lat-mostDegrees, func(v namedVessel, lat float64) int { return cmp.Compare(v.Fix.Lat, lat) })
	for i, scale := first, geo.ScaleAt(report.Lat); i < len(vessels) && vessels[i].Fix.Lat < report.Lat+mostDegrees; i++ {
		v := &vessels[i]
		seconds := float64(t.TimeMs-v.SeenMs) / 1000
		way := gaussian.Vector{
			E: float64(geo.WrapLon(report.Lon-v.Fix.Lon)*scale.EastM) - float64(v.Fix.Ve*seconds),
			N: float64((report.Lat-v.Fix.Lat)*scale.NorthM) - float64(v.Fix.Vn*seconds),
		}
		switch awayM := math.Sqrt(way.LengthM2()); {
		case t.Last.MMSI != 0 && t.Last.MMSI != v.Sender:
		case awayM < nearestM:
			owner, nearestM, nextM = v, awayM, nearestM
		default:
			nextM = min(nextM, awayM)
		}
	}
	if owner == nil || nextM < clearance*nearestM || nearestM > hullM+float64(sigmas*math.Sqrt(report.VarianceM2+fixOf(&owner.Fix, 0).VarianceM2)) {
		return nil
	}
	return owner
}
