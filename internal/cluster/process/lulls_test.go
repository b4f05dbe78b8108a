package process

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
)

var garbage []byte

func TestACollectionComesInTheLastLullBeforeTheRoomIsUsed(t *testing.T) {
	const liveBytes, eachSecond, seconds = 300 << 20, 40 << 20, 40
	kept := make([]byte, liveBytes)
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	for _, hasLulls := range []bool{true, false} {
		runtime.GC()
		ctx, cancel := context.WithCancel(t.Context())
		var l lulls
		second, inLulls, elsewhere, seen := 0, 0, 0, endedCollections()
		l.collect(ctx, func(context.Context) bool {
			before := endedCollections()
			l.setPercent(l.allow(liveBytes, liveBytes, 50))
			garbage = make([]byte, eachSecond)
			garbage = nil
			after := endedCollections()
			inLulls, elsewhere, seen = inLulls+before-seen, elsewhere+after-before, after
			if second++; second == seconds {
				cancel()
			}
			return hasLulls
		})
		cancel()
		// The room holds three seconds of garbage, and not four.
		if hasLulls && (inLulls < seconds/4 || inLulls > seconds/3 || elsewhere > 1) || !hasLulls && (inLulls > 0 || elsewhere == 0) {
			t.Errorf("with lulls: %v; %d collections came in them, and %d elsewhere", hasLulls, inLulls, elsewhere)
		}
	}
	runtime.KeepAlive(kept)
}

// endedCollections counts them, once any that has begun has ended.
func endedCollections() int {
	debug.SetGCPercent(debug.SetGCPercent(-1)) // to turn the collector off waits for it
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}
