package region_test

import (
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/region"
)

func TestNeitherRepeatsNorOneSitesFloodAddToTheSharedLoad(t *testing.T) {
	const flood = 200
	r := region.New(smallCoast(), 0)
	var last *api.Picture
	for timeMs := int64(epochMs); timeMs < epochMs+20_000; timeMs += 1000 {
		flooding := &api.Scan{Site: "b", TimeMs: timeMs}
		for i := range flood {
			flooding.Tracks = append(flooding.Tracks, parseReport(fmt.Sprintf("f%d,e=%d", i, 150*i-15_000), 0))
		}
		_, cuts := r.Apply(timeMs, region.Record{Scan: flooding})
		for _, cut := range cuts {
			if cut.Final {
				last, _ = cut.Picture()
			}
		}
		for range 50 {
			r.Apply(timeMs, westAndEast(timeMs))
		}
	}
	if all, shared := len(region.Load(last)), region.SharedLoad(last); all != flood+2 || shared != 2 {
		t.Errorf("the load is %d, and %d of it is shared", all, shared)
	}
}
