// Package site is the agent that runs beside a sensor, and speaks to the cluster for it.
//
//	feed ─► reader ─► plot ─► spool ─► cluster
//	frames   fixes    scans   on disk, until each has its verdicts
//
// A sensor's feed has no acknowledgements and does not wait, so the agent does the waiting.
package site

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/formats/ais"
	"coastpic/internal/formats/fix"
	"coastpic/internal/sector"
	"coastpic/internal/site/spool"
	"coastpic/internal/sleep"
)

// Config says what an agent reads, and where its scans go.
type Config struct {
	Site string
	// From is tcp://HOST:PORT, tls://HOST:PORT, udp://[ADDRESS]:PORT, a device or pipe, "-", or a file, which is replayed.
	From   string
	Format Format
	// FeedAuthorities may sign the certificate of a feed over TLS. If it is nil, the machine's may.
	FeedAuthorities *x509.CertPool
	// Interface names the network interface on which to join a multicast group.
	Interface string
	// OwnClock times a live feed by when it arrives, unless it is AIS that may be as old as it says.
	OwnClock bool
	// ClockBehind is how slow the clock of such a feed is known to be.
	ClockBehind time.Duration
	// Start is when a recording begins. It is rounded down to a whole second.
	Start time.Time

	Dir        string
	LimitBytes int64
	Cluster    client.Config // with a Patience

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

type agent struct {
	Config
	plot   *plot
	spool  *spool.Spool
	client *client.Client
	tally  *tally
	stored chan struct{} // tells the sender of a new scan

	clocks     map[string]stationClock // by station
	fitsLink   bool                    // the feed is live
	formatFits bool                    // the feed has given a fix
	watch      stallWatch
	backlog    atomic.Pointer[backlog] // from the feed, if its next frames may have been waiting for the agent
	distress   distressWatch
	late       []api.Report // the late fixes that wait for a scan
	pace       latePace
	vocabulary atomic.Int64 // the cluster's, as it last said
	storing    sync.WaitGroup
	dropped    int64 // of the spool's scans, as last logged
}

// Run runs an agent until the context ends, or until its feed does and every scan has its verdicts.
func Run(ctx context.Context, config Config) (err error) {
	a := &agent{Config: config, plot: newPlot(config.Format), tally: newTally(config.Logger), stored: make(chan struct{}, 1)}
	a.Cluster.Compress = true
	a.Cluster.OnFailure = func(err error) { a.tally.linkFailures.note("a node gave no verdicts", "error", err) }
	if a.client, err = client.New(a.Cluster); err != nil {
		return err
	}
	defer a.client.Close()
	if a.spool, err = spool.Open(a.Dir, a.LimitBytes); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, a.spool.Close()) }()

	if reader, readsTables := a.Format.reader.(*ais.Reader); readsTables {
		reader.OnHeader = func(used, unused []string) {
			a.Logger.Info("a table begins", "columns_read", fmt.Sprintf("%.40q", used), "columns_not_read", fmt.Sprintf("%.40q", unused))
		}
	}
	figures := a.tally.figures(a.spool, a.Format.reader.Omitted())
	for _, f := range figures {
		a.Metrics.MustRegister(f.collector(a.Site))
	}
	a.Logger.Info("started", "site", a.Site, "feed", a.From, "stored_scans", a.spool.Status().Scans)
	defer logFigures(a.Logger, "stopped", figures)

	running, stop := context.WithCancel(ctx)
	defer stop()
	a.fitsLink = !a.isRecording() || a.Format.remote
	if a.fitsLink {
		go a.client.Measure(running)
	}
	go func() {
		for sleep.For(running, time.Minute) {
			logFigures(a.Logger, "running", figures)
		}
	}()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		if failure := a.takeWhileStored(running); failure != nil && ctx.Err() == nil {
			err = fmt.Errorf("%s: %w", a.From, failure)
		}
	}()
	a.send(running, finished)
	<-finished
	if dropped := a.spool.Status().Dropped; err == nil && ctx.Err() == nil && a.Format.remote && dropped > 0 {
		return fmt.Errorf("%d scans of late fixes were dropped without a verdict: mend the spool's disk or raise its limit, and give the feed again", dropped)
	}
	return err
}

// takeWhileStored opens a live feed that fails again, for as long as scans await their verdicts. Only then does its failure end the agent.
func (a *agent) takeWhileStored(ctx context.Context) error {
	for {
		once := a.From == "-" || a.isRecording()
		err := a.take(ctx)
		if err == nil || once || ctx.Err() != nil || a.spool.Status().Scans == 0 {
			return err
		}
		a.tally.feedFailures.note("the feed cannot be read; trying again while stored scans are sent", "feed", a.From, "error", err)
		if !sleep.For(ctx, redialPause) {
			return err
		}
	}
}

func (a *agent) isRecording() bool {
	info, err := os.Stat(a.From)
	return err == nil && info.Mode().IsRegular()
}

// take makes scans of the feed.
func (a *agent) take(ctx context.Context) error {
	defer a.storing.Wait()
	if a.isRecording() && a.Format.bearings != nil {
		return errors.New("bearings are timed as they come: give a live feed, or - for standard input")
	}
	if a.isRecording() && !a.Format.remote {
		recording, err := os.Open(a.From)
		if err != nil {
			return err
		}
		return a.replay(ctx, recording, a.Start.Unix()*1000)
	}
	read, err := a.openFeed()
	if err != nil {
		return err
	}
	err = a.follow(ctx, read)
	if err == nil && a.isRecording() && a.tally.lateFixes.Load()+a.tally.calls.Load() == 0 {
		return errors.New("the file holds no fix that can be used: see the warnings above")
	}
	return err
}

var errOtherFormat = errors.New("it is of another kind of sensor, and no target has come in this one's format: check --format")

// read returns a frame's fixes, and what it shows of the sensor apart from them.
func (a *agent) read(frame []byte, arrivedMs int64) ([]fix.Fix, sign) {
	a.tally.frames.Add(1)
	fixes, err := a.Format.reader.Read(frame, arrivedMs)
	if err == nil && len(fixes) == 0 {
		a.tally.otherFrames.Add(1)
	}
	a.formatFits = a.formatFits || len(fixes) > 0
	if err == nil && len(fixes) == 0 && a.Format.foreign(frame) {
		if a.formatFits { // two sensors share the feed
			return nil, noSign
		}
		err = errOtherFormat
	}
	if err != nil {
		a.tally.badFrames.note("the feed sent something that cannot be used", "error", err, "frame", fmt.Sprintf("%+.120q", frame))
		switch {
		case errors.Is(err, fix.ErrFragment): // as any receiver gives at the edge of its range
			return fixes, refused
		case errors.Is(err, errOtherFormat):
			return fixes, missed
		}
		return fixes, a.Format.unusable(frame)
	}
	if len(fixes) == 0 && !a.Format.own(frame) {
		return nil, noSign
	}
	return fixes, beating
}

// hear plots a frame's fixes. It returns what the frame shows of the sensor, given what it did without them.
func (a *agent) hear(fixes []fix.Fix, shown sign, nowMs int64) sign {
	used := false
	for _, f := range fixes {
		if err := a.takeFix(f, nowMs); err == nil {
			used = used || !f.Ends
		} else if a.refuse(err); f.Ends { // of a target that is gone, so none is missed
			shown = max(shown, refused)
		} else {
			shown = missed
		}
	}
	if used {
		return seeing
	}
	return shown
}

func (a *agent) refuse(why error) {
	if !errors.Is(why, errSentLate) {
		a.tally.unusedFixes.note("a fix is not used", "error", why)
	}
}

func (a *agent) hasNews() bool {
	return len(a.distress.waiting)+len(a.late) > 0 || a.plot.hasNews() || a.hasBearings()
}

func (a *agent) hasBearings() bool { return a.Format.bearings != nil && a.Format.bearings.HasNews() }

// store does not wait for the disk, since the sensor would not wait for it.
func (a *agent) store(scan *api.Scan) {
	scan.Site, scan.Untimed, scan.Origin = a.Site, a.plot.isUntimed(), a.Format.origin()
	a.storing.Go(func() {
		if err := a.spool.Put(scan); err != nil {
			a.tally.diskFailures.note("a scan cannot be stored, and is lost unless it is sent in time", "error", err)
		}
		select {
		case a.stored <- struct{}{}:
		default:
		}
	})
}

// scan stores the reports that are due. With none, and a sensor that is watching, it says so with an empty scan.
func (a *agent) scan(timeMs int64, watching bool) {
	reports := a.plot.reports(timeMs)
	a.storing.Go(func() {
		if err := a.spool.StoreCalls(); err != nil {
			a.tally.diskFailures.note("a call for help still cannot be stored", "error", err)
		}
	})
	a.scanCalls(timeMs)
	if a.hasBearings() {
		a.store(&api.Scan{TimeMs: timeMs, Bearings: a.Format.bearings.Take()})
	} else if len(reports) > 0 || watching {
		for _, part := range a.fit(&api.Scan{TimeMs: timeMs, Tracks: reports}) {
			a.store(part)
		}
	}
	a.scanLate(timeMs)
	if a.spool.Lagging() {
		a.tally.diskFailures.note("the disk is slow, or hangs: scans are sent from memory meanwhile")
	}
	a.spool.Expire(time.Now().UnixMilli() - sector.LateAfterMs)
	if dropped := a.spool.Status().Dropped; dropped > a.dropped {
		a.dropped = dropped
		a.tally.drops.note("scans are dropped without a verdict: the spool is full, or its disk fails")
	}
}
