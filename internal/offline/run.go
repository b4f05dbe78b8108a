// Package offline runs all the sectors of a coast over a stream of arrivals, without a clock or a
// network. Each arrival's received_ms stands for the clock of every sector's log.
package offline

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/pose"
	"coastpic/internal/sector"
)

const (
	// openMs is a little longer than a second takes to become final.
	openMs = sector.LateAfterMs + 1000
	// futureMs is how far ahead of the clock a scan's time may be.
	futureMs = 2000
	// latestMs is in the year 5138. A clock beyond it is in the wrong unit.
	latestMs = 1e14
)

// Options says how to run.
type Options struct {
	// Workers is the most cuts that are computed at once. It changes no result. Zero means one for each core.
	Workers int
	// Restless is as in tracking.Second.
	Restless bool
	// OnPicture gets revision 0 and the final of every second of every region, empty or not, in the
	// order of their cuts and then of the regions. It is called from within Feed and Finish, one
	// second of the log's time after the cut. Seconds in a long silence without tracks are left out, and so
	// is revision 0 of those that Finish runs through.
	OnPicture func(Result) error
	// Between, unless it is nil, chooses the revisions in between that OnPicture gets too.
	Between func(*sector.Cut) bool
	// Mail may have, by region, the export of what its sector logged in a cluster. That sector then hears just that, at the same times.
	Mail map[int]MailExport
	// OnAlert, unless it is nil, gets each alert when it is raised and when it ends, with its second's cut.
	OnAlert func(api.Alert, *sector.Cut) error
}

// Result is one picture and the cut that made it, which for a final also gives the sites' audit.
type Result struct {
	Region  int
	Cut     *sector.Cut
	Picture *api.Picture
	Binary  []byte // the picture's binary form
}

// Run is a coast being fused. It is for one goroutine, and is of no use after an error.
type Run struct {
	layout    *coast.Layout
	sectors   []*sector.Sector
	post      []*post        // beside the sectors
	homes     map[string]int // of the sites
	kinds     map[string]coast.Kind
	exports   []*export
	pipeline  *pipeline
	between   func(*sector.Cut) bool
	onPicture func(Result) error
	onAlert   func(api.Alert, *sector.Cut) error
	calls     alerts.Fold

	failure     error // of the first step that panicked
	started     bool
	finishing   bool  // no newer scan will come
	clockMs     int64 // the running maximum of received_ms
	firstScanMs int64
	lastScanMs  int64
	busyMs      int64 // the clock at the last arrival, or the last picture with tracks
}

// New makes a run with empty sectors.
func New(layout *coast.Layout, options Options) *Run {
	r := &Run{
		layout:      layout,
		pipeline:    &pipeline{workers: make(chan struct{}, cmp.Or(options.Workers, runtime.GOMAXPROCS(0)))},
		homes:       map[string]int{},
		kinds:       map[string]coast.Kind{},
		between:     options.Between,
		onPicture:   options.OnPicture,
		onAlert:     options.OnAlert,
		firstScanMs: latestMs,
	}
	for _, region := range slices.Sorted(maps.Keys(options.Mail)) {
		r.exports = append(r.exports, &export{region: region, read: options.Mail[region]})
	}
	for i := range layout.Sectors {
		r.sectors, r.post = append(r.sectors, sector.New(layout, i)), append(r.post, new(post))
		r.sectors[i].Restless = options.Restless
		for _, site := range layout.SitesOf(i) {
			r.homes[site.ID], r.kinds[site.ID] = i, site.Kind
		}
	}
	return r
}

// Feed logs one arrival, and keeps none of its memory. The only errors are OnPicture's and Mail's: a
// scan that is unusable gets an acknowledgement that says so.
func (r *Run) Feed(arrival *api.Arrival) (*api.Acknowledgement, error) {
	scan := &arrival.Scan
	if arrival.ReceivedMs < 0 || arrival.ReceivedMs > latestMs {
		return refuse(scan, fmt.Errorf("received_ms is %d: give Unix milliseconds", arrival.ReceivedMs)), nil
	}
	if arrival.Act != nil {
		return r.feedAct(arrival.Act, arrival.ReceivedMs)
	}
	ack := new(api.Acknowledgement)
	sound, unusable := sector.Screen(r.layout.Coast.Bounds, pose.Allow(scan, r.kinds[scan.Site]), ack)
	if _, known := r.homes[scan.Site]; !known {
		unusable = fmt.Errorf("the site %q is not in the coast file", scan.Site)
	}
	if unusable == nil && scan.TimeMs <= max(r.clockMs, arrival.ReceivedMs)+futureMs {
		r.firstScanMs, r.lastScanMs = min(r.firstScanMs, scan.TimeMs), max(r.lastScanMs, scan.TimeMs)
	}
	if err := r.advance(arrival.ReceivedMs); err != nil {
		return nil, err
	}
	r.busyMs = r.clockMs
	if unusable != nil {
		return refuse(scan, unusable), nil
	}
	if calls := sector.CallsOf(scan, sector.CallsOfUnsound(r.layout.Coast.Bounds, scan)...); calls != nil {
		r.apply(r.homes[scan.Site], sector.Record{Scan: calls})
		ack.CallsRefused = r.sectors[r.homes[scan.Site]].JudgeCalls(scan.Site).Reason()
		r.lastScanMs = max(r.lastScanMs, r.clockMs) // or a late one at the end would have no step to read it
	}
	home := r.homes[scan.Site]
	if bearings := sector.BearingsOf(scan, ack); bearings != nil {
		for i, judgement := range r.apply(home, sector.Record{Scan: bearings}).Judgements {
			ack.Add(bearings.Bearings[i].Label, judgement.Verdict(), judgement.Reason())
		}
		r.deliver(home, nil)
	}
	if sound == nil {
		return ack, nil
	}
	for i, judgement := range r.apply(home, sector.Record{Scan: sound}).Judgements {
		ack.Add(sound.Tracks[i].Label, judgement.Verdict(), judgement.Reason())
	}
	r.deliver(home, nil)
	return ack, nil
}

// feedAct answers with an empty acknowledgement, or with one whose error says why the act was refused.
func (r *Run) feedAct(act *api.Act, receivedMs int64) (*api.Acknowledgement, error) {
	if err := r.advance(receivedMs); err != nil {
		return nil, err
	}
	receipt := r.act(r.homeOf(act), act)
	if _, named := r.layout.SectorIndex(act.Sector); sector.ForEverySector(act) && !named {
		for other := 1; other < len(r.sectors); other++ {
			if said := r.act(other, act); receipt.Verdict == api.Invalid {
				receipt = said
			}
		}
	}
	return &api.Acknowledgement{Error: receipt.Reason}, nil
}

func (r *Run) act(index int, act *api.Act) *sector.Receipt {
	receipt := r.apply(index, sector.Record{Act: act}).Receipt
	if receipt.Verdict == api.Accepted && act.Kind == api.PutSite {
		r.homes[act.Site.ID], r.kinds[act.Site.ID] = index, coast.Kind(act.Site.Kind)
	}
	r.deliver(index, r.sectors[index].Roll().Standings())
	return receipt
}

// homeOf returns the sector whose log an act is for, or the first of those.
func (r *Run) homeOf(act *api.Act) int {
	if act.Site == nil {
		if index, named := r.layout.SectorIndex(act.Sector); named {
			return index
		}
		if sector.ForEverySector(act) {
			return 0
		}
		return r.homes[act.SiteID]
	}
	if home, known := r.homes[act.Site.ID]; known {
		return home
	}
	return r.layout.SectorAt(act.Site.Lat, act.Site.Lon)
}

func refuse(scan *api.Scan, why error) *api.Acknowledgement {
	ack := &api.Acknowledgement{Error: why.Error()}
	for i := range scan.Tracks {
		ack.Add(scan.Tracks[i].Label, api.Invalid, ack.Error)
	}
	return ack
}

// LastSecondMs is the first whole second that takes account of the latest scan so far.
func (r *Run) LastSecondMs() int64 { return (r.lastScanMs + 999) / 1000 * 1000 }

// Finish runs the clock on until the last scan's second is final, and hands out what is left.
// It then returns a *sector.StepError if any step has panicked.
func (r *Run) Finish() error {
	if !r.started {
		return nil
	}
	r.finishing = true
	for toMs, waits := r.LastSecondMs()+openMs, true; waits; toMs, waits = r.clockMs+1000, r.waitsForExport() {
		if err := r.advance(toMs); err != nil {
			return err
		}
	}
	if err := r.collect(r.clockMs); err != nil {
		return err
	}
	return r.failure
}

// tickTo moves the clock forward, never back, and ticks every sector at each cut on the way.
func (r *Run) tickTo(toMs int64) error {
	for !r.started || sector.NextCutMs(r.clockMs) <= toMs {
		// Both jumps stop short, so that the seconds for which a late scan may still come are cut.
		if !r.started || r.idle() && toMs-openMs > r.clockMs {
			r.promise(toMs - openMs)
			r.started, r.clockMs = true, toMs-openMs
		} else {
			r.clockMs = sector.NextCutMs(r.clockMs)
		}
		r.divideDue()
		for i := range r.sectors {
			r.apply(i, sector.Record{CaughtUp: true}) // a jump is no outage
		}
		for i := range r.sectors {
			r.deliver(i, nil)
		}
		r.timeOutExports()
		if err := r.collect(r.clockMs - pipelineMs); err != nil {
			return err
		}
	}
	r.clockMs = max(r.clockMs, toMs)
	r.divideDue()
	return nil
}

// idle reports whether every report is final and every track has gone.
func (r *Run) idle() bool { return r.clockMs-r.busyMs > futureMs+openMs+2*pipelineMs }

func (r *Run) apply(index int, record sector.Record) sector.Outcome {
	outcome := r.sectors[index].Apply(r.clockMs, record)
	p := r.post[index]
	for p.held = append(p.held, outcome.Due...); len(p.held) > 0 && !r.sectors[index].Holds(p.held[0]); p.held = slices.Delete(p.held, 0, 1) {
		cut := p.held[0]
		unwanted := r.finishing && cut.TimeMs > r.LastSecondMs()
		if r.draws(cut) && !unwanted {
			r.pipeline.start(cut, cut.DueMs())
		}
	}
	return outcome
}

func (r *Run) draws(cut *sector.Cut) bool {
	return cut.Revision == 0 || cut.Final || r.between != nil && r.between(cut)
}

// collect waits for the cuts that were made by a time, and hands out their pictures.
func (r *Run) collect(cutByMs int64) error {
	for cut := range r.pipeline.finished(cutByMs) {
		if cut.Final {
			r.notify(cut)
		}
		if err := cut.Err(); err != nil && r.failure == nil {
			r.failure = fmt.Errorf(`at %d, %w; there are no pictures from then until an act of the kind "skip"`, cut.TimeMs, err)
		}
		for _, tile := range cut.Tiles {
			if tile.Err() != nil {
				continue
			}
			made := Result{Region: tile.Region, Cut: cut}
			if made.Picture, made.Binary = tile.Picture(); len(made.Picture.Tracks)+len(made.Picture.Bearings) > 0 {
				r.busyMs = r.clockMs
			}
			if err := r.onPicture(made); err != nil {
				return err
			}
		}
		if err := r.tellAlerts(cut); err != nil {
			return err
		}
	}
	return nil
}

func (r *Run) tellAlerts(cut *sector.Cut) error {
	if r.onAlert == nil || !cut.Watched() {
		return nil
	}
	_, changed := cut.Watch()
	for _, alert := range changed {
		alert, isNews := r.calls.Change(alert)
		if !isNews {
			continue
		}
		if err := r.onAlert(alert, cut); err != nil {
			return err
		}
	}
	return nil
}
