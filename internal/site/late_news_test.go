package site

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/formats/ais"
	"coastpic/internal/site/spool"
)

func TestABeaconThatAnotherSystemReckonsOnIsACallButNoNews(t *testing.T) {
	beacon := api.Track{State: placeAt(0, 0, 1, 0), MMSI: 972990001, Status: api.Some[uint8](14), SeenMs: placesBeganMs - 100_000, Flags: api.Coasting | api.Distress}
	for _, ownClock := range []bool{false, true} {
		a := agentOf(readAIS())
		a.OwnClock = ownClock
		a.hearLive(new(ais.Writer).AppendPosition(nil, &beacon, placesBeganMs), placesBeganMs, true)
		if calls := a.distress.take(placesBeganMs); len(calls) != 1 || !calls[0].Located() || calls[0].HeardMs > beacon.SeenMs {
			t.Errorf("the echo gives %+v", calls)
		}
		a.hearLive(broadcastOf(beacon.MMSI, beacon.State, 14, placesBeganMs+1000, 0), placesBeganMs+1000, true)
		if calls := a.distress.take(placesBeganMs + 1000); len(calls) != 1 || calls[0].HeardMs != placesBeganMs+1000 {
			t.Errorf("the beacon itself then gives %+v", calls)
		}
	}
}

func TestACancellationThatHasWaitedIsDatedAsACallIs(t *testing.T) {
	a := agentOf(readAIS())
	a.watch.away = 40 * time.Second
	for _, line := range []string{sinking, summed("$CDDSC,12,2359900030,12,06,00,9999999999,0236,2359900030,,S,")} {
		a.hearLive([]byte(line), placesBeganMs, false)
	}
	calls := a.distress.take(placesBeganMs)
	if len(calls) != 2 || calls[0].HeardMs >= calls[1].HeardMs || calls[1].HeardMs != placesBeganMs {
		t.Errorf("the calls are %+v", calls)
	}
}

func TestACallThatHasWaitedBehindACancellationIsDatedAtTheEndOfTheWait(t *testing.T) {
	a := agentOf(readAIS())
	a.watch.away = 40 * time.Second
	for _, line := range []string{sinking, summed("$CDDSC,12,2359900030,12,06,00,9999999999,0236,2359900030,,S,"), sinking} {
		a.hearLive([]byte(line), placesBeganMs, false)
	}
	calls := a.distress.take(placesBeganMs)
	if last := len(calls) - 1; last < 2 || calls[last].Kind != calls[0].Kind || calls[last].HeardMs != placesBeganMs || calls[last-1].HeardMs >= placesBeganMs {
		t.Errorf("the calls are %+v", calls)
	}
}

func TestOneCutSentenceCostsASenderWithoutLineEndingsNoOther(t *testing.T) {
	whole := strings.TrimSpace(string(wordAt(placeAt(0, 0, 0, 8), 0)))
	for _, gapMs := range []int64{100, 3300} {
		port, got := datagrams{agent: agentOf(readAIS())}, ""
		for i, datagram := range []string{whole[:20], whole[20:], whole, whole} {
			port.take(netip.AddrPort{}, []byte(datagram), gapMs*int64(max(1, i)), func(line []byte) { got += string(line) })
		}
		if got != strings.Repeat(whole, 3) {
			t.Errorf("with gaps of %d ms it gives %q", gapMs, got)
		}
	}
}

func TestOneBadFixWithASpeedIsNoDeparture(t *testing.T) { checkOneBadFix(t, 1) }

func TestOneBadFixIsNoDepartureThoughEachSentenceComesTwice(t *testing.T) { checkOneBadFix(t, 2) }

func checkOneBadFix(t *testing.T, copies int) {
	berth := placeAt(0, 0, 0, 0)
	for _, bad := range []api.State{placeAt(150, 0, 2, 0), placeAt(300, 0, 5, 0)} {
		sail(agentOf(AIS(false)), 200, func(second, _ int64) [][]byte {
			switch {
			case second%10 != 0:
				return nil
			case second == 90:
				return slices.Repeat([][]byte{wordAt(bad, second)}, copies)
			}
			return slices.Repeat([][]byte{wordAt(berth, second)}, copies)
		}, func(second int64, r *api.Report) {
			if _, metres := sigmasOff(r, berth); second > 100 && metres > 5 {
				t.Fatalf("at %d s it is %.0f m out", second, metres)
			}
		})
	}
}

func TestANewTextIsNotLentAPositionThatHadWaited(t *testing.T) {
	a := agentOf(readAIS())
	a.hearLive(broadcastOf(235990004, placeAt(0, 0, 12, 0), 0, placesBeganMs, 0), placesBeganMs, false)
	a.hearLive([]byte(summed("!AIVDM,1,1,,A,"+safetyText(14, 235990004, "MAYDAY")+",0")), placesBeganMs+5000, true)
	if calls := a.distress.take(placesBeganMs + 5000); len(calls) != 1 || calls[0].Located() {
		t.Errorf("the calls are %+v", calls)
	}
}

func TestACallAfterACancellationThatHadWaitedStillFollowsIt(t *testing.T) {
	a := agentOf(readAIS())
	a.watch.away = time.Hour
	a.hearLive([]byte(summed("$CDDSC,12,2359900030,12,06,00,9999999999,0236,2359900030,,S,")), placesBeganMs, false)
	calls := a.distress.take(placesBeganMs)
	a.hearLive([]byte(sinking), placesBeganMs+8000, true)
	calls = append(calls, a.distress.take(placesBeganMs+8000)...)
	if len(calls) != 2 || calls[0].Kind != api.CancelCall || calls[0].HeardMs != placesBeganMs || calls[1].HeardMs != placesBeganMs+8000 {
		t.Errorf("the calls are %+v", calls)
	}
}

func TestACallThatHasWaitedStaysBeforeItsCancellationAcrossAScan(t *testing.T) {
	a := agentOf(readAIS())
	a.watch.away = 40 * time.Second
	var calls []api.Call
	for i, line := range []string{sinking, summed("$CDDSC,12,2359900030,12,06,00,9999999999,0236,2359900030,,S,")} {
		a.hearLive([]byte(line), placesBeganMs+int64(i), false)
		calls = append(calls, a.distress.take(placesBeganMs+1000*int64(i))...)
	}
	if len(calls) != 2 || calls[0].HeardMs >= calls[1].HeardMs {
		t.Errorf("the calls are %+v", calls)
	}
}

func TestACallThatHasWaitedGoesInTheScanThatIsOverdue(t *testing.T) {
	a, nowMs := agentOf(readAIS()), time.Now().Unix()*1000
	var err error
	if a.spool, err = spool.Open(t.TempDir(), 1<<20); err != nil {
		t.Fatal(err)
	}
	defer a.spool.Close()
	a.watch.away = 40 * time.Second
	a.hearLive([]byte(sinking), nowMs, false)
	a.scan(nowMs, false)
	a.storing.Wait()
	scan, err := a.spool.Read(a.spool.TakeLive(0))
	if err != nil || len(scan.Calls) != 1 || scan.TimeMs != nowMs {
		t.Errorf("it stored %+v: %v", scan, err)
	}
}

func TestARepeatIsPassedOnSinceAnotherSiteMayHaveHeardACancellation(t *testing.T) {
	a, heardMs := agentOf(readAIS()), []int64(nil)
	for second := range int64(30) {
		if second == 0 || second == 1 || second == 8 {
			a.hearLive([]byte(sinking), placesBeganMs+1000*second, true)
		}
		for _, call := range a.distress.take(placesBeganMs + 1000*second) {
			heardMs = append(heardMs, call.HeardMs-placesBeganMs)
		}
	}
	if !slices.Equal(heardMs, []int64{0, 8000}) {
		t.Errorf("the calls were heard at %v", heardMs)
	}
}

func TestARepeatGoesInTheScanOfItsOwnSecond(t *testing.T) {
	for _, line := range []string{sinking, summed("$CDDSC,12,2359900030,12,06,00,9999999999,0236,2359900030,,S,")} {
		a, scanned := agentOf(readAIS()), []int64(nil)
		for second := range int64(30) {
			nowMs := placesBeganMs + 1000*second
			if slices.Contains([]int64{0, 1, 3, 4, 8}, second) {
				a.hearLive([]byte(line), nowMs, true)
			}
			for _, call := range a.distress.take(nowMs) {
				if scanned = append(scanned, second); call.HeardMs != nowMs {
					t.Errorf("a %s was held back for %d ms", call.Kind, nowMs-call.HeardMs)
				}
			}
		}
		if !slices.Equal(scanned, []int64{0, 3, 8}) {
			t.Errorf("%q was passed on in the seconds %v", line, scanned)
		}
	}
}

func TestACallThatIsCutAcrossDatagramsIsHeardWhateverPrecedesIt(t *testing.T) {
	call := strings.TrimSpace(sinking)
	for _, around := range [][2]string{{"\x00", "\r\n"}, {"\x00", ""}, {strings.TrimSpace(summed("$AITXT,01,01,01,OK")), ""}} {
		for cut := range len(call) {
			port := datagrams{agent: agentOf(readAIS())}
			for _, piece := range []string{around[0] + call[:cut], call[cut:] + around[1]} {
				port.take(netip.AddrPort{}, []byte(piece), placesBeganMs, func(line []byte) { port.hearLive(line, placesBeganMs, true) })
			}
			port.endOverdue(placesBeganMs+3000, func(line []byte) { port.hearLive(line, placesBeganMs, true) })
			if calls := port.distress.take(placesBeganMs); len(calls) != 1 {
				t.Fatalf("within %q, a cut at byte %d gives %+v", around, cut, calls)
			}
		}
	}
}
