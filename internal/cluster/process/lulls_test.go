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
		cycles := []metrics.Sample{{Name: "/gc/cycles/forced:gc-cycles"}, {Name: "/gc/cycles/automatic:gc-cycles"}}
		metrics.Read(cycles)
		forced, automatic := cycles[0].Value.Uint64(), cycles[1].Value.Uint64()
		ctx, cancel := context.WithCancel(t.Context())
		var l lulls
		second := 0
		l.collect(ctx, func(context.Context) bool {
			debug.SetGCPercent(l.allow(liveBytes, liveBytes, 50))
			garbage = make([]byte, eachSecond)
			garbage = nil
			if second++; second == seconds {
				cancel()
			}
			return hasLulls
		})
		cancel()
		metrics.Read(cycles)
		forced, automatic = cycles[0].Value.Uint64()-forced, cycles[1].Value.Uint64()-automatic
		// The room holds three seconds of garbage, and not four.
		if hasLulls && (forced < seconds/4 || forced > seconds/3 || automatic > 1) || !hasLulls && (forced > 0 || automatic == 0) {
			t.Errorf("with lulls: %v; %d collections came in them, and %d elsewhere", hasLulls, forced, automatic)
		}
	}
	runtime.KeepAlive(kept)
}
