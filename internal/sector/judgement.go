package sector

import (
	"slices"

	"coastpic/api"
)

// Judgement is a verdict that the log gave, with its reason, in one byte. Its number means something only under one set of rules.
type Judgement uint8

const (
	inTime Judgement = iota
	duplicated
	conflicting
	tooLate
	tooEarly
	beforeItsSite
	ofQuarantinedSite
	ofRemovedSite
	ofMovedSite
	overReports
	overCrowd
	overTextBytes
	overVessels
	overLateVessels
	namelessFix
	overBearings
	placelessBearing
	ofFinder
)

const seeLimits = "; GET /v1/sites gives its limits, and an administrator can raise them"

var meanings = [...]struct {
	verdict       api.Verdict
	limit, reason string
}{
	inTime:            {verdict: api.Accepted},
	duplicated:        {verdict: api.Duplicate},
	conflicting:       {verdict: api.Conflict, reason: "this site, time and label were accepted before with other values, which stand"},
	tooLate:           {verdict: api.Late, reason: "logged more than 10 s after its time: it is kept, but not merged. If it is over two minutes old, an earlier copy may have been accepted, and still counts"},
	tooEarly:          {verdict: api.Invalid, reason: "its time is more than 2 s in the future: check the site's clock"},
	beforeItsSite:     {verdict: api.Invalid, reason: "its time is before its site was added: check the site's clock"},
	ofQuarantinedSite: {verdict: api.Invalid, reason: "its site is quarantined, or was at its time: ask the administrator"},
	ofRemovedSite:     {verdict: api.Invalid, reason: "its site has been removed, or had been at its time: ask the administrator"},
	ofMovedSite:       {verdict: api.Retry, reason: "its site has just moved to another sector: send it again"},
	overReports:       {api.Invalid, "reports", "its site is over its limit of reports for that second" + seeLimits},
	overCrowd:         {api.Invalid, "crowd", "its site is over its limit of reports in one place for that second" + seeLimits},
	overTextBytes:     {api.Invalid, "text_bytes", "its site is over its limit of text for that second" + seeLimits},
	overVessels:       {api.Invalid, "vessels", "its site is over its limit of different vessels in six minutes" + seeLimits},
	overLateVessels:   {api.Invalid, "vessels", "its site is over its limit of different vessels with late fixes in six hours" + seeLimits},
	namelessFix:       {verdict: api.Invalid, reason: "a late fix, as every report of a remote site is, needs its vessel's mmsi"},
	overBearings:      {api.Invalid, "bearings", "its site may send 64 bearings a second, under 64 labels in a minute: keep a label for each channel or target"},
	placelessBearing:  {verdict: api.Invalid, reason: `its site has no fixed place: give the scan an "origin"`},
	ofFinder:          {verdict: api.Invalid, reason: `a direction finder has no tracks: send "bearings"`},
}

// Verdict is what the site is told.
func (j Judgement) Verdict() api.Verdict { return meanings[j].verdict }

// Reason says why a report was refused, if it was.
func (j Judgement) Reason() string { return meanings[j].reason }

// Moved reports whether the report was sent to a sector that has just divided, and belongs to the other half.
func (j Judgement) Moved() bool { return j == ofMovedSite }

// OverLimit names the limit that a report was over, if any.
func (j Judgement) OverLimit() string { return meanings[j].limit }

// IsForItsSecond reports whether a report was refused only for the time of its scan, so that a late fix may be sent under another.
func IsForItsSecond(refusal api.Refusal) bool {
	overLimit := slices.Contains([]string{overReports.Reason(), overCrowd.Reason(), overTextBytes.Reason()}, refusal.Reason)
	return overLimit || IsFromTheFuture(refusal) || refusal.Reason == beforeItsSite.Reason() || refusal.Verdict == api.Late || refusal.Verdict == api.Conflict
}

// IsFromTheFuture reports whether a report was refused since its scan's time has yet to come.
func IsFromTheFuture(refusal api.Refusal) bool { return refusal.Reason == tooEarly.Reason() }

// allAccepted is shared by the outcomes of nearly all scans.
var allAccepted = slices.Repeat([]api.Verdict{api.Accepted}, 2048)

func verdictsOf(judgements []Judgement) []api.Verdict {
	if count := len(judgements); 0 < count && count <= len(allAccepted) && slices.Max(judgements) == inTime {
		return allAccepted[:count:count]
	}
	verdicts := make([]api.Verdict, len(judgements))
	for i, j := range judgements {
		verdicts[i] = j.Verdict()
	}
	return verdicts
}
