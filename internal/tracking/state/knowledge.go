package state

import (
	"fmt"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/audit"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/integrity"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/view"
)

// Knowledge is what has slowly been learned about the sites. The zero value knows nothing.
type Knowledge struct {
	TimeMs   int64 // of the newest scene that it rests on
	Seconds  int64 // with reports, that it rests on
	Sites    []SiteKnowledge
	Solidity Solidity
	Likeness scene.Likeness // as the sites' records give it
}

// IsYoung reports whether too little has been learned for the live memory to rely on.
func (k *Knowledge) IsYoung() bool { return k.Seconds < 8 }

// Site returns what is known of a site, or else what is assumed of one of its kind.
func (k *Knowledge) Site(number int, described *coast.Site) *SiteKnowledge {
	switch {
	case number < len(k.Sites):
		return &k.Sites[number]
	case described.Kind == coast.Radar:
		return strangerRadar
	case described.Kind == coast.Camera:
		return strangerCamera
	}
	return strangerReceiver
}

// CompareSites makes the likeness anew from the sites' records.
func (k *Knowledge) CompareSites() {
	k.Likeness = scene.NewLikeness(len(k.Sites))
	for number := range k.Sites {
		for _, peer := range k.Sites[number].Record.Peers {
			k.Likeness.Raise(number, peer.Number, peer.Likeness())
		}
	}
}

// SiteKnowledge is what has been learned about one site.
type SiteKnowledge struct {
	Record   audit.Record
	Field    *view.Field // never nil, and never changed
	Doubling float64
	Lead     Lead
	Clutter  float64 // the share of the tracks that it alone reports which come to nothing
	Survival Survival

	Alignment integrity.Alignment
}

// Lead pools the cosines between the slips of lagging tracks, and the ways from those to a site's own.
type Lead struct {
	Count, Cosines float64 // of some hundreds of comparisons, since a few vessels may mislead for a while
	Lately         float64 // their mean over some seconds, since a site may begin to follow at any time
}

// Survival sums the seconds for which a site's local tracks were shown as newcomers, by what became of them.
type Survival struct {
	LastedS, EndedS, PendingS float64
	OpenedMs                  int64 // the second of its first scan, or of the first after its last silence
}

// These are what is assumed of each kind of site until something is known.
var strangerRadar, strangerCamera, strangerReceiver = stranger(coast.Radar), stranger(coast.Camera), stranger(coast.AIS)

func stranger(kind coast.Kind) *SiteKnowledge {
	return &SiteKnowledge{Record: audit.Stranger(kind), Field: new(view.Field), Doubling: associate.InitialDoubling}
}

// IsOverconfident reports whether other feeds, or its own slips, have shown that a site claims too much.
func (m *Moment) IsOverconfident(site int) bool {
	return m.Knowledge.Site(site, &m.Sites[site]).Record.Inflation > 0 || m.Floors[site] > 0
}

// DistrustOf returns how surely, from 0 to 1, a site has been found overconfident, by other feeds or by its own past.
func (m *Moment) DistrustOf(number int, s *local.Site) float64 {
	return max(s.Slippage.Distrust, portable.Ramp(m.Knowledge.Site(number, &m.Sites[number]).Record.Inflation, 2, 4))
}

// MastOf returns where a site stands, with its longitude from the moment's meridian.
func (m *Moment) MastOf(number int) audit.Mast {
	return audit.Mast{Lat: m.Sites[number].Lat, Lon: geo.WrapLon(m.Sites[number].Lon - m.Meridian())}
}

// Audit returns what a final memory knows of each site that it has heard.
func (m *Memory) Audit(sites []coast.Site) (audits []api.SiteAudit) {
	for number := range m.Knowledge.Sites {
		if m.Sites[number].NewestMs == 0 {
			continue
		}
		a := m.Knowledge.Sites[number].Record.Explain(sites[number].ID, func(number int) string { return sites[number].ID })
		borneOut := m.Knowledge.Sites[number].Record.IsBorneOut()
		if m.Sites[number].Slippage.IsSuspect() && !a.Suspect && (!borneOut || m.Sites[number].SlipsFlagrantly()) {
			a.Suspect, a.Reason = true, "its tracks do not move as their speeds say, by more than it claims they can, so its covariances are widened"
		}
		if factor := m.Sites[number].Surprise.Factor; m.Sites[number].Surprise.IsPlain() && !a.Suspect && !borneOut {
			a.Suspect, a.Reason = true, fmt.Sprintf("its echoes move its tracks more than it claims they can, so its covariances are multiplied by %.3g", factor)
		}
		if m.Sites[number].Motion.IdleMs > local.StaleMs/2 {
			a.Suspect, a.Reason = true, "its tracker seems to have hung: its tracks are only carried straight on, so they are widened"
		}
		if m.Sites[number].HasAlwaysHung() {
			a.Suspect, a.Reason = true, "its tracker seems to have hung: vessels under way have never moved, so they are widened"
		}
		if m.Sites[number].Motion.EchoesStuck {
			a.Suspect, a.Reason = true, "its tracker seems to have hung: only the fixes that it passes on still move, so its stuck tracks are left out"
		}
		if m.Sites[number].Motion.Frozen {
			a.Suspect, a.Reason = true, "its tracker seems to have hung: vessels under way stay where they were, so its reports are left out"
		}
		a.Hung = m.Sites[number].HasHung()
		if m.Sites[number].IsOverfull(&sites[number]) {
			a.Suspect, a.Reason = true, fmt.Sprintf("it has more than %d tracks at once, so some are left out", local.MostTracksOf(&sites[number]))
		} else if m.Sites[number].IsLittered(&sites[number]) {
			a.Suspect, a.Reason = true, fmt.Sprintf("over %d of its tracks had only one report, or have the MMSI of a newer one, so some are left out", local.MostLitter)
		}
		audits = append(audits, a)
	}
	return audits
}

// JoiningFloor returns the part of a site's floor that association allows for. Fusion adds the rest. Where few of its tracks
// have other feeds' to join, a wide floor would only join them to each other.
func (m *Moment) JoiningFloor(site int) local.SlipFloor {
	const mostM2 = 15 * 15
	if m.Knowledge.Site(site, &m.Sites[site]).Record.Sparse {
		return min(m.Floors[site], mostM2)
	}
	return m.Floors[site]
}

// Watcher is a radar or a camera that is at work, and whose field of view is known.
type Watcher struct {
	gaussian.Point
	Scale     geo.Scale
	RangeM    float64
	Site      int32
	Field     *view.Field
	UnheardMs int32 // since its newest scan
}

// CellOf returns the cell of its field of view in which a point lies, if that is within range.
func (w *Watcher) CellOf(p *gaussian.Point) (view.Cell, bool) {
	d := p.From(&w.Point, w.Scale)
	return view.CellAt(d.E, d.N, w.RangeM)
}
