package site

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/formats/ais"
	"coastpic/internal/formats/asterix"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/formats/radar"
)

// onAir packs pairs of a width and a value into a sentence of AIS.
func onAir(fields ...int) []byte {
	var bits, payload string
	for pair := range slices.Chunk(fields, 2) {
		bits += fmt.Sprintf("%0*b", pair[0], pair[1]&(1<<pair[0]-1))
	}
	for ; bits != ""; bits = bits[6:] {
		sextet, _ := strconv.ParseUint(bits[:6], 2, 8)
		payload += string(rune('0' + sextet + sextet/40*8))
	}
	return nmea.Append(nil, "!AIVDM", "1", "1", "", "A", payload, "0")
}

func northAt(second int64) float64 { return 50 + 5.144*float64(second)/111_229 }

// underWay is a transponder's message 1, of a ship that makes 10 knots to the north.
func underWay(repeats, status int, lat float64, timeMs int64) []byte {
	const radioState = 0x8abc
	return onAir(6, 1, 2, repeats, 30, 235000001, 4, status, 8, 0, 10, 100, 1, 0, 28, 0, 27, int(lat*600_000), 12, 0, 9, 0, 6, int(timeMs/1000%60), 25, radioState)
}

func TestAStationWithAWrongClockHidesNoShipThatASoundOneHears(t *testing.T) {
	for _, skewS := range []int64{10, 3600, -120, -3600} {
		a, reported := agentOf(AIS(false)), 0
		for second := int64(0); second < 40; second += 2 {
			nowMs := placesBeganMs + 1000*second
			for _, stampMs := range []int64{nowMs + 1000*skewS, nowMs} {
				a.hearLive(stampedAt(stampMs, underWay(0, 0, northAt(second), nowMs)), nowMs, true)
			}
			reported += len(a.plot.reports(nowMs))
		}
		if reported != 20 {
			t.Errorf("beside a clock that is %d s out, %d fixes of 20 are reported", skewS, reported)
		}
	}
}

func TestOnlyAFusedPicturesPositionIsHearsay(t *testing.T) {
	picture := func(status uint8) []byte {
		return new(ais.Writer).AppendPosition(nil, &api.Track{MMSI: 235000001, Status: api.Some(status), State: placeAt(0, 0, 6, 0)}, placesBeganMs)
	}
	for _, c := range []struct {
		name    string
		frame   []byte
		hearsay bool
	}{
		{"a picture's", picture(0), true},
		{"a picture's, of a ship that is adrift", picture(2), false},
		{"a picture's, of a ship that is aground", picture(6), false},
		{"a repeater's", underWay(3, 0, 50, placesBeganMs), false},
	} {
		a := agentOf(AIS(false))
		a.hearLive(c.frame, placesBeganMs, true)
		if reports := a.plot.reports(placesBeganMs); len(reports) != 1 || reports[0].IsViaAIS() != c.hearsay || reports[0].MMSI != 235000001 {
			t.Errorf("%s gives %+v", c.name, reports)
		}
	}
}

func TestANumbersEndIsThatOfItsTargetFromABroadcastToo(t *testing.T) {
	p := newPlot(ASTERIX(asterix.Typical))
	for i, f := range []fix.Fix{{Report: api.Report{Label: api.ViaAIS + "7"}}, {Report: api.Report{Label: "7"}, Ends: true}} {
		nowMs := placesBeganMs + 1000*int64(i)
		f.TimeMs, f.HoldMs = nowMs, 15_000
		if err := p.hear(f, nowMs); err != nil {
			t.Fatal(err)
		}
		if reports := p.reports(nowMs); len(reports) != 1-i {
			t.Errorf("after %+v it reports %+v", f, reports)
		}
	}
}

func TestEveryWayToSayNoFixForgivesAFailingReceiver(t *testing.T) {
	sensor := radar.Typical
	sensor.Lat, sensor.Lon = 50, 0
	for _, c := range []struct {
		sentence string
		noFix    bool
	}{
		{"$GNGNS,120000,5000.15,N,00000.00,E,NN,00,,,,,", true},
		{"$GNGNS,120000,5000.15,N,00000.00,E,NNE,00,,,,,", false},
		{"$GPGGA,120000,5000.15,N,00000.00,E,6,00,,,M,,M,,", false},
		{"$GPRMC,120000,A,5000.15,N,00000.00,E,0.0,0.0,010127,,,E", false},
		{"$GPGLL,5000.15,N,00000.00,E,120000,A,N", true},
		{"$GNGNS,120000,5000.15,N,00000.00,E,NA,05,,,,,", false},
		{"$GPRMC,120000,A,5000.15,N,00000.00,E,0.0,0.0,010127,,,A", false},
	} {
		r := radar.NewReader(sensor)
		var err error
		for i, sentence := range []string{"$GPGGA,120000,5000.00,N,00000.00,E,1,08,,,M,,M,,", "$GPGGA,120000,5000.15,N,00000.00,E,1,03,,,M,,M,,", c.sentence} {
			fields := strings.Split(sentence, ",")
			_, err = r.Read(nmea.Append(nil, fields[0], fields[1:]...), placesBeganMs+1000*int64(i))
		}
		if (err == nil) != c.noFix {
			t.Errorf("%s gives %v", c.sentence, err)
		}
	}
}

func TestTheLastOfABurstOfUntimedTargetsIsTheOneThatIsReported(t *testing.T) {
	sensor := radar.Typical
	sensor.Lat, sensor.Lon = 50, 0
	a := agentOf(Radar(sensor))
	for _, miles := range []string{"1.0", "1.1", "1.2"} {
		a.hearLive(nmea.Append(nil, "$RATTM", "01", miles, "0.0", "T", "30.0", "0.0", "T", "", "", "N", "", "T", "", "", "A"), placesBeganMs, true)
	}
	got := a.plot.reports(placesBeganMs)
	if wantLat := 50 + 1.2*nmea.MetresPerMile/111_229; len(got) != 1 || math.Abs(got[0].Lat-wantLat) > 5e-4 {
		t.Errorf("it reports %+v, for a boat at %.4f", got, wantLat)
	}
}

func stampedAt(stampMs int64, sentence []byte) []byte {
	tags := fmt.Sprintf("c:%d", stampMs/1000)
	return fmt.Appendf(nil, `\%s*%02X\%s`, tags, nmea.Checksum([]byte(tags)), sentence)
}

func TestAnOldStatusWithoutAPositionOverrulesNoNewerOne(t *testing.T) {
	const adrift, nowhere = 2, 91
	a := agentOf(AIS(false))
	a.hearLive(stampedAt(placesBeganMs, underWay(0, 0, 50, placesBeganMs)), placesBeganMs, true)
	a.hearLive(stampedAt(placesBeganMs-300_000, underWay(0, adrift, nowhere, placesBeganMs)), placesBeganMs, true)
	if got := a.plot.reports(placesBeganMs); len(got) != 1 || got[0].Status.Value != 0 {
		t.Errorf("it reports %+v", got)
	}
}

func TestANeighboursShipIsReportedOnceThroughItsDistress(t *testing.T) {
	a, writer := agentOf(AIS(false)), new(ais.Writer)
	for second := range int64(60) {
		nowMs, status := placesBeganMs+1000*second, []uint8{0, 6, 0}[second/20]
		a.hearLive(writer.AppendPosition(nil, &api.Track{MMSI: 235000001, Status: api.Some(status), State: placeAt(6*float64(second), 0, 6, 0)}, nowMs), nowMs, true)
		for _, r := range a.plot.reports(nowMs) {
			if r.Status.Value != status || r.IsViaAIS() != (second < 20) {
				t.Fatalf("at %d s it reports %s with the status %d", second, r.Label, r.Status.Value)
			}
		}
	}
}

func TestALostEchoThatStaysListedHidesNoBroadcastOfItsNumber(t *testing.T) {
	sensor := radar.Typical
	sensor.Lat, sensor.Lon = 50, 0
	a := agentOf(Radar(sensor))
	for _, how := range [][2]string{{"T", "A"}, {"T", "R"}, {"L", "A"}} {
		a.hearLive(nmea.Append(nil, "$RATTM", "01", "1.0", "0.0", "T", "9.0", "0.0", "T", "", "", "N", "", how[0], "", "", how[1]), placesBeganMs, true)
	}
	if got := a.plot.reports(placesBeganMs); len(got) != 1 || !got[0].IsViaAIS() {
		t.Errorf("it reports %+v", got)
	}
}
