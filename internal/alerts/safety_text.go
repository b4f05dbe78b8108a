package alerts

import (
	"fmt"
	"strings"

	"coastpic/api"
)

// No list has every way to ask for help, so a person must read the other safety texts. Most are of unlit buoys and the like.
// So each is only a caution, and has no part in its sender's calls.

// textPlace, and then an MMSI and its words, is the place of such an alert. Its condition's FixMs is when they last came.
const textPlace = "\x00text of "

func (c *condition) isSafetyText() bool { return strings.HasPrefix(c.Subject.Place, textPlace) }

func (d *distress) heedSafetyText(text Call) {
	about, track := subject{Kind: api.AlertDistress, Place: textPlace + formatMMSI(text.MMSI) + " " + text.Text}, d.trackOf(text)
	if text.MMSI == 0 { // nothing else tells two senders apart
		about.Place += fmt.Sprintf("\x00%.3f %.3f", text.Lat, text.Lon)
	}
	if text.Quarantined {
		about.Place += "\x00quarantined"
	}
	if track != noTrack && !d.bearsOut(text, d.position(track)) {
		track = noTrack
	}
	fix := d.placed(text, track)
	about = d.senderAmong(about, fix)
	if text.Quarantined && !d.conditions.begun(about) && d.conditions.shares[share{about.Kind, text.Site}] >= mostQuarantined/2 {
		d.conditions.overlook(about.Kind, text.at())
		return
	}
	if !d.conditions.begin(about, text.Site, text.at) {
		return
	}
	c := &d.conditions.all[d.conditions.places[about]]
	if c.Alert != nil && !text.Quarantined && d.sensors.isExcluded(c.Alert.Witness) && !d.sensors.isExcluded(text.Site) {
		d.conditions.renew(c) // an operator may have dismissed it for its site
	}
	if c.FixMs = d.timeMs; c.Alert != nil && fix.Unlocated {
		return // it adds nothing, and must not take the place of a position
	}
	d.conditions.hold(about, text.Site, 0, func() api.Alert {
		alert := reason(api.Caution, `%s sends a safety text, with no word that is known for a call for help: "%s".`, d.nameOf(text, track), text.Text)
		if text.Quarantined {
			alert.Reason += " " + text.doubt()
		}
		alert.Lat, alert.Lon, alert.Located = fix.Lat, fix.Lon, api.Answer{No: fix.Unlocated}
		return alert
	})
}

// senderAmong tells apart the vessels that send one text under one MMSI, by where they are. Any beyond the first few share an alert.
func (d *distress) senderAmong(namesakes subject, fix Call) subject {
	const most = 8
	free := namesakes
	for k := most - 1; k >= 0; k-- {
		about := subject{Kind: namesakes.Kind, Place: namesakes.Place + strings.Repeat("\x00namesake", k)}
		if !d.conditions.raised(about) {
			free = about
			continue
		}
		c := &d.conditions.all[d.conditions.places[about]]
		reachM := roughM + float64(fastestMps*secondsOf(d.timeMs-c.FixMs))
		reachM += d.reachM(fix.Caller) + d.reachM(Caller{Site: c.Site, Unlocated: !c.Alert.AtLatest().Located})
		if latestPlace(c.Alert).distanceM(fix.at()) <= reachM {
			return about
		}
	}
	return free
}

// awaitRepeat keeps a text's alert open for as long as a call's, so that its repeats raise no other.
func (c *condition) awaitRepeat(nowMs int64) {
	if nowMs-c.FixMs <= CallLastsMs-endAfterMs[api.AlertDistress] {
		c.HeldMs = nowMs
	}
}
