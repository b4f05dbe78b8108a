package site

import (
	"context"
	"slices"
	"strings"
	"time"

	"coastpic/api"
)

// An older cluster would take a radar's AIS for its echoes, and a safety text or a status for a person's call for help.
// So those are sent only once an acknowledgement has said that they are understood.

// vocabularyOf is the least that a cluster needs for a call.
func vocabularyOf(call api.Call) int64 {
	switch {
	case call.IsStatus():
		return api.StatusCallsVocabulary
	case call.Kind == api.SafetyText:
		return api.ViaAISVocabulary
	}
	return 0
}

// postUnderstood posts as much of a scan as the cluster understands, and counts the verdicts.
func (a *agent) postUnderstood(ctx context.Context, scan *api.Scan, until time.Time) error {
	if isOfLateFixes(scan) {
		return a.postLate(ctx, scan, until)
	}
	post := func(part *api.Scan) error {
		_, err := a.postCounted(ctx, part, until)
		return err
	}
	known := a.vocabulary.Load()
	if known >= api.StatusCallsVocabulary {
		return post(scan)
	}
	first, rest := splitByVocabulary(scan, known)
	if err := post(&first); err != nil || len(rest.Tracks)+len(rest.Calls) == 0 {
		return err
	}
	second, withheld := splitByVocabulary(&rest, a.vocabulary.Load()) // the answer may have told of a newer one
	targets, ships := partition(withheld.Tracks, func(r api.Report) bool { return r.MMSI != 0 })
	if len(targets)+len(withheld.Calls) > 0 {
		a.tally.withheld.note("a radar's AIS targets, safety texts or statuses with no position are withheld until the cluster is upgraded")
	}
	for _, ship := range ships { // of a neighbour's feed, which may be all that has them
		ship.Label = strings.TrimPrefix(ship.Label, api.ViaAIS)
		second.Tracks = append(second.Tracks, ship)
	}
	if len(second.Tracks)+len(second.Calls) == 0 {
		return nil
	}
	return post(&second)
}

func (a *agent) postCounted(ctx context.Context, scan *api.Scan, until time.Time) (*api.Acknowledgement, error) {
	ack, err := a.client.PostUntil(ctx, scan, until)
	if err == nil {
		a.tally.count(ack)
		a.vocabulary.Store(ack.Vocabulary)
	}
	return ack, err
}

func splitByVocabulary(scan *api.Scan, vocabulary int64) (understood, rest api.Scan) {
	understood, rest = *scan, *scan
	understood.Tracks, rest.Tracks = partition(scan.Tracks, func(r api.Report) bool { return r.IsViaAIS() && vocabulary < api.ViaAISVocabulary })
	understood.Calls, rest.Calls = partition(scan.Calls, func(c api.Call) bool { return vocabularyOf(c) > vocabulary })
	return understood, rest
}

func partition[T any](all []T, is func(T) bool) (others, those []T) {
	return slices.DeleteFunc(slices.Clone(all), is), slices.DeleteFunc(slices.Clone(all), func(one T) bool { return !is(one) })
}
