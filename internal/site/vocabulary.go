package site

import (
	"context"
	"slices"
	"strings"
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
	targets, ships := partition(newer.Tracks, func(r api.Report) bool { return r.MMSI != 0 })
	if len(targets)+len(newer.Calls) > 0 {
		a.tally.withheld.note("a radar's AIS targets and safety texts are withheld until the cluster is upgraded")
	}
	if len(ships) == 0 {
		return nil
	}
	for i := range ships { // of a neighbour's feed, which may be all that has them
		ships[i].Label = strings.TrimPrefix(ships[i].Label, api.ViaAIS)
	}
	newer.Tracks, newer.Calls = ships, nil
	return post(&newer)
}

func partition[T any](all []T, is func(T) bool) (others, those []T) {
	return slices.DeleteFunc(slices.Clone(all), is), slices.DeleteFunc(slices.Clone(all), func(one T) bool { return !is(one) })
}
