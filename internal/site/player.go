package site

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"coastpic/api"
	"coastpic/internal/formats/fix"
)

const (
	// A recording's clock is the greatest time in it, and no checksum need protect that. So it leaps only as far as these many frames bear out.
	lookAhead = 4
	// With no frame on one side to bear it out, a gap is believed up to this length.
	longestLoneGapMs = 600_000
)

var errStrayTime = errors.New("its time does not fit those of the messages around it")

// player is a recording that is being played.
type player struct {
	*agent
	scan                     func(timeMs int64, watching bool)
	startMs, shiftMs, nextMs int64
	clockMs                  int64 // 0 until a frame has been played
	waiting                  []timedFrame
	untimed                  interlude // since the last of those
}

// timedFrame is one that gave fixes.
type timedFrame struct {
	fixes  []fix.Fix
	sentMs int64
	before interlude
}

// interlude counts the frames that gave no fix, and so have no time.
type interlude struct {
	beats, refusals int
	missed          bool       // one of those told of a target
	calls           []api.Call // in those, and in the frame that ends it
}

// watching is a [vigil] for the time since the last fix, in which only the order of the frames is known.
func (i interlude) watching(sinceMs int64) bool {
	since := time.Duration(sinceMs) * time.Millisecond
	const stray = 1 // a refusal that noise explains
	return i.refusals <= stray && (i.beats > 0 || since < quietAfter)
}

// run feeds the plot, and calls scan for each second once the recording has passed it.
func (p *player) run(ctx context.Context, recording io.ReadCloser) error {
	p.nextMs = p.startMs + 1000
	err := p.readRecording(ctx, recording, func(frame []byte, arrivedMs int64) {
		if p.take(frame, arrivedMs); len(p.waiting) > lookAhead {
			p.playNext(ctx)
		}
	})
	for len(p.waiting) > 0 {
		p.playNext(ctx)
	}
	// Calls alone may be played. Among positions with no times they are as old as those, and would be raised as new.
	if p.clockMs == 0 && (len(p.untimed.calls) == 0 || p.untimed.missed) {
		return cmp.Or(err, errors.New("the recording holds no position with a time: check --format, and see the warnings above"))
	}
	p.playCalls(ctx, p.untimed, p.clockMs+longestLoneGapMs)
	for ; p.hasNews() && ctx.Err() == nil; p.nextMs += 1000 {
		p.scan(p.nextMs, p.clockMs != 0)
	}
	return err
}

func (p *player) take(frame []byte, arrivedMs int64) {
	if call, found := p.hearCall(frame, arrivedMs); found {
		call.HeardMs = cmp.Or(call.HeardMs, arrivedMs)
		p.untimed.calls = append(p.untimed.calls, call)
	}
	switch fixes, shown := p.read(frame, arrivedMs); {
	case len(fixes) > 0:
		p.waiting, p.untimed = append(p.waiting, timedFrame{fixes, fixes[0].SentMs, p.untimed}), interlude{}
	case shown == beating:
		p.untimed.beats++
	case shown.isRefusal():
		p.untimed.refusals++
		p.untimed.missed = p.untimed.missed || shown == missed
	}
}

func (p *player) playNext(ctx context.Context) {
	frame := p.waiting[0]
	if p.waiting = p.waiting[1:]; p.strays(frame.sentMs) {
		p.refuse(errStrayTime)
		p.playCalls(ctx, frame.before, p.clockMs)
		return
	}
	if p.clockMs == 0 {
		p.shiftMs = p.startMs - frame.sentMs/1000*1000
	}
	p.playCalls(ctx, frame.before, frame.sentMs+p.shiftMs)
	for _, f := range frame.fixes {
		f.Shift(p.shiftMs)
		p.scanUntil(ctx, f.SentMs, frame.before)
		p.clockMs = max(p.clockMs, f.SentMs)
		if call, found := f.Call(p.clockMs); found && f.OnlyCalls {
			p.noteCall(call)
		} else if err := p.takeFix(f, p.clockMs); err != nil {
			p.refuse(err)
		}
	}
}

func (p *player) scanUntil(ctx context.Context, timeMs int64, during interlude) {
	for ; p.nextMs < timeMs && ctx.Err() == nil; p.nextMs += 1000 {
		p.scan(p.nextMs, during.watching(p.nextMs-p.clockMs))
	}
}

// playCalls plays each at its own time, but none after latestMs. Until a fix has set the clock, their times mean nothing.
func (p *player) playCalls(ctx context.Context, during interlude, latestMs int64) {
	for _, call := range during.calls {
		if call.HeardMs != 0 && latestMs >= p.startMs {
			call.HeardMs = min(call.HeardMs+p.shiftMs, latestMs)
			p.scanUntil(ctx, call.HeardMs, during)
		} else {
			call.HeardMs = 0
		}
		p.noteCall(call)
	}
}

// strays reports whether a frame's time would move the clock to where the frames that wait behind it are not.
func (p *player) strays(sentMs int64) bool {
	earlier, farLater := 0, 0
	for _, next := range p.waiting {
		if next.sentMs < sentMs-fix.AheadMs {
			earlier++
		} else if next.sentMs > sentMs+longestLoneGapMs {
			farLater++
		}
	}
	contradicted := earlier > 0 && 2*earlier >= len(p.waiting)
	switch leapMs := sentMs + p.shiftMs - p.clockMs; {
	case p.clockMs == 0:
		return contradicted || farLater == lookAhead
	case len(p.waiting) == 0:
		return leapMs > longestLoneGapMs
	default:
		return leapMs > fix.AheadMs && contradicted
	}
}
