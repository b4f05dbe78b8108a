package live_test

import (
	"sync"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/trial/rig"
)

// farFromTheSeam is a scan of one report, which lies 20 km to the west or, with side 1, to the east.
func farFromTheSeam(timeMs int64, side int) *api.Scan {
	scan := scanAt("west", timeMs)
	scan.Tracks = scan.Tracks[:1]
	scan.Tracks[0].Lon = 0.6*float64(side) - 0.3
	return scan
}

func TestOneIdentityIsNeverAcceptedInTwoRegions(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	site := func(node int) func(*api.Scan) api.Counts {
		through := c.Client(c.SiteTokens["west"], node)
		return func(scan *api.Scan) api.Counts { return post(t, through, scan) }
	}
	// A busy machine can make both late, but must never have both saved.
	check := func(when string, counts api.Counts) {
		if saved := counts.Accepted + counts.Duplicate; saved > 1 || saved+counts.Conflict != 2 && counts.Late == 0 {
			t.Errorf("%s, two rivals got %+v", when, counts)
		}
	}
	race := func(when string) {
		for i := range int64(10) {
			var counts [2]api.Counts
			var rivals sync.WaitGroup
			timeMs := time.Now().UnixMilli()/10*10 + i
			for side := range counts {
				rivals.Go(func() { counts[side] = site(side)(farFromTheSeam(timeMs, side)) })
			}
			rivals.Wait()
			counts[0].Add(counts[1])
			check(when, counts[0])
		}
	}
	race("at once")

	timeMs := time.Now().UnixMilli() + 1000
	counts := site(0)(farFromTheSeam(timeMs, 1))
	c.Kill(0, 1, 2)
	c.Restart(0, 1)
	c.AwaitReady(0, 1)
	counts.Add(site(1)(farFromTheSeam(timeMs, 0)))
	check("across a restart of every node", counts)
}
