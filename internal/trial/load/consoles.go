package load

import (
	"context"
	"fmt"

	"coastpic/api/compact"
	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/trial/truth"
)

// pictureWithinMs is how soon after its second a picture is promised.
const pictureWithinMs = 2000

// console keeps track of which seconds one console holds. The run's mutex guards it.
type console struct {
	view
	run      *run
	number   int
	isServed bool             // it has had a picture since its last failure
	regions  int              // that its view touches
	versions map[string]int64 // by region: the last received
	newestMs map[string]int64 // by region: the newest second received
	// Seconds up to doneMs have been held or missed. For later ones, partial counts the regions held.
	doneMs  int64
	partial map[int64]int
}

func newConsole(r *run, v view) *console {
	c := &console{view: v, run: r, doneMs: r.fromMs - 1000, versions: map[string]int64{}, newestMs: map[string]int64{}, partial: map[int64]int{}}
	for _, tile := range r.regions {
		if coast.Bounds(tile.Bounds).MayShow(v.box) {
			c.regions++
		}
	}
	return c
}

func (r *run) startConsoles(ctx context.Context, vessels []truth.Vessel) error {
	described, shares := r.simulator.Coast(), r.simulator.Shares
	for i := r.simulator.Share; i < r.Consoles.total(); i += shares {
		c := newConsole(r, r.Consoles.view(i, described, r.simulator.Strait(), vessels))
		connection, err := r.connectReader(i, func() { c.fail(nowMs()) })
		if err != nil {
			return err
		}
		c.number, r.consoles = i, append(r.consoles, c)
		if c.revisions {
			r.late.view, r.late.consoles = c.box, append(r.late.consoles, i)
		}
		r.Witness.Watching(i, c.box, c.revisions)
		r.tasks.Go(func() { r.stopIfRefused(ctx, c.watch(ctx, connection)) })
	}
	r.result.Consoles = len(r.consoles)
	return nil
}

// stopIfRefused ends the run if a console's request ended before the run did.
func (r *run) stopIfRefused(ctx context.Context, err error) {
	if ctx.Err() == nil {
		r.stop(fmt.Errorf("a console was refused: %w", err))
	}
}

func (c *console) watch(ctx context.Context, connection *client.Client) error {
	selection := client.Selection{Box: (*client.Box)(&c.box)}
	if c.revisions || c.whole || c.run.JSONViews {
		return connection.Watch(ctx, selection, c.revisions, func(e client.Event) {
			c.receive(e.Header, len(e.JSON), nowMs())
			if c.revisions {
				c.run.late.shown(c.number, e, nowMs())
			}
			c.run.Witness.Shown(c.number, e)
		})
	}
	return connection.View(ctx, selection, func(h compact.Header, tracks []byte) {
		c.receive(h, len(tracks), nowMs())
		c.run.Witness.Drawn(c.number, h, tracks)
	})
}

// fail counts one change of node for a stream that breaks, however many attempts it then takes to open another.
func (c *console) fail(atMs int64) {
	c.run.record(func(result *Result) {
		if c.isServed && c.run.measured(atMs) {
			result.Reconnects++
		}
		c.isServed = false
	})
}

func (c *console) receive(h compact.Header, bytes int, atMs int64) {
	c.run.record(func(result *Result) {
		c.isServed = true
		if c.run.measured(atMs) {
			result.ConsoleBytes += int64(bytes)
		}
		if h.Version <= c.versions[h.Region] {
			result.WentBack++
			return
		}
		c.versions[h.Region] = h.Version
		if c.revisions && h.Revision > 0 && c.run.measured(h.TimeMs) {
			// The report that has waited longest for a revision came just after the cut before it.
			result.Revision.add(atMs-sector.CutMs(h.TimeMs, h.Revision-1), 1)
		}
		if h.TimeMs > c.newestMs[h.Region] {
			c.newestMs[h.Region] = h.TimeMs
			c.hold(h.TimeMs, atMs)
		}
	})
}

// hold notes that one more region's picture for a second has come.
func (c *console) hold(timeMs, atMs int64) {
	if !c.run.measured(timeMs) || timeMs <= c.doneMs {
		return
	}
	if c.partial[timeMs]++; c.partial[timeMs] < c.regions {
		return
	}
	c.giveUpThrough(timeMs - 1000) // every region has moved on, so those seconds were skipped
	c.doneMs = timeMs
	delete(c.partial, timeMs)
	for _, tally := range c.tallies() {
		tally.add(atMs-timeMs, 1)
	}
	c.run.result.WorstPictureMs.note(c.run.sinceStart(timeMs), atMs-timeMs)
}

// giveUpThrough counts as missed each second up to a time that is not yet held.
func (c *console) giveUpThrough(timeMs int64) {
	for ; c.doneMs+1000 <= timeMs; c.doneMs += 1000 {
		delete(c.partial, c.doneMs+1000)
		c.run.result.WorstPictureMs.note(c.run.sinceStart(c.doneMs+1000), longestDelayMs)
		for _, tally := range c.tallies() {
			tally.Missed++
		}
	}
}

func (c *console) tallies() []*Delays {
	if c.strait {
		return []*Delays{&c.run.result.Picture, &c.run.result.StraitPicture}
	}
	if c.whole {
		return []*Delays{&c.run.result.Picture, &c.run.result.WholePicture}
	}
	return []*Delays{&c.run.result.Picture}
}
