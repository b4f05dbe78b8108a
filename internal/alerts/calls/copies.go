package calls

import (
	"cmp"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
)

// Sectors may know different parts of what a caller has said: a status reaches only some, and mail may be late or lost.
// So one alert stands for another only if it says all that the other was raised for. In doubt, both are listed.

// sayings are a caller's messages, and its statuses as calls without words.
type sayings []api.HeardCall

func sayingsIn(calls []api.HeardCall, statuses []string) sayings {
	all := slices.Clip(calls)
	for _, kind := range statuses {
		all = append(all, api.HeardCall{Kind: kind})
	}
	return all
}

func causeOf(a *api.Alert) api.HeardCall {
	return api.HeardCall{Kind: a.Caller.Kind, Text: a.Caller.Text}
}

// saidBy returns all that an alert is known to have shown.
func saidBy(a *api.Alert) sayings {
	return slices.Concat(sayingsIn(a.Calls, a.Statuses), standingIn(a), sayings{causeOf(a)})
}

// standingIn returns what an alert last showed. An earlier release's tells only its cause.
func standingIn(a *api.Alert) sayings {
	if latest := a.AtLatest(); len(latest.Calls)+len(latest.Statuses) > 0 {
		return sayingsIn(latest.Calls, latest.Statuses)
	}
	return sayings{causeOf(a)}
}

// newsOf returns what an alert was raised for. Any other status has had an alert of its own, or was too mild for one.
// A cancellation only adds words to its caller's alert, until it lapses.
func newsOf(a *api.Alert) sayings {
	if isCancel(causeOf(a)) && a.EndedMs != 0 && a.Caller.MMSI != 0 {
		return nil
	}
	return append(slices.DeleteFunc(slices.Clone(a.Calls), isCancel), causeOf(a))
}

func isCancel(c api.HeardCall) bool { return c.Kind == api.CancelCall }

func (all sayings) include(others sayings) bool {
	return !slices.ContainsFunc(others, func(other api.HeardCall) bool {
		return !slices.ContainsFunc(all, func(c api.HeardCall) bool {
			return Call{Kind: c.Kind, Text: c.Text}.Says(Call{Kind: other.Kind, Text: other.Text})
		})
	})
}

// lastHeard returns when the newest call for help was heard, and the newest cancellation. Either may be 0.
func lastHeard(calls []api.HeardCall) (calledMs, cancelledMs int64) {
	for _, c := range calls {
		if isCancel(c) {
			cancelledMs = max(cancelledMs, c.HeardMs)
		} else {
			calledMs = max(calledMs, c.HeardMs)
		}
	}
	return calledMs, cancelledMs
}

// isOverruled reports whether an alert last showed a cancellation, and lacks a call that is dated after that.
func isOverruled(a *api.Alert, by []api.HeardCall) bool {
	shownMs, cancelledMs := lastHeard(a.AtLatest().Calls)
	calledMs, _ := lastHeard(by)
	return cancelledMs != 0 && max(shownMs, cancelledMs) < calledMs
}

// tells reports whether whoever has seen one alert would learn nothing from the raising of another of its caller.
// A status that came to the first since has raised nothing there, so it stands only for a milder alert.
func tells(seen, a *api.Alert) bool {
	if seen.Rank == a.Rank {
		return slices.Concat(sayingsIn(seen.Calls, seen.Statuses), seen.AtLatest().Calls, sayings{causeOf(seen)}).include(newsOf(a))
	}
	return seen.Rank < a.Rank && saidBy(seen).include(newsOf(a))
}

// quarantinedWords are an alert's only mark of a quarantine, so stored alerts are read by them.
const quarantinedWords = ", which is quarantined."

// mayConfirm reports whether a status raised an alert, and an earlier one was raised, or last stood, with a quarantined site's word.
// An operator may have dismissed the earlier one for that.
func mayConfirm(earlier, a *api.Alert) bool {
	doubted := strings.Contains(earlier.Reason, quarantinedWords) || strings.Contains(earlier.AtLatest().Reason, quarantinedWords)
	return doubted && !wasRaisedByMessage(a)
}

func wasRaisedByMessage(a *api.Alert) bool { return sayings(a.Calls).include(sayings{causeOf(a)}) }

// isEchoOf reports whether an alert was raised by messages that an earlier one was raised with, to the millisecond.
func isEchoOf(earlier, a *api.Alert) bool {
	return wasRaisedByMessage(a) &&
		!slices.ContainsFunc(a.Calls, func(c api.HeardCall) bool { return !slices.Contains(earlier.Calls, c) })
}

// areOnNamesakes reports whether two alerts lie at different vessels. Each sector gives a call without a position to its own track of that MMSI.
func areOnNamesakes(earlier, a *api.Alert) bool {
	return HadATrack(earlier) && HadATrack(a) && !liesWith(earlier, a)
}

func tracksOf(a *api.Alert) []string { return slices.Concat(a.Tracks, a.AtLatest().Tracks) }

// HadATrack reports whether an alert's caller has ever been on a track.
func HadATrack(a *api.Alert) bool { return len(tracksOf(a)) > 0 || a.AtLatest().SeenMs != 0 }

// Calls that give one MMSI are of one caller within the first distance, and calls that give none within the second.
// A message's position may be off by the third: a DSC call's is in whole minutes.
const (
	OneCallerM         = 1000
	OneNamelessCallerM = 100
	RoughM             = 3000
)

// wasHandedOn reports whether a later alert was raised on an earlier one's track, which can have sailed there from where that lost sight of it.
func wasHandedOn(earlier, a *api.Alert) bool {
	seenMs := earlier.AtLatest().SeenMs
	reachM := RoughM + float64(plane.FastestMps*plane.SecondsOf(max(a.RaisedMs-seenMs, seenMs-a.RaisedMs)))
	return slices.ContainsFunc(a.Tracks, func(id string) bool { return slices.Contains(tracksOf(earlier), id) }) &&
		(seenMs == 0 || LatestPlace(earlier).DistanceM(plane.Point{Lat: a.Lat, Lon: a.Lon}) <= reachM)
}

// EndOf returns when an alert ended, or Now if it is open.
func EndOf(a *api.Alert) int64 { return cmp.Or(a.EndedMs, Now) }

// raisedTogetherMs is how far apart two copies may be raised, if their first places are to be compared.
const raisedTogetherMs = 60_000

// liesWith reports whether a later alert gives no other position than an earlier one.
func liesWith(earlier, a *api.Alert) bool {
	reachM := float64(OneCallerM)
	switch {
	case a.Caller.MMSI == 0:
		reachM = OneNamelessCallerM
	case areOutOfEarshot(earlier, a):
		return false
	case !a.AtLatest().Located:
		return true
	case !earlier.AtLatest().Located:
		return len(a.Tracks)+len(a.AtLatest().Tracks) > 0 || a.RaisedMs == earlier.RaisedMs
	case slices.ContainsFunc(saidBy(a), func(c api.HeardCall) bool { return isWorded(c.Kind) }):
		reachM = RoughM
	}
	shareAFix := slices.ContainsFunc(a.AtLatest().Calls, func(c api.HeardCall) bool { return c.Lat.Given && slices.Contains(earlier.AtLatest().Calls, c) })
	from, to, raised := plane.Point{Lat: earlier.Lat, Lon: earlier.Lon}, LatestPlace(earlier), plane.Point{Lat: a.Lat, Lon: a.Lon}
	raisedAlike := a.RaisedMs-earlier.RaisedMs <= raisedTogetherMs && from.DistanceM(raised) <= reachM
	// Once either has ended, the other follows the caller alone.
	onItsWay := a.Caller.MMSI != 0 && EndOf(earlier) != EndOf(a) && from.DistanceM(raised)+raised.DistanceM(to) <= from.DistanceM(to)+reachM
	return wasHandedOn(earlier, a) || shareAFix || raisedAlike || onItsWay || to.DistanceM(LatestPlace(a)) <= reachM
}

// areOutOfEarshot is like isOutOfEarshot, for two alerts. A list does not know the sites' ranges, so it goes by the least.
func areOutOfEarshot(earlier, a *api.Alert) bool {
	x, y, reachM := earlier.AtLatest(), a.AtLatest(), 0.0
	for _, located := range []bool{x.Located, y.Located} {
		if !located {
			reachM += RadioM
		}
	}
	shareACall := slices.ContainsFunc(x.Calls, func(c api.HeardCall) bool { return slices.Contains(y.Calls, c) })
	raisedAlike := earlier.Located.No && a.Located.No && a.RaisedMs-earlier.RaisedMs <= raisedTogetherMs &&
		plane.Point{Lat: earlier.Lat, Lon: earlier.Lon}.DistanceM(plane.Point{Lat: a.Lat, Lon: a.Lon}) <= 2*RadioM
	return reachM > 0 && !shareACall && !raisedAlike && LatestPlace(earlier).DistanceM(LatestPlace(a)) > reachM
}

// LatestPlace returns where an alert last put its vessel.
func LatestPlace(a *api.Alert) plane.Point {
	l := a.AtLatest()
	return plane.Point{Lat: l.Lat, Lon: l.Lon}
}

// endTogetherMs is how far apart the ends of two copies may be, if both saw their caller to the last.
const endTogetherMs = 5000

// compareKnowledge is positive if the first of two copies knows better what its caller says, or else where it is.
func compareKnowledge(a, b *api.Alert) int {
	if laterMs := EndOf(a) - EndOf(b); max(laterMs, -laterMs) > endTogetherMs {
		return cmp.Compare(laterMs, 0)
	}
	fixMs := func(s api.Situation) (ms int64) {
		for _, call := range s.Calls {
			if call.Lat.Given {
				ms = max(ms, call.HeardMs)
			}
		}
		if !s.Located {
			return -1
		}
		return max(ms, s.SeenMs)
	}
	x, y := a.AtLatest(), b.AtLatest()
	return cmp.Or(missedBy(b, a)-missedBy(a, b), len(x.Tracks)-len(y.Tracks), cmp.Compare(fixMs(x), fixMs(y)))
}

// missedBy grades what one copy lacks of another: 2 for a call for help, 1 for a cancellation, and 0 for nothing.
func missedBy(a, other *api.Alert) int {
	own, others := standingIn(a), other.AtLatest().Calls
	onlyCancels := a.Caller.Kind == api.CancelCall && other.Caller.Kind != api.CancelCall
	switch {
	case onlyCancels, isOverruled(a, others), !own.include(slices.DeleteFunc(slices.Clone(others), isCancel)):
		return 2
	case !own.include(others):
		return 1
	}
	return 0
}
