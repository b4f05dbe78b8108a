package site

import (
	"context"
	"slices"
	"time"

	"coastpic/api"
)

// An older cluster would take a radar's AIS for its echoes, and any safety text for an emergency.
// So those are sent only once an acknowledgement has said that they are understood.

// postUnderstood posts as much of a scan as the cluster understands, and counts the verdicts.
func (a *agent) postUnderstood(ctx context.Context, scan *api.Scan, until time.Time) error {
	post := func(part *api.Scan) error {
		ack, err := a.client.PostUntil(ctx, part, until)
		if err == nil {
			a.tally.count(ack)
			a.understood.Store(ack.Vocabulary >= api.Vocabulary)
		}
		return err
	}
	if a.understood.Load() {
		return post(scan)
	}
	older, newer := *scan, *scan
	older.Tracks, newer.Tracks = partition(scan.Tracks, func(r api.Report) bool { return r.IsViaAIS() })
	older.Calls, newer.Calls = partition(scan.Calls, func(c api.Call) bool { return c.Kind == api.SafetyText })
	if err := post(&older); err != nil || len(newer.Tracks)+len(newer.Calls) == 0 {
		return err
	}
	if a.understood.Load() {
		return post(&newer)
	}
	a.tally.withheld.note("a radar's AIS targets and safety texts are withheld until the cluster is upgraded")
	return nil
}

func partition[T any](all []T, is func(T) bool) (others, those []T) {
	return slices.DeleteFunc(slices.Clone(all), is), slices.DeleteFunc(slices.Clone(all), func(one T) bool { return !is(one) })
}
