package site

import (
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"coastpic/api"
)

func TestNoCallIsLostToItsFramingOrItsWords(t *testing.T) {
	text := func(words string) string { return summed("!AIVDM,1,1,,A," + safetyText(14, 235990004, words) + ",0") }
	long := safetyText(14, 235990004, "ALL SHIPS WE ARE SINKING")
	for feed, want := range map[string]int{
		beaconWithNoFix + sinking + lateBeacon:                      3,
		beaconWithNoFix + ",1798761602" + sinking:                   2,
		text("FIRE ON BOARD"):                                       1,
		text("TAKING ON WATER"):                                     1,
		text("PERSON IN THE WATER"):                                 1,
		text("REQUEST IMMEDIATE ASSISTANCE"):                        1,
		text("BOAT CAPSIZED"):                                       1,
		text("FIRING RANGE ACTIVE"):                                 0,
		"$CDDSC,112,2359900100,112,105,100,1502700108,2019,,,S,*2E": 1,
		`\s:rx1*72\` + summed("!AIVDM,2,1,3,A,"+long[:13]+",0") + summed("!AIVDM,2,2,3,A,"+long[13:]+",0"): 1,
	} {
		a := agentOf(AIS(false))
		err := a.cut(iotest.OneByteReader(strings.NewReader(feed)), func(frame []byte) { a.hearLive(frame, placesBeganMs, true) })
		calls := slices.DeleteFunc(a.distress.take(placesBeganMs), func(c api.Call) bool { return want == 0 && c.Kind == api.SafetyText })
		if err != nil || len(calls) != want {
			t.Errorf("%q gives %+v and %v, want %d calls", feed, calls, err, want)
		}
	}
}

func TestACallDoesNotWaitForWhatHasOnlyBegunAfterIt(t *testing.T) {
	for begun, rest := range map[string]string{`\`: `s:rx1*72\` + beaconWithNoFix, "!AI": beaconWithNoFix[3:], "$CD": beaconWithNoFix} {
		synctest.Test(t, func(t *testing.T) {
			source, feed := io.Pipe()
			go func() {
				_, _ = io.WriteString(feed, sinking+",1798761590"+begun)
				time.Sleep(time.Hour)
				_, _ = io.WriteString(feed, rest+"\n")
				feed.Close()
			}()
			a, began := agentOf(AIS(false)), time.Now()
			var waits []time.Duration
			err := a.cut(endingLines(source), func(frame []byte) {
				if call, found := a.hearCall(frame, placesBeganMs); found {
					if waits = append(waits, time.Since(began)); call.Kind == api.DSCCall && call.HeardMs != 1798761590_000 {
						t.Errorf("with %q, the call's time is %d", begun, call.HeardMs)
					}
				}
			})
			if err != nil || !slices.Equal(waits, []time.Duration{trailerWithin, time.Hour}) {
				t.Errorf("with %q, the calls came after %v: %v", begun, waits, err)
			}
		})
	}
}
