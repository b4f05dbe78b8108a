package site

import (
	"math"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/radar"
	"coastpic/internal/known"
)

// ownWord turns one of our position reports into a transponder's, which states the second given.
func ownWord(line []byte, second byte) []byte {
	const alphabet = "0123456789:;<=>?@ABCDEFGHIJKLMNOPQRSTUVW`abcdefghijklmnopqrstuvw"
	payload := []byte(strings.Split(string(line), ",")[5])
	set := func(at int, keep, bits byte) {
		payload[at] = alphabet[byte(strings.IndexByte(alphabet, payload[at]))&keep|bits]
	}
	set(1, 15, 0) // the repeat indicator
	set(22, 62, second>>5)
	set(23, 1, second&31<<1)
	return []byte(summed("!AIVDM,1,1,,A," + string(payload) + ",0"))
}

// sail gives an agent each second's lines, and hands over each report with its second.
func sail(a *agent, seconds int64, lines func(second, nowMs int64) [][]byte, check func(second int64, r *api.Report)) {
	for second := range seconds {
		nowMs := placesBeganMs + 1000*second
		for _, r := range a.plot.reports(nowMs) {
			check(second, &r)
		}
		for _, line := range lines(second, nowMs) {
			a.hearLive(line, nowMs+200, true)
		}
	}
}

func TestLateCopiesNeverMoveAShipAstern(t *testing.T) {
	const speed, lateS = 11, 75
	for _, promptEveryS := range []int64{6, 12} { // in the second case, the late receiver hears messages that the other has missed
		a, reports := agentOf(AIS(false)), 0
		at := func(second int64) api.State { return placeAt(0, speed*float64(second), 0, speed) }
		sail(a, 200, func(second, _ int64) (lines [][]byte) {
			if second%promptEveryS == 0 {
				lines = append(lines, ownWord(broadcastOf(235000001, at(second), 0, 0, 0), byte(second%60)))
			}
			if then := second - lateS; then >= 0 && then%6 == 0 {
				lines = append(lines, ownWord(broadcastOf(235000001, at(then), 0, 0, 0), byte(then%60)))
			}
			return lines
		}, func(second int64, r *api.Report) {
			reports++
			if _, metres := sigmasOff(r, at(second)); metres > 5 || r.Label != "235000001" {
				t.Fatalf("at %d s, %s is %.0f m out", second, r.Label, metres)
			}
		})
		if copies := a.Format.reader.Omitted()[fix.Superseded].Load(); copies != 21 || reports < 40 {
			t.Errorf("%d of 21 copies are counted, and %d reports made", copies, reports)
		}
	}
}

func TestACoarseFixDoesNotReplaceAFineOne(t *testing.T) {
	scans, _ := scansOf(t, AIS(false), `\c:1798761610*59\!AIVDM,1,1,,A,13Q3cv0P1TwrhipLooUP000EP000,0*7E
\c:1798761613*5A\!AIVDM,1,1,,A,K3Q3cv0?uDCdR500,0*57
\c:1798761620*5A\!AIVDM,1,1,,A,13Q3cv0P1TwrhipLopc0000aP000,0*13`)
	for _, scan := range scans {
		for _, r := range scan.Tracks {
			if asideM, _ := fix.Offset(&scans[0].Tracks[0].State, &r.State); math.Abs(asideM) > 1 {
				t.Errorf("the ship jumps %.0f m aside", asideM)
			}
		}
	}
}

func TestAPositionFromADeadReceiverGrowsOld(t *testing.T) {
	const active, dead, speed = 14, 63, 1.03
	for _, mmsi := range []uint32{970990001, 235000001} {
		lastS := int64(0)
		sail(agentOf(AIS(false)), 400, func(second, _ int64) [][]byte {
			return [][]byte{ownWord(broadcastOf(mmsi, placeAt(0, 0, speed, 0), active, 0, 0), byte(min(second, 1)*dead))}
		}, func(second int64, r *api.Report) {
			lastS = second
			if sigmas, _ := sigmasOff(r, placeAt(0, speed*float64(second), 0, 0)); r.SeenMs != placesBeganMs || sigmas > 2 || r.Status.Value != active {
				t.Fatalf("after %d s, a drift on another course is %.1f sigmas from %+v", second, sigmas, r)
			}
		})
		if lastS < 390 {
			t.Errorf("%d is last reported at %d s, and is still heard", mmsi, lastS)
		}
	}
}

func TestARadarMarksTheBroadcastsThatItRepeats(t *testing.T) {
	a := agentOf(Radar(radar.Typical))
	for _, line := range []string{"$RATTM,07,2.7,20.0,T,5,0,T,,,N,,T,,,R", "$RATLL,07,0002.54,N,00000.92,E,,,T,", "$RATTM,08,2.7,90.0,T,5,0,T,,,N,,T,,,A"} {
		a.hearLive([]byte(summed(line)), placesBeganMs, true)
	}
	if got := a.plot.reports(placesBeganMs); len(got) != 2 || got[0].Label[0] != '8' || !got[1].IsViaAIS() {
		t.Errorf("it reports %+v", got)
	}
}

func TestARadarThatSaysItIsMovingSendsNoScans(t *testing.T) {
	sensor := radar.Typical
	sensor.Lat, sensor.Lon = 50.5, -1.2
	for ownShip, moves := range map[string]bool{
		"$RAOSD,0.0,A,0.0,P,20.0,P,,,N":                       true,
		"$GPVTG,10.0,T,,M,8.0,N,14.8,K,A":                     true,
		"$GPRMC,120000,A,5030.00,N,00112.00,W,8.0,0,010127,,": true,
		"$GPGLL,5030.2000,N,00112.0000,W,,A,A":                true,
		"$GPGLL,5030.0100,N,00112.0000,W,,A,A":                false,
		"$GPGLL,5130.0000,N,00112.0000,W,,V,N":                false,
		"$RAOSD,0.0,A,0.0,P,0.2,P,,,N":                        false,
	} {
		scans := lastScans(t, Radar(sensor), func(second int) [][]byte {
			if second == 0 {
				return [][]byte{[]byte(summed("$GPGLL,5030.0000,N,00112.0000,W,,A,A"))}
			}
			return [][]byte{[]byte(summed(ownShip)), heartbeat, []byte(summed("$RATTM,07,2.700,20.0,T,0.0,0.0,T,,,N,,T,,,A"))}
		})
		if moves != (scans == 0) {
			t.Errorf("after %s it sends %d scans", ownShip, scans)
		}
	}
}

func TestAFeedThatIsAWholeMinuteLateDoesNotPassForFresh(t *testing.T) {
	known.Bug(t, "E-23")
	at := func(second int64) api.State { return placeAt(0, 11*float64(second), 0, 11) }
	sail(agentOf(AIS(false)), 60, func(second, _ int64) [][]byte { return [][]byte{wordAt(at(second-60), second)} },
		func(second int64, r *api.Report) {
			if sigmas, metres := sigmasOff(r, at(second)); sigmas > 4 {
				t.Fatalf("at %d s the ship is %.0f m out, which is %.0f sigmas", second, metres, sigmas)
			}
		})
}
