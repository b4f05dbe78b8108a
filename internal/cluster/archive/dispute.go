package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/sector"
)

// When one replica miscomputes while another is away, nobody stands down. The third decides, so it must not take either's
// state. Before it takes a checkpoint or a bookmark it polls the replicas about the last final in it, on which all before
// has left its mark. If they differ, it computes for itself. So it does if only one other knows, while
// a replica that might differ is away. The log keeps a stretch until a majority agree on it.

var errDisputed = errors.New("the replicas have computed different pictures from it")

// pollTimeout is long, since a sound replica that is only slow must not leave a faulty one unopposed. A majority ends the wait.
const pollTimeout = 3 * time.Second

// finalsKeptMs reaches back beyond the open stretch, even for a writer that is overdue.
const finalsKeptMs = 300_000

// finals are the digests of those that this replica has lately computed.
type finals struct {
	mutex   sync.Mutex
	digests map[int64]string // by time
}

func (f *finals) note(d shelf.Digest) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.digests == nil {
		f.digests = map[int64]string{}
	}
	f.digests[d.TimeMs] = d.Digest
	maps.DeleteFunc(f.digests, func(timeMs int64, _ string) bool { return timeMs < d.TimeMs-finalsKeptMs })
}

func (f *finals) at(timeMs int64) string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.digests[timeMs]
}

func (f *finals) forget() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clear(f.digests)
}

func lastFinal(digests []shelf.Digest) (last *shelf.Digest) {
	for _, d := range digests {
		if d.Revision == sector.FinalRevision {
			last = &d
		}
	}
	return last
}

// ownFinal answers a poll, with nothing if this node does not know.
func (a *Archive) ownFinal(r request) string {
	if seal, err := a.shelf.Seal(r.Ms); err == nil && seal.Rules == r.Rules && seal.Final != nil && seal.Final.TimeMs == r.Final.TimeMs {
		return seal.Final.Digest
	}
	if r.Rules != a.rules {
		return ""
	}
	return a.finals.at(r.Final.TimeMs)
}

// opinion is what the replicas make of a final.
type opinion int

const (
	upheld    opinion = iota // by a majority, or by all who know
	unchecked                // only one other replica knows, and some replica is silent
	disputed                 // some differ, and there is no majority
	outvoted
)

// poll takes the start of the stretch that the final is the last of, if there is one yet.
func (a *Archive) poll(ctx context.Context, rules string, final *shelf.Digest, startMs int64) opinion {
	if final == nil {
		return upheld
	}
	replicas, votes, result := a.config.Replicas(a.index), map[string]int{}, upheld
	silent, ownWord := false, false
	for reply := range a.replies(ctx, replicas, request{Ask: askFinal, Ms: startMs, Rules: rules, Final: final}, pollTimeout) {
		digest := string(reply.data)
		if silent = silent || reply.err != nil; digest == "" {
			continue
		}
		votes[digest]++
		ownWord = ownWord || reply.node == a.config.Node
		switch majority := votes[digest] > len(replicas)/2; {
		case majority && digest == final.Digest:
			return upheld
		case majority:
			return outvoted
		case digest != final.Digest:
			result = disputed
		}
	}
	if onOneWord := votes[final.Digest] <= 1 && !ownWord; result == upheld && onOneWord && silent && a.canCheck(rules) {
		return unchecked
	}
	return result
}

// canCheck reports whether this replica can compute for itself what some rules gave. One that loses ground never gets there.
// In a new cluster, until some stretch has been agreed on, a replica that has none takes what there is.
func (a *Archive) canCheck(rules string) bool {
	if rules != a.rules || a.config.Overwhelmed != nil && a.config.Overwhelmed(a.index) {
		return false
	}
	first, _, _ := a.config.Log.Span(a.id)
	return first > 1 || a.ownAtOrBefore(endOfTime) != 0
}

func (a *Archive) pollSeal(ctx context.Context, seal *shelf.Seal) opinion {
	return a.poll(ctx, seal.Rules, seal.Final, seal.StartMs)
}

// Distrust makes the next Recover replace this node's recent stretches with its peers'.
func (a *Archive) Distrust() {
	a.beginRun()
	a.finals.forget()
	a.distrusted.Store(true)
	a.recent.distrust()
}

// replaceMiscomputed takes the peers' copies of this disk's newest stretches, as far back as those differ.
func (a *Archive) replaceMiscomputed(ctx context.Context) error {
	distrusted := a.distrusted.Load()
	for startMs := range a.shelf.BackFrom(endOfTime) {
		// The last two may be wrong in what no final shows yet.
		if recent := startMs >= stretchOf(a.clockMs.Load())-stretchMs; !distrusted || !recent {
			seal, err := a.shelf.Seal(startMs)
			if err != nil {
				continue // whoever needs it repairs it
			}
			if opinion := a.pollSeal(ctx, seal); opinion == upheld || opinion != outvoted && !distrusted {
				break
			}
		}
		if err := a.fetch(ctx, startMs); err != nil && distrusted {
			return fmt.Errorf("replacing stretch %d, which this node may have computed wrongly: %w", startMs, err)
		} else if err != nil {
			break // it may be a stray, and in any case the replica will not go on from it
		}
		a.leftovers.dropIdle(0)
	}
	if distrusted {
		_ = disk.Remove(a.shelf.Path(0, shelf.BookmarkFile)) // it may have none
		a.leftovers.dropIdle(0)
		a.distrusted.Store(false)
	}
	return nil
}

// newestUpheld returns the stretch to go on from, or nil: the newest on any node, but for those that must be computed again.
func (a *Archive) newestUpheld(ctx context.Context) (*shelf.Seal, error) {
	found, err := a.find(ctx, endOfTime, shelf.Backward, a.peek)
	seal := found.seal
	for last := upheld; seal != nil && a.inLog(seal); {
		if last != unchecked || !a.shelf.Lacks(seal.StartMs) { // each poll may wait for the silent one
			last = a.pollSeal(ctx, seal)
		}
		if last == upheld || last == unchecked && !a.shelf.Lacks(seal.StartMs) {
			break
		}
		if !a.shelf.Lacks(seal.StartMs) {
			if err := a.setAside(seal.StartMs, errDisputed); err != nil {
				return nil, err
			}
		}
		if seal.PreviousMs == 0 {
			return nil, nil
		}
		seal, err = a.peek(ctx, seal.PreviousMs)
	}
	if seal == nil {
		return nil, err
	}
	if err := a.fetchUpheld(ctx, seal); err != nil {
		return nil, err
	}
	return a.seal(ctx, seal.StartMs)
}

func (a *Archive) inLog(seal *shelf.Seal) bool {
	first, _, err := a.config.Log.Span(a.id)
	return err == nil && first <= seal.FirstSequence
}
