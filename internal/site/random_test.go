package site

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/api"
)

func forSeeds(t *testing.T, count uint64, try func(*testing.T, *rand.Rand)) {
	for seed := range count {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { try(t, rand.New(rand.NewPCG(seed, 1))) })
	}
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// A ship leaves its berth, may stop again, and calls for help. Some of its messages are missed, and a relay repeats the others.
func TestARelaysCopiesMoveNeitherAShipNorItsCall(t *testing.T) {
	forSeeds(t, 300, func(t *testing.T, random *rand.Rand) {
		speed, everyS, lateS := 2+8*random.Float64(), oneOf[int64](random, 3, 6, 10, 20), 10+random.Int64N(400)
		leavesS, sailsS := 30+random.Int64N(1200), 100+random.Int64N(500)
		clearS := leavesS + 25 + 2*everyS // it has been heard 50 m from its berth
		callsS := clearS + random.Int64N(400)
		sent, missed := map[int64][]byte{}, true
		for second := int64(0); second < leavesS+500; second += everyS {
			at := placeAt(0, speed*float64(min(max(0, second-leavesS), sailsS)), 0, 0)
			if second >= leavesS && second < leavesS+sailsS {
				at.Vn = speed
			}
			if missed = !missed && random.IntN(4) == 0; !missed {
				sent[second] = wordAt(at, second)
			}
		}
		direct, both := agentOf(AIS(false)), agentOf(AIS(false))
		for second := range leavesS + 500 {
			nowMs := placesBeganMs + 1000*second
			var places [2]api.Report
			for i, a := range []*agent{direct, both} {
				a.plot.reports(nowMs)
				for _, line := range [][]byte{sent[second], sent[second-lateS]}[:i+1] {
					a.hearLive(line, nowMs, true)
				}
				if places[i] = a.plot.targets["235000001"].Reckon(nowMs); second == callsS {
					call, _ := a.hearCall([]byte(summed("!AIVDM,1,1,,A,"+safetyText(14, 235000001, "MAYDAY")+",0")), nowMs)
					if places[i].Lat, places[i].Lon = call.Lat.Value, call.Lon.Value; !call.Located() {
						t.Fatal("the call has no position")
					}
				}
			}
			if _, metres := sigmasOff(&places[0], places[1].State); second >= clearS && metres > 5 || len(both.plot.targets) > 1 {
				t.Fatalf("copies %d s late move it by %.0f m at %d s; it leaves at %d s, and calls at %d s", lateS, metres, second, leavesS, callsS)
			}
		}
	})
}

func TestAMooredShipsNextTrueFixUndoesItsBadOnes(t *testing.T) {
	forSeeds(t, 200, func(t *testing.T, random *rand.Rand) {
		berth, bad := placeAt(0, 0, 0, 0), placeAt(200+300*random.Float64(), 0, oneOf(random, 0, 0.5, 2), 0)
		fromS, clockOffS := 10*(7+random.Int64N(80)), oneOf[int64](random, 0, 0, 23)
		untilS := fromS + 10*(1+random.Int64N(5))
		sail(agentOf(AIS(false)), untilS+100, func(second, _ int64) [][]byte {
			if second%10 != 0 {
				return nil
			} else if second >= fromS && second < untilS {
				return [][]byte{wordAt(bad, second+clockOffS)}
			}
			return [][]byte{wordAt(berth, second+clockOffS)}
		}, func(second int64, r *api.Report) {
			if _, metres := sigmasOff(r, berth); second > untilS && metres > 5 {
				t.Fatalf("%d s after the bad fixes it is %.0f m out", second-untilS, metres)
			}
		})
	})
}

func TestNoCallWaitsForALineEnding(t *testing.T) {
	routine := strings.TrimSpace(summed("$CDDSC,20,2350000090,00,21,26,1504200120,0930,,,B,"))
	forSeeds(t, 100, func(t *testing.T, random *rand.Rand) {
		feed := ""
		for range random.IntN(6) {
			feed += oneOf(random, "\r\nser2net port 10110\r\n", "\n", routine, routine+"\r\n", routine+",1798761600\n")
		}
		var pieces [][]byte
		for rest := []byte(feed + sinking); len(rest) > 0; {
			length := min(len(rest), 1+random.IntN(90))
			pieces, rest = append(pieces, rest[:length]), rest[length:]
		}
		a := agentOf(readAIS())
		hear := func(frame []byte) { a.hearLive(frame, placesBeganMs, true) }
		check := func(t *testing.T, by string) {
			if calls := a.distress.take(placesBeganMs); len(calls) != 1 {
				t.Errorf("3 s after %q by %s, the calls are %+v", pieces, by, calls)
			}
		}
		synctest.Test(t, func(t *testing.T) {
			source, radio := io.Pipe()
			go func() { _ = a.readAll(t.Context(), source, hear) }()
			for _, piece := range pieces {
				_, _ = radio.Write(piece)
			}
			time.Sleep(3 * time.Second)
			synctest.Wait()
			check(t, "TCP")
		})
		a = agentOf(readAIS())
		port := datagrams{agent: a}
		for _, piece := range pieces {
			port.take(netip.AddrPort{}, piece, placesBeganMs, hear)
		}
		port.take(netip.AddrPort{}, nil, placesBeganMs+3000, hear)
		check(t, "UDP")
	})
}

func TestAnOldPositionNeverPassesForNewHoweverLongItsTimeIsStalled(t *testing.T) {
	old := strings.TrimSpace(string(wordAt(placeAt(0, 0, 0, 8), 0)))
	for _, stall := range []time.Duration{time.Second, 3 * time.Second, time.Minute} {
		for cut := len(old); cut < len(old)+12; cut++ {
			synctest.Test(t, func(t *testing.T) {
				source, relay := io.Pipe()
				go func() {
					defer relay.Close()
					line := old + ",1798760000\n"
					_, _ = io.WriteString(relay, line+line[:cut])
					time.Sleep(stall)
					_, _ = io.WriteString(relay, line[cut:])
				}()
				a := agentOf(readAIS())
				err := a.readAll(t.Context(), source, func(frame []byte) { a.hearLive(frame, placesBeganMs, true) })
				if got := a.plot.reports(placesBeganMs); err != nil || len(got) > 0 {
					t.Errorf("a stall of %v at byte %d gives %+v and %v", stall, cut, got, err)
				}
			})
		}
	}
}

func TestAFlickeringReceiverSilencesOnlyARadarThatMoves(t *testing.T) {
	forSeeds(t, 200, func(t *testing.T, random *rand.Rand) {
		moves, failure := random.IntN(2) == 0, oneOf(random, "$GPRMC,,V,,,,,,,,,,N", "$RAHBT,1,A,0")
		astray, spreadS, everyS := oneOf(random, 0, 0.15), int64(30), 1+random.Int64N(120)
		if astray == 0 && failure[1] == 'G' { // each bad fix then shows that it is still there
			spreadS = 400
		}
		bad := map[int64]bool{}
		for range 1 + random.IntN(9) {
			bad[25+random.Int64N(spreadS)] = true
		}
		speedOnly, lastS := random.IntN(2) == 0, int64(0)
		sail(agentOf(readRadar()), 600, func(second, _ int64) [][]byte {
			const rmc = "$GPRMC,120000,A,%.4f,N,00112.00,W,%.1f,0,010127,,"
			said := failure
			switch {
			case second < 25:
				said = fmt.Sprintf(rmc, 5030.3, 0.0)
			case moves && second%everyS == 0 && speedOnly:
				said = "$RAOSD,0.0,A,0.0,P,9.0,P,,,N"
			case moves && second%everyS == 0:
				said = fmt.Sprintf(rmc, 5030.3+9*float64(second-25)/3600, 9.0)
			case !moves && bad[second]:
				said = fmt.Sprintf(rmc, 5030.3+astray, 3.1)
			}
			return [][]byte{[]byte(summed(said)), []byte(summed("$RATTM,07,2.700,20.0,T,0.0,0.0,T,,,N,,T,,,A"))}
		}, func(second int64, _ *api.Report) { lastS = second })
		if moves && lastS > 300 || !moves && lastS < 599 {
			t.Errorf("moves=%v, and its target is last reported at %d s", moves, lastS)
		}
	})
}
