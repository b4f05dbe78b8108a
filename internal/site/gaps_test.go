package site

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/api"
)

func TestAFeedWithLineEndingsMayStallBeforeATrailer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, relay := io.Pipe()
		go func() {
			defer relay.Close()
			_, _ = io.WriteString(relay, sinking+"\n"+sinking)
			time.Sleep(time.Second)
			_, _ = io.WriteString(relay, ",1798761600\n")
		}()
		if got, _ := io.ReadAll(endingLines(source)); string(got) != sinking+"\n"+sinking+",1798761600\n" {
			t.Errorf("got %q", got)
		}
	})
}

func TestTwoBadFixesDoNotMakeAStoppedShipsTrueOnesCopies(t *testing.T) {
	berth := placeAt(0, 0, 0, 0)
	sail(agentOf(AIS(false)), 200, func(second, _ int64) [][]byte {
		if second == 100 || second == 110 {
			return [][]byte{wordAt(placeAt(300, 0, 0, 0), second)}
		} else if second%10 == 0 {
			return [][]byte{wordAt(berth, second)}
		}
		return nil
	}, func(second int64, r *api.Report) {
		if _, metres := sigmasOff(r, berth); second > 120 && metres > 5 {
			t.Fatalf("at %d s it is %.0f m out", second, metres)
		}
	})
}

func TestWhatOnlyASlowRelayHeardInAGapMovesNoShipAstern(t *testing.T) {
	at := func(second int64) api.State { return placeAt(0, 8*float64(second), 0, 8) }
	sail(agentOf(AIS(false)), 260, func(second, _ int64) (lines [][]byte) {
		if second%5 == 0 && (second <= 30 || second >= 120) {
			lines = append(lines, wordAt(at(second), second))
		}
		if second%5 == 0 && second >= 100 {
			lines = append(lines, wordAt(at(second-100), second-100))
		}
		return lines
	}, func(second int64, r *api.Report) {
		if _, metres := sigmasOff(r, at(second)); metres > 5 {
			t.Fatalf("at %d s it is %.0f m out", second, metres)
		}
	})
}

func TestARadarThatSeldomSaysThatItMovesIsNotBelieved(t *testing.T) {
	for _, first := range []string{"0.0", "9.0"} {
		if scans := lastScans(t, readRadar(), func(second int) [][]byte {
			knots := map[bool]string{true: first, false: "9.0"}[second == 0]
			if second%60 == 0 {
				return [][]byte{[]byte(summed("$GPRMC,120000,A,5030.00,N,00112.00,W," + knots + ",0,010127,,"))}
			}
			return [][]byte{[]byte(summed("$RATTM,07,2.700,20.0,T,0.0,0.0,T,,,N,,T,,,A"))}
		}); scans > 0 {
			t.Errorf("after a first fix of %s knots, it sends %d scans", first, scans)
		}
	}
}
