package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// In a rolling upgrade the last old replica shows some seconds alone, and is then stopped for its own turn. Only its disk has
// those pictures, and a seal is for good. So a stretch of other rules waits until most replicas have given what they
// have, and for the rest too while it lacks a picture.

// awaitAbsentFor outlasts a reboot. The log is not trimmed meanwhile, so history cannot wait for ever for a node that is dead.
const awaitAbsentFor = 10 * time.Minute

// gather adds to the open stretch the pictures that other rules made. If a peer has closed it meanwhile, the writer goes on from that.
func (w *writer) gather(ctx context.Context) error {
	w.stopEncoding() // the other sectors must not wait for this one's peers
	open, given := w.open, map[string]bool{w.config.Node: true}
	awaited := func(nodes []string) []string {
		return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return given[node] })
	}
	for first := true; ; first = false {
		for _, node := range w.gatherFrom(ctx, awaited(w.config.Peers()), first) {
			given[node] = true
		}
		if w.adopt(ctx, open.seal.ClockMs); w.open == nil { // a peer that has sealed its pictures no longer offers them
			return nil
		}
		replicas := w.config.Replicas(w.index)
		absent, mayBeAbsent := awaited(replicas), (len(replicas)-1)/2
		if w.lacksPictures() && w.config.Log.NowMs()-w.oldRulesEndMs() < awaitAbsentFor.Milliseconds() {
			mayBeAbsent = 0
		}
		if len(absent) <= mayBeAbsent {
			return nil
		}
		w.recent.lack(w.oldRulesEndMs()) // so a reader is told to try again, and not that there never was such a picture
		problem := fmt.Sprintf("it waits for %v, which may have tracks that were shown before the upgrade: start what is down", absent)
		if w.health.update(func(s *SectorStatus) { s.Problem = problem }); first {
			w.logger.Warn("history waits for replicas that may have tracks from before the upgrade", "nodes", absent)
		}
		if w.writingMs.Store(0); !sleep.For(ctx, askPeersEvery) {
			return ctx.Err()
		}
	}
}

// gatherFrom returns those of some peers that have given all that they have.
func (w *writer) gatherFrom(ctx context.Context, peers []string, first bool) (given []string) {
	open, afterMs := w.open, w.previous.ClockMs
	var offered []*shown.Picture
	take := func(more []*shown.Picture) { offered = complete(offered, more, afterMs, open.seal.ClockMs) }
	for offer := range w.replies(ctx, peers, request{Ask: askPages, FromMs: afterMs, Ms: open.seal.ClockMs}, workTimeout) {
		if w.takeOffered(ctx, offer, take) {
			given = append(given, offer.node)
		}
	}
	if first || len(given) > 0 {
		silent := w.rescueFrom(ctx, given)
		given = slices.DeleteFunc(given, func(node string) bool { return slices.Contains(silent, node) })
		rescued, _ := w.recent.list()
		offered = slices.Concat(rescued, w.pagedWithin(afterMs, open.seal.ClockMs), offered)
	}
	open.pictures = complete(open.pictures, offered, afterMs, open.seal.ClockMs)
	return given
}

// lacksPictures reports whether other rules may have shown one that the open stretch does not have. Every second has
// a final. A revision 0 may have been left out, so it looks only for the last, which may be all that one replica showed alone.
func (w *writer) lacksPictures() bool {
	afterMs, toMs := w.previous.ClockMs, w.open.foreignToMs
	if w.previous.StartMs == 0 || w.open.seal.AfterLoss {
		afterMs = w.open.seal.BeginMs
	}
	lacks := func(m shown.Moment) bool {
		return cutMs(m) > afterMs && !slices.ContainsFunc(w.open.pictures, func(p *shown.Picture) bool { return p.Moment == m })
	}
	newest := func(revision int) shown.Moment {
		return shown.Moment{TimeMs: (toMs - sector.CutMs(0, revision)) / 1000 * 1000, Final: revision != 0}
	}
	for final := newest(sector.FinalRevision); cutMs(final) > afterMs; final.TimeMs -= 1000 {
		if lacks(final) {
			return true
		}
	}
	return lacks(newest(0))
}

func (w *writer) oldRulesEndMs() int64 {
	if restart := w.lastRestart.Load(); restart != nil && restart.Sequence >= w.open.seal.FirstSequence {
		return restart.StampMs
	}
	return w.open.seal.ClockMs
}
