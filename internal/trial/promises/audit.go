package promises

import (
	"cmp"
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/load"
)

const (
	// stretchMs is how much of a region's history is exported at once.
	stretchMs = 30_000
	// readersOfANode is how many exports are asked for at once, for each node.
	readersOfANode = 2
	// Where each stretch is exported by one node, each of the others is still compared with it once in comparedEvery.
	comparedEvery = 10
	// earlyMs covers the scans that were made before the start, and delivered after it.
	earlyMs = 60_000
	// aheadMs covers the last scans of a site whose clock is ahead.
	aheadMs = sector.FutureMs + clockSlackMs
	// closedAfterMs after the end, nothing more is logged for the times before it, and so exports can be
	// compared.
	closedAfterMs = 12_000
	// RecoverWithin is how long a node has to answer, once the faults are over. It is no deadline: it
	// only tells slow from stuck.
	RecoverWithin = 90 * time.Second
	// revisited is how many of the cuts that were seen are fetched again from each node, in every region.
	revisited = 12
)

// Options describes a check.
type Options struct {
	Load load.Options // on a cluster that has had no reports before
	// Enough, if set, ends the load when it is closed.
	Enough <-chan struct{}
	// OneExport has each stretch exported by one node, in turn, and only a sample by the others.
	OneExport bool
	// FewReplays asks for a fifth as many past pictures, each of which a node must compute again.
	FewReplays bool
	// Admin, if set, issues and revokes tokens meanwhile.
	Admin Administrator
}

// keeper is what the audit needs of a node. Each call keeps trying until its context ends.
type keeper interface {
	Export(ctx context.Context, region string, fromMs, toMs int64, read func(io.Reader) error) error
	Mail(ctx context.Context, region string, fromMs, toMs int64, read func(io.Reader) error) error
	Divisions(ctx context.Context) ([]client.Division, error)
	Changes(ctx context.Context, region string) (api.Changes, error)
	Picture(ctx context.Context, region string, timeMs int64, revision int) (*api.Picture, error)
	Book(ctx context.Context, untilMs int64) (book, error)
	Admits(ctx context.Context, token string) (bool, error)
}

// audit is the part of a check that comes after the load, when every node should be back.
type audit struct {
	*record
	nodes      map[string]keeper
	oneExport  bool
	fewReplays bool
	findings   *findings
}

// Check loads a cluster, records what happens, and holds the record against the promises.
func Check(ctx context.Context, options Options) (_ *Result, err error) {
	shelf, err := newShelf()
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, shelf.close()) }()
	loading, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		select {
		case <-options.Enough:
			stop()
		case <-loading.Done():
		}
	}()
	o, measured, err := observe(loading, options, shelf)
	if err != nil {
		return nil, err
	}
	a := audit{record: o.record, nodes: map[string]keeper{}, oneExport: options.OneExport, fewReplays: options.FewReplays, findings: newFindings()}
	for _, n := range o.nodes {
		a.nodes[n.name] = n
		defer n.Close()
	}
	sleep.Until(ctx, o.record.endMs+closedAfterMs)
	result := a.run(ctx, o.grader)
	result.Load = measured
	return result, ctx.Err()
}

func (a audit) run(ctx context.Context, g *grader) *Result {
	scored := g.finish() // first, since it reads the layout
	a.learnDivisions(ctx)
	timeline := a.finalDelays() // before history is added to what came live
	a.addStreams(timeline, a.findings)
	a.noteLateConsoles(a.findings)
	for index := range a.layout.Sectors {
		a.changes = append(a.changes, a.readChanges(ctx, index))
	}
	recomputed := make([]*recomputation, len(a.layout.Founding().Sectors))
	seen := slices.Collect(maps.Keys(a.pictures))
	unseen := a.unseenFinals(timeline)
	var tasks sync.WaitGroup
	checkScore(scored, a.findings)
	a.checkBooks(ctx) // while history is idle, since old alerts come from there
	for index := range recomputed {
		tasks.Go(func() { recomputed[index] = a.readSector(ctx, index) })
	}
	for name := range a.nodes {
		tasks.Go(func() { a.revisit(ctx, name, seen) })
	}
	tasks.Go(func() { a.checkTokens(ctx) })
	tasks.Go(func() { a.fetchUnseen(ctx, unseen) })
	tasks.Wait()
	for _, c := range recomputed {
		a.readLateMail(ctx, c)
		c.check(a.findings)
	}
	for _, check := range []func(*findings){
		a.checkReports, a.checkSources, a.checkContents, a.checkDisputes, a.checkStored, a.checkDrawings, a.checkOrder, a.checkRevisions,
		a.checkDistress, a.checkFreshExports, a.checkTrails, a.checkDenials, a.checkFixes, a.checkZoneRules,
	} {
		tasks.Go(func() { check(a.findings) })
	}
	counted := append(a.checkWholePictures(a.findings), a.countCrossings(a.layout)...)
	tasks.Wait()
	a.addReports(timeline)
	a.addRevisions(timeline)
	firsts := a.takeCensus(ctx, timeline)
	result := &Result{
		Findings: a.findings.all, Counted: counted, Notes: a.findings.notes, Timeline: timeline,
		Unshown: a.findings.unshown, UnheardMs: a.findings.unheardMs, AheadMs: a.aheadMs,
	}
	result.judgeUnheard()
	result.judgeStamps()
	result.judgeUnshown()
	firsts.addTo(result)
	return result
}

// readSector enters the exports of all the regions of one of the coast's first sectors in the record, and recomputes its finals from them.
// Each stretch is read while the one before is recomputed.
func (a audit) readSector(ctx context.Context, index int) *recomputation {
	recomputed := newRecomputation(a.record, index)
	regions := recomputed.regions
	answering := slices.Repeat([][]string{slices.Sorted(maps.Keys(a.nodes))}, len(regions))
	var recomputing sync.WaitGroup
	defer recomputing.Wait()
	for fromMs := (a.startMs - earlyMs) / stretchMs * stretchMs; fromMs <= a.endMs+aheadMs; fromMs += stretchMs {
		runs := make([][]*run, len(regions))
		var readers errgroup.Group
		readers.SetLimit(readersOfANode * len(a.nodes))
		for i, region := range regions {
			readers.Go(func() error {
				runs[i], answering[i] = a.readRegion(ctx, region, fromMs, answering[i])
				return nil
			})
		}
		_ = readers.Wait() // none fails
		recomputing.Wait()
		for i, region := range regions {
			recomputed.addReports(region, runs[i])
		}
		a.readMail(ctx, recomputed, fromMs)
		recomputing.Go(func() { recomputed.feedUntil(fromMs + stretchMs - 1) })
	}
	return recomputed
}

// readRegion enters a stretch of one region's export in the record. It returns the nodes that are worth asking again.
func (a audit) readRegion(ctx context.Context, region int, fromMs int64, names []string) (_ []*run, answering []string) {
	if len(names) == 0 {
		return nil, nil
	}
	id, first := a.layout.Regions[region].ID, (region+int(fromMs/stretchMs))%len(names)
	e, answering := a.exportStretch(ctx, id, fromMs, slices.Concat(names[first:], names[:first]))
	for _, lines := range e.runs {
		a.enter(region, lines, a.findings)
	}
	e.checkRepeats(id, a.findings)
	return e.runs, answering
}

// exportStretch reads the first node that answers, and compares the others with it. It returns the
// nodes that are worth asking again.
func (a audit) exportStretch(ctx context.Context, id string, fromMs int64, names []string) (e *export, answering []string) {
	var first string
	for _, name := range names {
		if first != "" && a.oneExport && rand.IntN(comparedEvery) != 0 {
			answering = append(answering, name)
			continue
		}
		var hash uint64
		asking, cancel := context.WithTimeout(ctx, RecoverWithin)
		err := a.nodes[name].Export(asking, id, fromMs, min(fromMs+stretchMs-1, a.endMs+aheadMs), func(body io.Reader) (err error) {
			if first != "" {
				hash, err = hashExport(body)
			} else {
				e, err = readExport(body)
			}
			return err
		})
		cancel()
		if a.findings.examined(Recovers, 1); err != nil {
			a.findings.broken(Recovers, "%s did not export %s from %d: %v", name, id, fromMs, err)
			continue
		}
		if first != "" && hash != e.hash {
			a.findings.broken(OneContent, "%s and %s export different reports for %s from %d", first, name, id, fromMs)
		}
		first, answering = cmp.Or(first, name), append(answering, name)
	}
	slices.Sort(answering)
	return cmp.Or(e, &export{}), answering
}

// revisit asks a node for some of the pictures that were served while the faults struck.
func (a audit) revisit(ctx context.Context, name string, seen []pictureName) {
	for _, i := range rand.Perm(len(seen))[:min(len(seen), revisited)] {
		if isSpared(a.fewReplays) {
			continue
		}
		for _, other := range seen {
			alike := other.timeMs == seen[i].timeMs && other.revision == seen[i].revision
			if alike && !a.fetchPast(ctx, name, other) {
				return
			}
		}
	}
}

func isSpared(fewReplays bool) bool { return fewReplays && rand.IntN(5) > 0 }

// fetchUnseen asks the nodes, by turns, for the finals that nobody had in time. Those are the seconds of outages.
func (a audit) fetchUnseen(ctx context.Context, unseen []pictureName) {
	names := slices.Sorted(maps.Keys(a.nodes))
	for _, wanted := range unseen {
		name := names[int(wanted.timeMs/1000)%len(names)]
		if !a.fetchPast(ctx, name, wanted) {
			return
		}
	}
}

func (a audit) fetchPast(ctx context.Context, name string, wanted pictureName) (given bool) {
	if between := wanted.revision%sector.FinalRevision != 0; between && a.ofOlderRules(wanted) {
		return true // of older rules, only revision 0 and the final are kept
	}
	ctx, cancel := context.WithTimeout(ctx, RecoverWithin)
	defer cancel()
	got, err := a.nodes[name].Picture(ctx, wanted.region, wanted.timeMs, wanted.revision)
	if a.findings.examined(Recovers, 1); err != nil {
		a.findings.broken(Recovers, "%s does not give %v: %v", name, wanted, err)
		return false
	}
	a.served(got, name+"'s history, afterwards", nowMs())
	return true
}
