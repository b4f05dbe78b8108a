package gateway

import (
	"context"
	"errors"
	"time"

	"coastpic/internal/sleep"
)

// Hundreds of requests share the cores equally with one step, so a storm of late scans would leave the present a fifth of them.
// In a storm those scans therefore go on only while no picture is due. See journal/after-an-outage.md.
const (
	// Beyond a sector's capacity a picture is always due, and verdicts must go on.
	longestYield   = 20 * time.Second
	lookAgainAfter = 10 * time.Millisecond
)

var errYielding = errors.New("this node is catching up, and takes late scans last: send this one again")

// yield is where one sector's late scans wait for its pictures.
type yield struct {
	turn chan struct{} // its holder looks for all, and has the times

	since, looked time.Time // a picture has been due at every look between these
}

// yieldToPictures reports whether a late scan may go on, now or within longestWait.
func (g *Gateway) yieldToPictures(ctx context.Context, home int) bool {
	if g.PictureIsDue == nil || !g.InStorm() {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	y := &g.backlogOf(home).yield
	select {
	case y.turn <- struct{}{}:
		defer func() { <-y.turn }()
	case <-ctx.Done():
		return false
	}
	for y.lasts(g.PictureIsDue(home)) {
		if !sleep.For(ctx, lookAgainAfter) {
			return false
		}
	}
	return true
}

func (g *Gateway) isCatchingUp() bool {
	return g.Cores != nil && (g.Cores.IsFarBehind() || g.Cores.CatchingUp()) && g.Cores.LateFor() < longestYield
}

func (y *yield) lasts(pictureIsDue bool) bool {
	if !pictureIsDue || time.Since(y.looked) > longestYield {
		y.since = time.Now()
	}
	y.looked = time.Now()
	return pictureIsDue && time.Since(y.since) < longestYield
}
