package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/logbook"
	"coastpic/internal/directory"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// A log cannot record its own loss. So every node that hears of a resumption which proves nothing puts that in the directory,
// where it outlasts trims, disks and restores. The first such fact stands.

// unprovenMarginMs allows for reports that were logged late, and for stamps that are not in order.
const unprovenMarginMs = sector.StretchMs

// logbookName is what an unproven time calls that log.
const logbookName = "logbook"

func (n *node) followUnproven(ctx context.Context) {
	for sleep.For(ctx, time.Second) {
		n.noteUnproven()
		n.forgetOldHistory()
	}
}

// noteUnproven waits for the directory, which may have the same already, with an earlier end.
func (n *node) noteUnproven() {
	cluster, known := n.log.Cluster()
	if !known || n.directory.Ready() != nil {
		return
	}
	var facts []*directory.Fact
	add := func(key, name, why string, afterMs int64) {
		unproven := directory.UnprovenTime{Log: name, FromMs: max(0, afterMs-unprovenMarginMs), ToMs: n.log.LatestMs(), Why: why}
		facts = append(facts, unproven.Fact(cluster+"/"+key))
	}
	if old := n.oldHistory.Load(); old != nil {
		add(old.key(), "", old.Why, old.EndMs)
	}
	for _, u := range n.log.Unproven() {
		name, why := u.Log, directory.AfterBadDisks
		if name == logbook.LogName {
			name = logbookName
		}
		if u.Admitted {
			why = directory.AfterAdmit
		}
		add(fmt.Sprintf("%s/%x", name, u.ID), name, why, u.AfterMs)
	}
	if len(facts) > 0 {
		n.directory.Offer(directory.Of(facts...))
	}
}

// unprovenTimes lists those whose history has not expired.
func (n *node) unprovenTimes(expiredMs int64) []directory.UnprovenTime {
	n.noteUnproven()
	return slices.DeleteFunc(n.directory.Known().UnprovenTimes(), func(u directory.UnprovenTime) bool { return u.ToMs < expiredMs })
}

// unprovenInSectors lists those of any sector's log, since pictures also rest on the neighbours' mail.
func (n *node) unprovenInSectors() (gaps []catalogue.Gap) {
	for _, u := range n.unprovenTimes(0) {
		if u.Log != logbookName && u.Log != log.Directory {
			gaps = append(gaps, catalogue.Gap{FromMs: u.FromMs, ToMs: u.ToMs})
		}
	}
	if old := n.oldHistory.Load(); old != nil && n.directory.Ready() != nil { // so its end is not known yet
		gaps = append(gaps, catalogue.Gap{FromMs: old.EndMs - unprovenMarginMs, ToMs: n.log.LatestMs()})
	}
	return gaps
}
