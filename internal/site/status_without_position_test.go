package site

import (
	"slices"
	"testing"

	"coastpic/api"
)

// Messages of 235000001: three of type 1 with no position, and one of type 27 from 33.5 S 71.25 W.
const (
	agroundNowhere  = "!AIVDM,1,1,,A,13P7@hFP?w<tSF0l4Q@>4?wv0000,0"
	adriftNowhere   = "!AIVDM,1,1,,A,13P7@hBP?w<tSF0l4Q@>4?wv0000,0"
	underWayNowhere = "!AIVDM,1,1,,A,13P7@h@P?w<tSF0l4Q@>4?wv0000,0"
	adriftLongRange = "!AIVDM,1,1,,A,KkP7@h@eI0eRv000,0"
)

func TestAStatusOfDistressIsPassedOnThoughItsMessageBringsNoNewPosition(t *testing.T) {
	for _, c := range []struct {
		before, want uint8
		message      string
		lastS        int64 // at least
	}{
		{0, 6, agroundNowhere, 190},
		{0, 2, adriftNowhere, 190},
		{0, 2, adriftLongRange, 190},
		{6, 6, underWayNowhere, 50}, // which may be a namesake's
		{6, 6, adriftNowhere, 50},
	} {
		var last api.Report
		var lastS int64
		sail(agentOf(AIS(false)), 200, func(second, nowMs int64) [][]byte {
			if second == 0 {
				return [][]byte{ownWord(broadcastOf(235000001, api.State{Lat: -33.5, Lon: -71.25, Ve: 2}, c.before, nowMs, 0), 0)}
			}
			return [][]byte{[]byte(summed(c.message))}
		}, func(second int64, r *api.Report) {
			if last, lastS = *r, second; second > 4 && r.Status.Value != c.want || c.message != adriftLongRange && r.SeenMs > placesBeganMs {
				t.Fatalf("%s: after %d s it reports %+v", c.message, second, r)
			}
		})
		if lastS < c.lastS {
			t.Errorf("%s: the last report is %+v, at %d s", c.message, last, lastS)
		}
	}
}

func TestAStatusWithNoPositionIsACallOfItsOwnKindEveryTenSeconds(t *testing.T) {
	for message, kinds := range map[string][]string{
		agroundNowhere:  {api.AgroundCall, api.AgroundCall},
		adriftNowhere:   {api.AdriftCall, api.AdriftCall},
		underWayNowhere: nil,
		adriftLongRange: nil, // which has a position, and so is a report
	} {
		a, got := agentOf(AIS(false)), []string(nil)
		for nowMs := int64(placesBeganMs); nowMs < placesBeganMs+20_000; nowMs += 3000 {
			a.hearLive([]byte(summed(message)), nowMs, true)
			for _, call := range a.distress.take(nowMs) {
				got = append(got, call.Kind)
			}
		}
		if !slices.Equal(got, kinds) {
			t.Errorf("%s gives the calls %v", message, got)
		}
	}
}

func TestAShipThatHasNeverHadAFixIsHeardToBeAground(t *testing.T) {
	a := agentOf(AIS(false))
	if a.hearLive([]byte(summed(agroundNowhere)), placesBeganMs, true); !a.hasNews() {
		t.Error("the agent has nothing to send")
	}
}
