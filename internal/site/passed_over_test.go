package site

import (
	"fmt"
	"io"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/api"
	"coastpic/internal/formats/nmea"
)

func TestOtherEquipmentOnTheFeedIsNoSignOfTheSensorsLife(t *testing.T) {
	for _, other := range []string{"$GPZDA,120000.00,08,01,2027,00,00", "$WIMWV,10.0,R,5.0,N,A", "$HEHDT,10.0,T", "$PSMDST,1", "$CDDSC,20,2359900030,00,21,26,1502700108,1902,,,B,"} {
		for own, format := range map[string]func() Format{"$RAHBT,1,A,0": readRadar, "$AIALR,,001,V,V,": readAIS} {
			for _, livesS := range []int{100, 1000} {
				scans := lastScans(t, format(), func(second int) [][]byte {
					if second < livesS {
						return [][]byte{[]byte(summed(own)), []byte(summed(other))}
					}
					return [][]byte{[]byte(summed(other))}
				})
				if (scans > 0) != (livesS == 1000) {
					t.Errorf("%s for %d s, beside %s: %d empty scans are sent after ten minutes", own, livesS, other, scans)
				}
			}
		}
	}
}

func TestOnlyLastingMotionSilencesARadarWhoseReceiverThenFails(t *testing.T) {
	const (
		still, moving = "$GPRMC,120000,A,5030.30,N,00112.00,W,0.0,0,010127,,", "$GPRMC,120000,A,5030.30,N,00112.00,W,2.4,0,010127,,"
		astray, noFix = "$GPRMC,120000,A,5030.45,N,00112.00,W,0.0,0,010127,,", "$GPRMC,,V,,,,,,,,,,N"
		nothing       = "$RAHBT,1,A,0"
	)
	for _, c := range []struct {
		bad, after    string
		fromS, untilS int
		silenced      bool
	}{
		{moving, noFix, 5, 7, false},
		{astray, noFix, 5, 7, false},
		{moving, nothing, 5, 6, false},
		{astray, still, 0, 1, false},
		{moving, noFix, 5, 60, true},
		{astray, nothing, 5, 60, true},
	} {
		scans := lastScans(t, readRadar(), func(second int) [][]byte {
			said := still
			if second >= c.untilS {
				said = c.after
			} else if second >= c.fromS {
				said = c.bad
			}
			return [][]byte{[]byte(summed(said)), heartbeat, map[bool][]byte{true: []byte(summed("$RATTM,07,2.700,20.0,T,0.0,0.0,T,,,N,,T,,,A"))}[second > 590]}
		})
		if c.silenced != (scans == 0) {
			t.Errorf("%+v: %d scans at the end", c, scans)
		}
	}
}

func TestWithItsOwnClockTheAgentTakesABadTimeForNone(t *testing.T) {
	ship := string(broadcastOf(235000001, placeAt(0, 0, 0, 0), 0, placesBeganMs, 0))
	for line, format := range map[string]func() Format{
		`\c:3600*5C\` + ship: readAIS, "1970-01-01 01:00:00 " + ship: readAIS, summed("$RATTM,07,2.700,20.0,T,0.0,0.0,T,,,N,,T,,999999,A"): readRadar,
	} {
		for _, own := range []bool{false, true} {
			a := agentOf(format())
			a.OwnClock = own
			a.hearLive([]byte(line), placesBeganMs, true)
			if got := a.plot.reports(placesBeganMs); (len(got) == 1) != own {
				t.Errorf("%q, with --own-clock=%v, gives %d reports", line, own, len(got))
			}
		}
	}
}

// aidNamed is a message 21 of a fixed platform.
func aidNamed(mmsi int, name string) []byte {
	letters := func(text string) (bits string) {
		for _, letter := range text {
			bits += fmt.Sprintf("%06b", letter&63)
		}
		return bits
	}
	bits := fmt.Sprintf("%06b00%030b00011%s1%028b%027b%034b111100%013b%s00000", 21, mmsi, letters(name[:20]), 600_000, 50*600_000, 0, 0, letters(name[20:]))
	return nmea.Append(nil, "!AIVDM", "1", "1", "", "A", armoured([]byte(bits)), "0")
}

func TestAPlatformWithAShipsMMSIIsReportedWithoutItAndWithItsWholeName(t *testing.T) {
	for _, name := range []string{"NORTH HEAD WRECK BUOY", "NORTH HEAD PLATFORM ALPHA", "NORTH HEAD PLATFORMS"} {
		a := agentOf(readAIS())
		a.hearLive(aidNamed(235000001, name), placesBeganMs, true)
		a.hearLive(broadcastOf(235000001, placeAt(0, 0, 0, 0), 0, placesBeganMs, 0), placesBeganMs, true)
		if got := a.plot.reports(placesBeganMs); len(got) != 2 || got[0].Particulars != nil || got[1].MMSI != 0 || got[1].Particulars.Name != name {
			t.Errorf("%s and a ship are reported as %+v", name, got)
		}
	}
}

func wordAt(state api.State, second int64) []byte {
	return ownWord(broadcastOf(235000001, state, 0, 0, 0), byte(second%60))
}

func TestLateCopiesNeverPullAShipBackToItsBerth(t *testing.T) {
	const speed, leavesS = 8.7, 100
	at := func(second int64) api.State {
		if second < leavesS {
			return placeAt(0, 0, 0, 0)
		}
		return placeAt(0, speed*float64(second-leavesS), 0, speed)
	}
	for _, lateS := range []int64{31, 73, 300} {
		reports := 0
		sail(agentOf(AIS(false)), 420, func(second, _ int64) (lines [][]byte) {
			for _, then := range []int64{second, second - lateS} {
				if then >= 0 && then%3 == 0 {
					lines = append(lines, wordAt(at(then), then))
				}
			}
			return lines
		}, func(second int64, r *api.Report) {
			reports++
			if _, metres := sigmasOff(r, at(second)); metres > 150 || second > leavesS+20 && metres > 5 {
				t.Fatalf("with copies %d s late, %s is %.0f m out at %d s", lateS, r.Label, metres, second)
			}
		})
		if reports < 100 {
			t.Errorf("only %d reports are made", reports)
		}
	}
}

func TestOneFixThatLiesAheadIsPutRightByTheNext(t *testing.T) {
	const speed, badS = 6.17, 90
	for _, aheadM := range []float64{100, 60 * speed, 400, 700} {
		for _, stated := range []bool{true, false} {
			at := func(second int64) api.State { return placeAt(0, speed*float64(second), 0, speed) }
			right := 0
			sail(agentOf(AIS(false)), badS+30, func(second, _ int64) [][]byte {
				state := at(second)
				if second%3 != 0 {
					return nil
				} else if second == badS {
					state = placeAt(0, speed*badS+aheadM, 0, speed)
				}
				if !stated {
					return [][]byte{ownWord(wordAt(state, 0), 60)}
				}
				return [][]byte{wordAt(state, second)}
			}, func(second int64, r *api.Report) {
				if _, metres := sigmasOff(r, at(second)); second > badS && metres < 20 {
					right++
				}
			})
			if right < 9 {
				t.Errorf("after a fix %.0f m ahead, with seconds stated %v, %d of the next 9 fixes are reported", aheadM, stated, right)
			}
		}
	}
}

func TestANamesakeAsternIsReported(t *testing.T) {
	const speed, asternS = 8, 150
	reports := map[string]int{}
	sail(agentOf(AIS(false)), 400, func(second, _ int64) [][]byte {
		if second%6 != 0 {
			return nil
		}
		return [][]byte{wordAt(placeAt(0, speed*float64(second), 0, speed), second), wordAt(placeAt(0, speed*float64(second-asternS), 0, speed), second)}
	}, func(second int64, r *api.Report) {
		if second >= 200 {
			reports[r.Label]++
		}
	})
	if len(reports) != 2 || reports["235000001-2"] < 33 {
		t.Errorf("the reports are of %v", reports)
	}
}

func TestALateCopyOfABeaconsPositionDoesNotMoveItsCallBack(t *testing.T) {
	a, lats := agentOf(AIS(false)), []float64{}
	for i, minute := range []float64{0, 1, 0} {
		nowMs := placesBeganMs + 60_000*int64(i)
		a.distress.take(nowMs)
		a.hearLive(ownWord(broadcastOf(972990001, placeAt(0, 100*minute, 0, 0), 14, 0, 0), 0), nowMs, true)
		lats = append(lats, a.distress.take(nowMs)[0].Lat.Value)
	}
	if lats[1] <= lats[0] || lats[2] != lats[1] {
		t.Errorf("its calls are at %v", lats)
	}
}

func TestABeaconsCallsKeepTheirPositionsBesideOneThatIsStampedAsOld(t *testing.T) {
	var w distressWatch
	for i := range int64(4) { // fresh, old, and a repeat of each
		nowMs, old := placesBeganMs+2000*i, i%2
		at := placeAt(0, -1300*float64(old), 0, 0)
		tag := fmt.Append(nil, "c:", nowMs/1000-900*old)
		call, _ := w.hear(fmt.Appendf(nil, `\%s*%02X\%s`, tag, nmea.Checksum(tag), ownWord(broadcastOf(970010001, at, 14, 0, 0), 0)), nowMs, nil)
		if math.Abs(call.Lat.Value-at.Lat) > 1e-5 {
			t.Errorf("call %d states %v, and is put at %v", i, at.Lat, call.Lat.Value)
		}
	}
}

func TestAShipsOwnCallIsNoRepeatOfARelayOfIt(t *testing.T) {
	a := agentOf(AIS(false))
	a.hearLive([]byte(summed("$CDDSC,16,0023200010,12,12,00,1502700108,1902,2359900030,05,S,")), placesBeganMs, true)
	a.hearLive([]byte(sinking), placesBeganMs, true)
	if calls := a.distress.take(placesBeganMs); len(calls) != 2 {
		t.Errorf("got %+v", calls)
	}
}

func TestEverySafetyTextIsPassedOnOrCounted(t *testing.T) {
	for text, calls := range map[string]int64{"AU SECOURS": 1, "HOMBRE AL AGUA": 1, "MANN UEBER BORD": 1, "BUOY 4 IS UNLIT": 0} {
		a := agentOf(AIS(false))
		a.hearLive([]byte(summed("!AIVDM,1,1,,A,"+safetyText(14, 235990004, text)+",0")), placesBeganMs, true)
		if a.tally.calls.Load() != calls || a.tally.otherTexts.Load() != 1-calls {
			t.Errorf("%s makes %d calls and %d other texts", text, a.tally.calls.Load(), a.tally.otherTexts.Load())
		}
	}
}

func TestATextIsLentOnlyAPositionThatIsRecentAndSurelyItsSenders(t *testing.T) {
	const mmsi, speed, textMs = 235990004, 20, placesBeganMs + 3_600_000
	for name, c := range map[string]struct {
		stampedAgoS, cameAgoS int64
		namesake, lent        bool
	}{
		"recent": {cameAgoS: 30, lent: true}, "from a satellite": {stampedAgoS: 1800}, "overdue": {cameAgoS: 170}, "beside a namesake": {cameAgoS: 5, namesake: true},
	} {
		a, stampMs := agentOf(AIS(false)), min(c.stampedAgoS, 1)*(textMs-1000*c.stampedAgoS)
		a.hearLive(broadcastOf(mmsi, placeAt(0, 0, speed, 0), 0, textMs, stampMs), textMs-1000*c.cameAgoS, true)
		if c.namesake {
			a.hearLive(broadcastOf(mmsi, placeAt(20_000, 0, speed, 0), 0, textMs, 0), textMs, true)
		}
		a.hearLive([]byte(summed("!AIVDM,1,1,,A,"+safetyText(14, mmsi, "MAYDAY")+",0")), textMs, true)
		call := a.distress.take(textMs)[0]
		_, metres := sigmasOff(&api.Report{State: api.State{Lat: call.Lat.Value, Lon: call.Lon.Value}}, placeAt(speed*float64(c.cameAgoS), 0, 0, 0))
		if call.Located() != c.lent || c.lent && metres > 5 {
			t.Errorf("%s: the call is %+v", name, call)
		}
	}
}

func TestASentenceWithNoLineEndingDoesNotWaitForTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, radio := io.Pipe()
		frames := make(chan string, 10)
		go func() {
			_ = agentOf(readAIS()).readAll(t.Context(), source, func(frame []byte) { frames <- string(frame) })
		}()
		for _, c := range []struct {
			piece string
			pause time.Duration
		}{{`\c:7*6E`, time.Minute}, {`\` + sinking[:20], time.Minute}, {sinking[20:], 100 * time.Millisecond}, {",1798761600", time.Second}} {
			_, _ = io.Copy(radio, strings.NewReader(c.piece))
			time.Sleep(c.pause)
		}
		if len(frames) != 1 || <-frames != `\c:7*6E\`+sinking+",1798761600" {
			t.Error("a second after the sentence, it has not been read whole")
		}
	})
}

func TestCallsAndCancellationsThatAreReadTogetherKeepTheirOrder(t *testing.T) {
	a, cancel := agentOf(AIS(false)), summed("$CDDSC,12,2359900030,12,05,00,9999999999,0236,2359900030,,S,")
	for _, line := range []string{cancel, sinking, cancel, sinking} {
		a.hearLive([]byte(line), placesBeganMs+300, false)
	}
	calls := a.distress.take(placesBeganMs)
	for i, call := range calls {
		if len(calls) != 4 || call.HeardMs != placesBeganMs-3+int64(i) {
			t.Fatalf("got %+v", calls)
		}
	}
}

func TestAShipThatOnlyARadarsAISHearsIsReported(t *testing.T) {
	a := agentOf(readRadar())
	a.hearLive([]byte(summed("$RATTM,07,2.7,20.0,T,5,0,T,,,N,,T,,,R")), placesBeganMs, true)
	if len(a.plot.reports(placesBeganMs)) == 0 {
		t.Error("it is passed over")
	}
}

func TestACallInWordsThatAreNotListedIsPassedOn(t *testing.T) {
	if _, found := agentOf(readAIS()).hearCall([]byte(summed("!AIVDM,1,1,,A,"+safetyText(14, 235990004, "ALL HANDS IN LIFERAFT")+",0")), placesBeganMs); !found {
		t.Error("it is only logged")
	}
}
