package detect

import (
	"fmt"
	"strings"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/plane"
)

// No list has every way to ask for help, so a person must read the other safety texts. Most are of unlit buoys and the like.
// So each is only a caution, and has no part in its sender's calls.

func (d *distress) heedSafetyText(text calls.Call) {
	about, track := conditions.Subject{Kind: api.AlertDistress, Place: conditions.TextPlace + calls.FormatMMSI(text.MMSI) + " " + text.Text}, d.trackOf(text)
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
	if text.Quarantined && !d.conditions.Begun(about) && d.conditions.Shares[conditions.Share{Kind: about.Kind, Site: text.Site}] >= conditions.MostQuarantined/2 {
		d.conditions.Overlook(about.Kind, text.At())
		return
	}
	if !d.conditions.Begin(about, text.Site, text.At) {
		return
	}
	c := &d.conditions.All[d.conditions.Places[about]]
	if c.Alert != nil && !text.Quarantined && d.sensors.IsExcluded(c.Alert.Witness) && !d.sensors.IsExcluded(text.Site) {
		d.conditions.Renew(c) // an operator may have dismissed it for its site
	}
	if c.FixMs = d.TimeMs; c.Alert != nil && fix.Unlocated {
		return // it adds nothing, and must not take the place of a position
	}
	d.conditions.Hold(about, text.Site, 0, func() api.Alert {
		alert := reason(api.Caution, `%s sends a safety text, with no word that is known for a call for help: "%s".`, d.nameOf(text, track), text.Text)
		if text.Quarantined {
			alert.Reason += " " + text.Doubt()
		}
		alert.Lat, alert.Lon, alert.Located = fix.Lat, fix.Lon, api.Answer{No: fix.Unlocated}
		return alert
	})
}

// senderAmong tells apart the vessels that send one text under one MMSI, by where they are. Any beyond the first few share an alert.
func (d *distress) senderAmong(namesakes conditions.Subject, fix calls.Call) conditions.Subject {
	const most = 8
	free := namesakes
	for k := most - 1; k >= 0; k-- {
		about := conditions.Subject{Kind: namesakes.Kind, Place: namesakes.Place + strings.Repeat("\x00namesake", k)}
		if !d.conditions.Raised(about) {
			free = about
			continue
		}
		c := &d.conditions.All[d.conditions.Places[about]]
		reachM := calls.RoughM + float64(plane.FastestMps*plane.SecondsOf(d.TimeMs-c.FixMs))
		reachM += d.reachM(fix.Caller) + d.reachM(calls.Caller{Site: c.Site, Unlocated: !c.Alert.AtLatest().Located})
		if calls.LatestPlace(c.Alert).DistanceM(fix.At()) <= reachM {
			return about
		}
	}
	return free
}
