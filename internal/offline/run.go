// Package offline runs all the regions of a coast over a stream of arrivals, without a clock or a
// network. Each arrival's received_ms stands for the clock of every region's log.
package offline

import (
	"cmp"
	"fmt"
	"runtime"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/region"
)

const (
	// openMs is a little longer than a second takes to become final.
	openMs = region.LateAfterMs + 1000
	// futureMs is how far ahead of the clock a scan's time may be.
	futureMs = 2000
	// latestMs is in the year 5138. A clock beyond it is in the wrong unit.
	latestMs = 1e14
)

// Options says how to run.
type Options struct {
	// Workers is the most pictures that are computed at once. It changes no result. Zero means one for each core.
	Workers int
	// OnPicture gets revision 0 and the final of every second of every region, empty or not, in the
	// order of their cuts and then of the regions. It is called from within Feed and Finish, one
	// second of the log's time after the cut. Seconds in a long silence without tracks are left out, and so
	// is revision 0 of those that Finish runs through.
	OnPicture func(Result) error
}

// Result is one picture and the cut that made it, which for a final also gives the sites' audit.
type Result struct {
	Region  int
	Cut     *region.Cut
	Picture *api.Picture
	Binary  []byte // the picture's binary form
}

// Run is a coast being fused. It is for one goroutine, and is of no use after an error.
type Run struct {
	layout    *coast.Layout
	regions   []*region.Region
	router    region.Router
	pipeline  *pipeline
	onPicture func(Result) error

	started     bool
	finishing   bool  // no newer scan will come
	clockMs     int64 // the running maximum of received_ms
	firstScanMs int64
	lastScanMs  int64
	busyMs      int64 // the clock at the last arrival, or the last picture with tracks
}

// New makes a run with empty regions.
func New(layout *coast.Layout, options Options) *Run {
	r := &Run{
		layout:      layout,
		pipeline:    newPipeline(layout.Slots(), cmp.Or(options.Workers, runtime.GOMAXPROCS(0))),
		onPicture:   options.OnPicture,
		firstScanMs: latestMs,
	}
	for i := range layout.Regions {
		r.regions = append(r.regions, region.New(layout, i))
	}
	return r
}

// Feed logs one arrival, and keeps none of its memory. The only errors are OnPicture's: a
// scan that is unusable gets an acknowledgement that says so.
func (r *Run) Feed(arrival *api.Arrival) (*api.Acknowledgement, error) {
	scan := &arrival.Scan
	if arrival.ReceivedMs < 0 || arrival.ReceivedMs > latestMs {
		return refuse(scan, fmt.Errorf("received_ms is %d: give Unix milliseconds", arrival.ReceivedMs)), nil
	}
	ack := new(api.Acknowledgement)
	parts, unusable := r.router.Route(r.layout, scan, ack)
	if unusable != nil {
		ack = refuse(scan, unusable)
	} else if scan.TimeMs <= max(r.clockMs, arrival.ReceivedMs)+futureMs {
		r.firstScanMs, r.lastScanMs = min(r.firstScanMs, scan.TimeMs), max(r.lastScanMs, scan.TimeMs)
	}
	if err := r.advance(arrival.ReceivedMs); err != nil {
		return nil, err
	}
	r.busyMs = r.clockMs
	if region.MayHaveRivals(scan, parts, r.regions) {
		parts = new(region.Register).Enter(region.ClaimOf(parts), r.clockMs, r.regions).Redirect(parts)
	}
	for _, home := range parts {
		verdicts := r.apply(home)
		for i, verdict := range verdicts {
			ack.Add(home.Record.Scan.Tracks[i].Label, verdict, region.Reason(verdict))
		}
		for _, margin := range region.Copies(r.layout, home, verdicts) {
			r.apply(margin)
		}
	}
	return ack, nil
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
func (r *Run) Finish() error {
	if !r.started {
		return nil
	}
	r.finishing = true
	if err := r.advance(r.LastSecondMs() + openMs); err != nil {
		return err
	}
	return r.collect(r.clockMs)
}

// advance moves the clock forward, never back, and ticks every region at each cut on the way.
func (r *Run) advance(toMs int64) error {
	for !r.started || region.NextCutMs(r.clockMs) <= toMs {
		// Both jumps stop short, so that the seconds for which a late scan may still come are cut.
		if !r.started || r.idle() && toMs-openMs > r.clockMs {
			r.started, r.clockMs = true, toMs-openMs
		} else {
			r.clockMs = region.NextCutMs(r.clockMs)
		}
		for i := range r.regions {
			r.apply(region.Part{Region: i})
		}
		if err := r.collect(r.clockMs - pipelineMs); err != nil {
			return err
		}
	}
	r.clockMs = max(r.clockMs, toMs)
	return nil
}

// idle reports whether every report is final and every track has gone.
func (r *Run) idle() bool { return r.clockMs-r.busyMs > futureMs+openMs+2*pipelineMs }

func (r *Run) apply(part region.Part) []api.Verdict {
	verdicts, cuts := r.regions[part.Region].Apply(r.clockMs, part.Record)
	for _, cut := range cuts {
		if (cut.Final || cut.Revision == 0) && (!r.finishing || cut.TimeMs <= r.LastSecondMs()) {
			r.pipeline.start(part.Region, cut, r.clockMs)
		}
	}
	return verdicts
}

// collect waits for the pictures that were cut by a time, settles the finals and hands them out.
func (r *Run) collect(cutByMs int64) error {
	for jobs := range r.pipeline.finished(cutByMs) {
		var finals []*region.Cut
		for _, j := range jobs {
			if j.Cut.Final {
				finals = append(finals, j.Cut)
			}
		}
		region.Settle(finals, func(settlement region.Part) { r.apply(settlement) })
		for _, j := range jobs {
			if err := r.handOut(j); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Run) handOut(j *job) error {
	if j.Picture, j.Binary = j.Cut.Picture(); len(j.Picture.Tracks) > 0 {
		r.busyMs = r.clockMs
	}
	for _, handover := range j.handovers {
		r.apply(handover)
		if receipt, needed := handover.Receipt(); needed {
			r.apply(receipt)
		}
	}
	return r.onPicture(j.Result)
}
