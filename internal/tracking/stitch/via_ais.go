package stitch

import (
	"math"
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/nearby"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// A radar's display also lists the ships that its own AIS hears, mostly without their MMSIs. Such a report (see api.ViaAIS) is no
// evidence beside any other: it would bear out a false broadcast, double an echo, and align its radar with nothing.
// So it is read only while nothing else accounts for its ship.

// accounts are the reports that may account for one.
type accounts struct {
	all   []account
	index nearby.Index
}

type account struct {
	site   int
	timeMs int64
	report *scan.Reading
}

// accountsOf returns the newest reports of the vessels that were shown a second ago.
func accountsOf(sites local.Sites, vessels []*state.Vessel, now *state.Moment) *accounts {
	a := new(accounts)
	for number := range min(len(sites), len(now.Sites)) {
		site, described := &sites[number], &now.Sites[number]
		for k := range site.Tracks {
			t := &site.Tracks[k]
			if t.Vessel == scene.None || described.Ignored || site.Standing(t, described, now.HeardMs(site.NewestMs)) == scene.Ended {
				continue
			}
			if v := vessels[t.Vessel]; v.Shown || v.Host != scene.None {
				a.index.Add(new(now.AsSent(t)), int32(len(a.all)))
				a.all = append(a.all, account{number, t.TimeMs, t.Report})
			}
		}
	}
	a.index.Sort()
	return a
}

// explain reports whether some other report is likely to be of the same ship. Of several radars that pass one on, the first counts.
func (a *accounts) explain(h *local.Heard, site int, now *state.Moment) bool {
	const gate, hullM, beamM, slackMps = 16, 40, 10, 0.5
	report := h.Report
	point, scale, cov := now.PointOf(report, h.Batch.TimeMs, now.TimeMs), geo.ScaleAt(report.Lat), gaussian.Matrix(report.Cov)
	if report.IsStill() {
		cov.AddRound(hullM*hullM, slackMps*slackMps)
	} else { // a hull lies along its course, so what is abeam is another vessel
		cov.AddRound(beamM*beamM, slackMps*slackMps)
		cov.AddPosition(gaussian.Plane{}.Plus(hullM*hullM/report.Speed2(), gaussian.Outer(report.Ve, report.Vn)))
	}
	reachM := math.Sqrt(2 * gate * (max(report.Cov[gaussian.EE], report.Cov[gaussian.NN]) + hullM*hullM))
	for k := range a.index.Within(&point, scale, reachM, reachM) {
		other := &a.all[k]
		if other.report.ViaAIS && other.site >= site || min(report.MMSI, other.report.MMSI) != 0 && report.MMSI != other.report.MMSI {
			continue
		}
		at, sum := now.PointOf(other.report, other.timeMs, now.TimeMs), cov
		sum.AddScaled(1, (*gaussian.Matrix)(&other.report.Cov))
		if distance, _ := sum.Distance(at.From(&point, scale)); distance < gate {
			return true
		}
	}
	return false
}

// passOver drops the reports that are needless, and ends their local tracks at once. It reports whether there were any.
func (s *stitcher) passOver(needless func(local.Heard) bool) bool {
	all, cloned := len(s.heard), false
	s.heard = slices.DeleteFunc(s.heard, func(h local.Heard) bool {
		if !needless(h) {
			return false
		}
		if k, found := s.site.Find(h.Key); found && !s.site.Tracks[k].Superseded {
			if !cloned { // the last memory shares them
				s.site.Tracks, cloned = slices.Clone(s.site.Tracks), true
			}
			s.site.Tracks[k].Superseded = true
		}
		return true
	})
	return len(s.heard) < all
}
