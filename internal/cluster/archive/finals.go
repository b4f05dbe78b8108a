package archive

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sector"
)

// When one replica miscomputes while another is away, nobody stands down. The third decides, so it must not take either's
// state. For a stretch, the catalogue says who has computed what. Before it takes a bookmark, it polls the replicas about the last final in that.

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

func lastOf(revision int, digests []shelf.Digest) (last *shelf.Digest) {
	for _, d := range digests {
		if d.Revision == revision {
			last = &d
		}
	}
	return last
}

func (a *Archive) isUnderOwnRules(s catalogue.Stretch) bool {
	return s.Rules == catalogue.HashOf([]byte(a.rules)) || s.Rules == catalogue.HashOf([]byte(jointPrefix+a.rules))
}

// ownOpinion compares a stretch's last final with this replica's own, if it has lately computed that.
func (a *Archive) ownOpinion(s catalogue.Stretch) (agrees, known bool) {
	digest := a.finals.at(s.FinalMs)
	return catalogue.HashOf([]byte(digest)) == s.Final, digest != "" && a.isUnderOwnRules(s)
}

func (a *Archive) differsFromAnOffer() bool {
	return slices.ContainsFunc(a.lastRead().Offers, func(o catalogue.Offer) bool {
		agrees, known := a.ownOpinion(o.Stretch)
		return known && !agrees
	})
}

// hasComputed reports whether this node has itself run every step of a stretch, with the result in its seal.
func (a *Archive) hasComputed(seal *shelf.Seal) bool {
	agrees, known := a.ownOpinion(seal.Entry())
	own := seal.Writer == a.config.Node || seal.Writer == "" // earlier releases named none
	return own && !seal.Borrowed || agrees && known && seal.StartMs > a.sparedMs.Load()
}

// upholds reports whether a node's bookmark may be taken: a majority agree with it, or else none differs. But one
// other node's word does not do while a replica that might differ is silent, unless this one cannot compute for itself.
// Nor does it while replicas differ about a stretch.
func (a *Archive) upholds(ctx context.Context, node string, b *shelf.Bookmark) bool {
	final := lastOf(sector.FinalRevision, b.Digests)
	if final == nil {
		return true
	}
	replicas, agreeing := a.config.Replicas(a.index), 0
	silent, differs, ownWord := false, false, node == a.config.Node // a replay would give its own bookmark again
	for reply := range a.replies(ctx, replicas, a.key(finalFile, final.TimeMs, b.Rules), pollTimeout) {
		var digest string
		if silent = reply.decode(&digest) != nil || silent; digest != final.Digest {
			differs = differs || digest != ""
			continue
		}
		if agreeing, ownWord = agreeing+1, ownWord || reply.node == a.config.Node; agreeing > len(replicas)/2 {
			return true
		}
	}
	return !differs && (ownWord || agreeing > 1 || (!silent || a.isOverwhelmed()) && !a.lastRead().AnyContested())
}

func (a *Archive) isOverwhelmed() bool {
	return a.config.Overwhelmed != nil && a.config.Overwhelmed(a.index)
}
