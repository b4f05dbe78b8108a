package detect

import (
	"fmt"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/plane"
)

const cancellationWords = "A cancellation with its MMSI has been heard. It may be old, or another vessel's, so the call stands: ask the caller."

// describe returns the alert that a caller would get now.
func (d *distress) describe(c *conditions.Condition, track int) api.Alert {
	alert := api.Alert{Rank: api.Caution, Lat: c.Caller.Lat, Lon: c.Caller.Lon, Located: api.Answer{No: c.Caller.Unlocated}}
	if track != noTrack {
		t := &d.Tracks[track]
		if alert.Lat, alert.Lon = t.Lat, t.Lon; !d.Vessels[track].Private {
			alert.Tracks = []string{t.ID}
		}
	}
	alert.Distant = d.isDistant(c, plane.Point{Lat: alert.Lat, Lon: alert.Lon})
	standing := c.Calls.Current()
	var sentences []string
	for i, call := range standing {
		rank := d.rankOf(call.Call, track)
		alert.Rank = min(alert.Rank, rank)
		if call.Kind != "" {
			alert.Calls = append(alert.Calls, call.Public())
		}
		if renewal := call.RenewedBy(); renewal != nil && (renewal.HeardMs < call.TimeMs || renewal.Site != call.Site) {
			alert.Calls = append(alert.Calls, *renewal)
		}
		name := "It also"
		if i == 0 {
			name = d.nameOf(call.Call, track)
		}
		if call.IsCancellation() && i > 0 {
			sentences = append(sentences, cancellationWords)
			if call.Text != "" {
				sentences = append(sentences, `The cancellation said: "`+call.Text+`".`)
			}
		} else {
			sentences = append(sentences, call.Words(name, rank, track != noTrack, d.TimeMs))
		}
		sentences = append(sentences, d.remarksOn(call.Call, c, &alert, track)...)
	}
	if c.HasCancellation(d.TimeMs) && !slices.ContainsFunc(standing, calls.StandingCall.IsCancellation) {
		sentences = append(sentences, cancellationWords)
	}
	if c.Caller.Unlocated {
		sentences = append(sentences, "It gave no position, and is marked at "+c.Caller.Site+", which heard it."+d.namesakeWords(c))
	}
	if alert.Distant {
		sentences = append(sentences, "It gave no position, and the vessel with that MMSI is far from "+c.Caller.Site+", which heard it.")
	}
	cause := d.causeAmong(standing, alert.Rank, track)
	alert.Caller = &api.Caller{Kind: cause.ImpliedKind(), MMSI: cause.MMSI, Text: cause.Text}
	alert.Reason, alert.Statuses, alert.AfterMs = strings.Join(sentences, " "), d.statusesAmong(c.Calls, track), c.AfterMs
	d.creditOperator(&alert, standing, track)
	return alert
}

// isDistant is as in api.Alert, for a caller that is shown at some place.
func (d *distress) isDistant(c *conditions.Condition, at plane.Point) bool {
	return !c.HeardNear && !c.Caller.Unlocated && !slices.ContainsFunc(c.Calls, func(s calls.StandingCall) bool { return d.bearsOut(s.Call, at) })
}

// bearsOut reports whether a call gave its caller's position, or was heard within reach of it.
func (d *distress) bearsOut(call calls.Call, at plane.Point) bool {
	return !call.Unlocated || at.DistanceM(call.At()) <= d.reachM(call.Caller)
}

// remarksOn says what is doubtful about one of an alert's calls, and where it placed its caller if that may be elsewhere.
func (d *distress) remarksOn(call calls.Call, c *conditions.Condition, alert *api.Alert, track int) (sentences []string) {
	if call.Quarantined {
		sentences = append(sentences, call.Doubt())
	}
	if call.Kind != "" && !alert.Distant && !c.Caller.Unlocated && !d.bearsOut(call, plane.Point{Lat: alert.Lat, Lon: alert.Lon}) {
		sentences = append(sentences, "That gave no position, and "+call.Site+", which heard it, is far from here: it may be a namesake's.")
	}
	if minutes := call.PositionAgeMs / 60_000; minutes > 0 {
		sentences = append(sentences, fmt.Sprintf("That call gave the position %.4f, %.4f, which was already %d min old.", call.Lat, call.Lon, minutes))
	} else if call.IsWorded() && !call.Unlocated && (track != noTrack || call.At() != c.Caller.At()) {
		sentences = append(sentences, fmt.Sprintf("That call gave the position %.4f, %.4f.", call.Lat, call.Lon))
	}
	return sentences
}

// statusesAmong leaves out one that is taken to be set wrong. Another sector may know better.
func (d *distress) statusesAmong(calls calls.StandingCalls, track int) (kinds []string) {
	for _, s := range calls {
		if !s.IsMessage() && d.rankOf(s.Call, track) != api.Caution && !slices.Contains(kinds, s.ImpliedKind()) {
			kinds = append(kinds, s.ImpliedKind())
		}
	}
	return kinds
}

// causeAmong returns the gravest call that is news. One that only this sector may know of comes first.
func (d *distress) causeAmong(standing calls.StandingCalls, rank api.Rank, track int) calls.Call {
	isNews := d.isNewsAt(rank, track)
	if i := slices.IndexFunc(standing, func(s calls.StandingCall) bool { return isNews(s) && !s.Mailed }); i >= 0 {
		return standing[i].Call
	}
	return standing[max(0, slices.IndexFunc(standing, isNews))].Call
}

// nameOf goes by the call where its track is another vessel's, as that of a ship's boat may be. An answer by radio needs the MMSI.
func (d *distress) nameOf(call calls.Call, track int) string {
	number := "MMSI " + calls.FormatMMSI(call.MMSI)
	switch {
	case call.MMSI == 0 && track == noTrack:
		return "A vessel that " + call.Site + " reports"
	case call.MMSI == 0:
		return d.Vessels[track].Name()
	case track != noTrack && call.MMSI == d.Vessels[track].MMSI && d.Vessels[track].Name() != number:
		return d.Vessels[track].Name() + " (" + number + ")"
	}
	return number
}
