package promises

import (
	"context"
	"fmt"
	"hash/maphash"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/load"
	"coastpic/internal/trial/truth"
)

const (
	// One saved scan in replayEvery is sent again, within the two minutes for which it must be recognised.
	replayEvery, replayWithin = 40, 100 * time.Second
	attemptsFor               = 10 * time.Second
	// overdueMs after a cut, the observer stops asking for its picture.
	overdueMs = 4000
	// readAtOnce is about a second's pictures.
	readAtOnce = 64
)

// observer is a load's witness. It adds the requests that an ordinary load lacks: it reads every
// second from every node, reads history, sends old scans again, some of them altered, and acts as an operator.
type observer struct {
	ctx   context.Context
	nodes []node
	admin Administrator // may be nil
	sites map[string]*client.Client
	tasks sync.WaitGroup
	// The consoles' pictures are read apart, so that the check delays no console. texts has the hashes of those that came.
	reading errgroup.Group
	texts   sync.Map
	// vessel is one from a recent picture, for the operator to act on.
	vessel atomic.Pointer[api.Track]
	// hidden is the vessel that was last confirmed as own.
	hidden atomic.Pointer[api.Track]
	// saved is the scan that was last acknowledged.
	saved atomic.Pointer[api.Scan]

	fewReplays bool
	sharing    bool
	caFile     string
	shelf      *shelf
	record     *record
	grader     *grader
}

// node is a console's and an operator's connection to one node alone.
type node struct {
	name string
	*client.Client
	desk
}

// observe runs a load until it or its context ends.
func observe(ctx context.Context, options Options, shelf *shelf) (*observer, *load.Result, error) {
	running, stop := context.WithCancel(ctx)
	defer stop()
	o := &observer{ctx: running, admin: options.Admin, fewReplays: options.FewReplays, shelf: shelf, sites: map[string]*client.Client{}}
	o.sharing, o.caFile = options.Sharing, options.Load.Cluster.CAFile
	if err := o.connect(options.Load.Cluster); err != nil {
		return nil, nil, err
	}
	o.reading.SetLimit(readAtOnce)
	options.Load.Witness = o
	measured, err := load.Run(running, options.Load)
	if o.record != nil {
		o.record.endMs = nowMs()
	}
	stop()
	o.tasks.Wait()
	_ = o.reading.Wait() // none fails
	return o, measured, err
}

func (o *observer) connect(cluster *client.Cluster) error {
	transport, err := cluster.Config("").Transport()
	if err != nil {
		return err
	}
	for _, n := range cluster.Nodes {
		connection, err := client.New(client.Config{URLs: []string{n.URL}, Token: cluster.ConsoleToken, CAFile: cluster.CAFile})
		if err != nil {
			return err
		}
		o.nodes = append(o.nodes, node{n.Name, connection, desk{n.URL, cluster.OperatorToken, &http.Client{Transport: transport}}})
	}
	for site, token := range cluster.SiteTokens {
		config := cluster.Config(token)
		config.First, config.OnRetry = len(o.sites), func(s *api.Scan, ack *api.Acknowledgement) { o.record.answered(s, ack, nowMs()) }
		if o.sites[site], err = client.New(config); err != nil {
			return err
		}
	}
	return nil
}

func (o *observer) Begin(c coast.Coast, run truth.Run) {
	layout := coast.NewLayout(c)
	o.record, o.grader = newRecord(layout, run.StartMs, o.shelf), newGrader(layout, run)
	o.eachSecond(run.StartMs+1000, 0, func(timeMs int64) {
		o.grader.scoreThrough(timeMs - sector.CutMs(0, sector.FinalRevision) - overdueMs - 1000)
	})
	for _, tile := range layout.Regions {
		o.follow(tile.ID, run.StartMs+1000)
	}
	for _, n := range o.nodes {
		o.tasks.Go(func() { o.browse(n) })
		o.tasks.Go(func() { o.tryRevokedTokens(n) })
	}
	o.tasks.Go(o.operate)
	o.tasks.Go(o.readTrails)
	o.tasks.Go(o.exportThePresent)
	if o.admin != nil {
		o.tasks.Go(o.administer)
	}
}

// administer is the one goroutine that may use the administrator's client.
func (o *observer) administer() {
	if o.sharing {
		o.tasks.Go(o.mark)
		o.tasks.Go(o.readPassages)
		o.admitGuests()
	}
	o.revokeTokens(o.admin)
}

// follow reads each second of a region from every node.
func (o *observer) follow(id string, fromMs int64) {
	const afterConsolesMs = 250
	for _, n := range o.nodes {
		for _, revision := range []int{0, sector.FinalRevision} {
			o.eachSecond(fromMs, sector.CutMs(0, revision)+afterConsolesMs, func(timeMs int64) { o.fetchLive(n, pictureName{id, timeMs, revision}) })
		}
	}
}

func (o *observer) Truth(second *truth.Second) {
	o.grader.truth(second)
	o.grader.work <- func() { o.record.voyages.note(o.record.layout, second) }
}

func (o *observer) Sending(sent *api.Scan) {
	o.record.sending(sent, nowMs())
	o.grader.sending(sent, nowMs())
}

func (o *observer) Answered(sent *api.Scan, ack *api.Acknowledgement) {
	o.record.answered(sent, ack, nowMs())
	o.grader.answered(sent, ack, nowMs())
	if ack.Counts.Accepted > 0 {
		o.saved.Store(new(*sent))
	}
	if len(ack.Refused) == 0 && rand.IntN(replayEvery) == 0 {
		o.tasks.Go(func() { o.replay(*sent) })
	}
}

func (o *observer) Watching(console int, box coast.Bounds, revisions bool) {
	o.record.watching(console, box, revisions)
}

func (o *observer) Shown(console int, event client.Event) {
	atMs := nowMs()
	o.record.shown(console, event.Header, atMs)
	if _, seen := o.texts.LoadOrStore(maphash.Bytes(hashSeed, event.JSON), true); seen {
		return // the same bytes are the same picture
	}
	event.JSON = slices.Clone(event.JSON)
	o.reading.Go(func() error {
		// What cannot be read is recorded as far as it could be, and then fails on its digest.
		got, _ := event.Picture()
		o.served(got, fmt.Sprintf("console %d", console), atMs)
		return nil
	})
}

func (o *observer) Drawn(console int, header compact.Header, tracks []byte) {
	o.record.shown(console, header, nowMs())
	o.record.drawn(console, header, tracks)
}

func (o *observer) served(got *api.Picture, from string, atMs int64) {
	if o.record.served(got, from, atMs) {
		o.grader.picture(withoutManual(got))
	}
}

func (o *observer) replay(again api.Scan) {
	soon := rand.Float64() // cubed, so that half come while the scan could still be accepted
	if !sleep.Until(o.ctx, again.TimeMs+int64(soon*soon*soon*float64(replayWithin.Milliseconds()))) {
		return
	}
	again.Tracks = o.alter(again.Tracks)
	ctx, cancel := context.WithTimeout(o.ctx, attemptsFor)
	defer cancel()
	o.record.sending(&again, nowMs())
	if ack, err := o.sites[again.Site].Post(ctx, &again); err == nil {
		o.record.answered(&again, ack, nowMs())
	}
}

// alter leaves most reports as they were. Of the rest some change a little, some turn invalid, and some
// move to the middle of any region.
func (o *observer) alter(reports []api.Report) []api.Report {
	reports, regions := slices.Clone(reports), o.record.layout.Regions
	for i := range reports {
		switch {
		case i%5 == 0:
			reports[i].Ve++
		case i%50 == 1:
			reports[i].Cov[0] = -1
		case i%50 == 2:
			b := regions[rand.IntN(len(regions))].Bounds
			reports[i].Lat, reports[i].Lon = (b.South+b.North)/2, math.Remainder(b.West+b.WidthDeg()/2, 360)
		}
	}
	return reports
}

// eachSecond starts some work at a fixed time after each second, from one on.
func (o *observer) eachSecond(fromMs, afterMs int64, work func(timeMs int64)) {
	o.tasks.Go(func() {
		for timeMs := fromMs; sleep.Until(o.ctx, timeMs+afterMs); timeMs += 1000 {
			o.tasks.Go(func() { work(timeMs) })
		}
	})
}

func (o *observer) fetchLive(n node, name pictureName) {
	const askAgainMs = 150
	ctx, cancel := context.WithDeadline(o.ctx, time.UnixMilli(sector.CutMs(name.timeMs, name.revision)+overdueMs))
	defer cancel()
	for more := true; more; more = sleep.Until(ctx, nowMs()+askAgainMs) {
		if got, err := n.Picture(ctx, name.region, name.timeMs, name.revision); err == nil {
			o.served(got, n.name, nowMs())
			o.pickVessel(got)
			return
		}
	}
}

func (o *observer) pickVessel(from *api.Picture) {
	if from.Revision == 0 && len(from.Tracks) > 0 {
		o.vessel.Store(new(from.Tracks[rand.IntN(len(from.Tracks))]))
	}
}

// browse reads one past second after another, as an operator might.
func (o *observer) browse(n node) {
	const pauseMs = 3000
	for regions := o.record.layout.Regions; sleep.Until(o.ctx, max(nowMs(), o.record.startMs)+pauseMs); {
		if isSpared(o.fewReplays) {
			continue
		}
		timeMs := (o.record.startMs + rand.Int64N(nowMs()-o.record.startMs)) / 1000 * 1000
		ctx, cancel := context.WithTimeout(o.ctx, attemptsFor)
		asked := denial{pictureName{regions[rand.IntN(len(regions))].ID, timeMs, []int{0, client.Newest}[rand.IntN(2)]}, n.name, nowMs()}
		if got, err := n.Picture(ctx, asked.region, timeMs, asked.revision); err == nil {
			o.served(got, n.name+"'s history", nowMs())
		} else if isNotFound(err) {
			o.record.denied(asked)
		}
		cancel()
	}
}

func nowMs() int64 { return time.Now().UnixMilli() }
