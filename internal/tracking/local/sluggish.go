package local

import "coastpic/internal/tracking/portable"

// A loop with slow links settles at claims that an honest radar may make. It follows its own sensors only by a share of what its
// covariance says, and its tracks swing slowly about their vessels. Honest relays that intersect are as smooth, because they average
// their sensors' noise away. But they then slip less than a filter does, and the loop slips more. One track cannot show which,
// so both are pooled over a site's tracks and about a minute.
// How far its tracks then lag is reckoned in response.go.

// Sluggishness is a site's pooled corrections and slips. Each is a share of what an honest filter's may be.
type Sluggishness struct {
	Tracks, Corrections, Slips float64 // the rest are sums over the first
	scans                      int32   // up to ProvenInScans
}

// EnoughToPool is how many of a scan's tracks are enough to go by.
const EnoughToPool = 48

// corrections returns the variance of a local track's corrections, over what its covariance says.
func (t *Track) corrections() float64 {
	return float64(t.Claims.gain) * t.Report.ClaimedM2() / t.Report.GrowthM2()
}

func (u *Sluggishness) addTrack(t *Track) {
	const mostCorrections, mostSlips = 2, 4 // since a track may have changed vessels
	if t.Report.GrowthM2() <= 0 || t.isUncorrected() {
		return
	}
	corrections, slips := t.corrections(), t.Slip.ratio(t.Report, 1)
	if corrections >= 0 && slips >= 0 {
		u.Tracks, u.Corrections, u.Slips = u.Tracks+1, u.Corrections+min(corrections, mostCorrections), u.Slips+min(slips, mostSlips)
	}
}

// add pools one scan's.
func (u *Sluggishness) add(now Sluggishness) {
	const keep = 0.98
	if now.Tracks > 0 {
		u.Tracks, u.Corrections = float64(keep*u.Tracks)+now.Tracks, float64(keep*u.Corrections)+now.Corrections
		u.Slips, u.scans = float64(keep*u.Slips)+now.Slips, min(u.scans+1, ProvenInScans)
	}
}

// Multiplying returns how far, from 0 to 1, a site's smoothness may be that of a loop which multiplies. Its drift takes some seconds
// to add up, so a new site's single corrections stand in for that.
func (s *Site) Multiplying() float64 {
	const plainLag = 3
	u := &s.Sluggishness
	if u.Tracks == 0 {
		return 1
	}
	young := portable.Ramp(float64(u.scans), ProvenInScans, ProvenInScans/2) * portable.Ramp(s.Surprise.filtered.Count/max(1, s.Surprise.All.Count), 0.6, 0.4)
	return max(s.Slippage.Distrust, s.Surprise.blending()*young, portable.Ramp(s.UsualLag(), 0, plainLag))
}

// A site is lively from this share of an honest filter's corrections.
const lively = 0.8

// IsLively reports whether the site's tracks are corrected about as much as an honest filter's, or more.
func (u *Sluggishness) IsLively() bool { return u.Tracks > 0 && u.Corrections >= lively*u.Tracks }

// IsSmooth reports whether they are corrected less. A site with none pooled is neither.
func (u *Sluggishness) IsSmooth() bool { return u.Corrections < lively*u.Tracks }

const honestSlips, plainSlips = 0.32, 0.42

// slipping returns how surely, from 0 to 1, the site has been seen to slip more than an honest relay does.
func (u *Sluggishness) slipping() float64 {
	return portable.Ramp(u.Slips/max(1, u.Tracks), honestSlips, plainSlips)
}

// Jumpiness returns the factor by which one sharp local track understates, or 0, if it moves far more than its covariance says, and its site's
// others do not. A relay passes on such a track from a site that understates, and their loop makes the claim smaller with each round.
func (u *Sluggishness) Jumpiness(t *Track) float64 {
	const sharpM2, honest, plain, most = 30, 3, 6, 20
	const filter, noFilter = 1.6, 1.9 // since errors that are new each time make all of a site's tracks jumpy
	if t.Report.ClaimedM2() >= sharpM2 || t.Report.GrowthM2() <= 0 {
		return 0
	}
	corrections := min(most, t.corrections())
	if 0 <= corrections && corrections <= honest {
		return 0
	}
	return portable.Ramp(u.Corrections/u.Tracks, noFilter, filter) * portable.Ramp(corrections, honest, plain) * t.Report.Filtering() * corrections
}
