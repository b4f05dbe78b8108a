package promises

import (
	"cmp"
	"slices"

	"coastpic/internal/sector"
	"coastpic/internal/sector/border"
)

// The flags border and unheard excuse a double and a missing report, so they are themselves held to where they are due.

// flaggedAfterMs from a sector's last picture that lacked mail, it may still flag the tracks near any border.
const flaggedAfterMs = 25_000

// checkBorderFlags also counts the finals that say unheard.
func (r *record) checkBorderFlags(f *findings) Finding {
	unheard := Finding{Promise: finalHearsAll}
	for name, contents := range r.pictures {
		f.examined(BordersFlagged, 1)
		r.checkUnheard(contents[0], f)
		r.checkFlaggedTracks(contents[0], f)
		if name.revision != sector.FinalRevision {
			continue
		}
		if unheard.Examined++; contents[0].unheard != nil {
			unheard.breach("%v lacks the mail of %v", name, contents[0].unheard)
		}
	}
	f.examined(FinalsHearAll, unheard.Examined)
	f.unheardMs = r.unheardSeconds()
	return unheard
}

// unheardSeconds returns the run's seconds of which some final says unheard, and those between two of them whose finals were not all read.
func (r *record) unheardSeconds() (timesMs []int64) {
	var lastMs int64 // zero once whole finals have heard all
	for timeMs := (r.startMs + 999) / 1000 * 1000; timeMs <= r.endMs; timeMs += 1000 {
		says, whole := false, true
		for _, tile := range r.layout.Regions {
			contents := r.pictures[pictureName{tile.ID, timeMs, sector.FinalRevision}]
			says, whole = says || contents != nil && contents[0].unheard != nil, whole && contents != nil
		}
		if says {
			for lastMs = cmp.Or(lastMs, timeMs-1000); lastMs < timeMs; lastMs += 1000 {
				timesMs = append(timesMs, lastMs+1000)
			}
		} else if whole {
			lastMs = 0
		}
	}
	return timesMs
}

// judgeUnheard lets finals begin to say so only in or just after an outage of some sectors, and go on only while missed mail matters.
// A single fault excuses none, and nor does one that takes every sector's majority at once.
func (r *Result) judgeUnheard() {
	const rememberedMs = 451_000
	row := r.finding(FinalsHearAll)
	row.Broken, row.Examples = 0, nil
	var outageMs, excusedMs int64 // the last such finals
	for _, timeMs := range r.UnheardMs {
		inOutage := slices.ContainsFunc(r.Faults, func(fault Fault) bool {
			parts := fault.NoMajorityIn != nil || fault.NotAlone && !fault.NoMajority
			return parts && fault.FromMs-finalWithinMs <= timeMs && timeMs <= fault.UntilMs+aftermathMs
		})
		switch {
		case inOutage:
			outageMs, excusedMs = timeMs, timeMs
		case timeMs == excusedMs+1000 && timeMs <= outageMs+rememberedMs:
			excusedMs = timeMs
		default:
			row.breach("a final of %d says unheard, under %s", timeMs, r.blame(timeMs+finalWithinMs))
		}
	}
}

// checkUnheard holds that a picture lists only other sectors, and flags every track that is plainly within their reach.
// A final need not, since it goes on listing a sector long after the titles are in order.
func (r *record) checkUnheard(p *picture, f *findings) {
	const roundingM = 10
	for _, id := range p.unheard {
		index, known := r.layout.SectorIndex(id)
		if !known || index == r.sectorOf(p.pictureName) {
			f.broken(BordersFlagged, "%v lists %q as unheard, which is no other sector", p.pictureName, id)
			continue
		}
		if p.revision == sector.FinalRevision {
			continue
		}
		reach := r.layout.Waters(index, border.ReachM-roundingM)
		if i := slices.IndexFunc(p.tracks, func(t track) bool { return !t.border && reach.Contains(float64(t.lat), float64(t.lon)) }); i >= 0 {
			f.broken(BordersFlagged, "%v lacks the mail of %s, and does not flag %v", p.pictureName, id, shownTrack{&p.tracks[i], p})
		}
	}
}

// checkFlaggedTracks holds that, while the mail is on time, only tracks at a border are flagged.
func (r *record) checkFlaggedTracks(p *picture, f *findings) {
	if !slices.ContainsFunc(p.tracks, func(t track) bool { return t.border }) {
		return
	}
	then := r.layoutOf(p.pictureName)
	const atABorderM = 700
	inland := then.Waters(r.sectorOf(p.pictureName), -atABorderM)
	i := slices.IndexFunc(p.tracks, func(t track) bool { return t.border && inland.Contains(float64(t.lat), float64(t.lon)) })
	if i >= 0 && (len(then.Sectors) == 1 || r.hadAllMailBefore(p.pictureName)) {
		f.broken(BordersFlagged, "%v has all its mail, and flags %v", p.pictureName, shownTrack{&p.tracks[i], p})
	}
}

// hadAllMailBefore reports whether every revision 0 and final that a region cut shortly before a picture was seen, and lacked nothing.
func (r *record) hadAllMailBefore(name pictureName) bool {
	cutMs := name.timeMs + 1000*int64(name.revision)
	for timeMs := cutMs - flaggedAfterMs; timeMs <= cutMs; timeMs += 1000 {
		for _, earlier := range []pictureName{{name.region, timeMs, 0}, {name.region, timeMs - sector.LateAfterMs, sector.FinalRevision}} {
			if contents := r.pictures[earlier]; contents == nil || contents[0].unheard != nil {
				return false
			}
		}
	}
	return true
}
