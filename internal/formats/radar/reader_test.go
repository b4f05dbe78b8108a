package radar

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/fix/fixtest"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/tracking/gaussian"
)

const midnightMs = 20_000 * fix.DayMs

func sentence(body string) []byte {
	return fmt.Appendf(nil, "$%s*%02X", body, nmea.Checksum([]byte(body)))
}

func standingAt(lat, lon float64) Sensor {
	sensor := Typical
	sensor.Lat, sensor.Lon = lat, lon
	return sensor
}

// Flinders Peak to Buninyong is the worked example of the Australian geodetic manual.
func TestATargetIsPlacedOnTheEllipsoid(t *testing.T) {
	reader := NewReader(standingAt(-(37 + 57/60.0 + 3.7203/3600), 144+25/60.0+29.5244/3600))
	f := fixtest.One(t, reader, sentence("RATTM,7,54.972271,306.868158,T,36.0,90.0,T,,,K,,T,,235959.50,A"), midnightMs+200)
	fixtest.Near(t, "latitude", f.Lat, -(37 + 39/60.0 + 10.1561/3600), 1e-5)
	fixtest.Near(t, "longitude", f.Lon, 143+55/60.0+35.3839/3600, 1e-5)
	fixtest.Near(t, "east speed", f.Ve, 10, 1e-9)
	fixtest.Near(t, "time", float64(f.TimeMs-midnightMs), -500, 0)
}

func TestTheEllipseLiesAcrossTheBeam(t *testing.T) {
	read := func(distance string) fix.Fix {
		return fixtest.One(t, NewReader(standingAt(50, 0)), sentence("RATTM,07,"+distance+",0.0,T,0.0,0.0,T,,,N,,T,,000000,A"), midnightMs)
	}
	fine, coarse := read("5.000"), read("5.0")
	fixtest.Near(t, "sigma across", math.Sqrt(fine.Cov[gaussian.EE]/2), 5*1852*math.Pi/180, 1)
	fixtest.Near(t, "sigma along", math.Sqrt(fine.Cov[gaussian.NN]/2), 5*1852*rangeScaleError, 1)
	fixtest.Near(t, "sigma along, in tenths of a mile", math.Sqrt(coarse.Cov[gaussian.NN]/2), math.Hypot(46.3, 92.6), 1)
}

func TestStatusAndRelativeBearings(t *testing.T) {
	sensor := standingAt(50, 0)
	sensor.Heading = 90
	reader := NewReader(sensor)
	f := fixtest.One(t, reader, sentence("RATTM,7,1.00,90.0,R,10.0,0.0,R,,,N,,T,"), midnightMs)
	if f.Lat >= 50 || math.Abs(f.Lon) > 1e-9 || f.Vn != 0 || f.Cov[gaussian.VV] < 25 {
		t.Errorf("90° off a heading of 90°, on a course that is not known, is read as %+v", f)
	}
	if f := fixtest.One(t, reader, sentence("RATTM,7,1.00,9.0,T,0.0,0.0,T,,,N,,Q,"), midnightMs); f.Existence >= 0.5 || f.Cov[gaussian.UU] < 100 {
		t.Errorf("a target that is being acquired is read as %+v", f)
	}
	if fixes, err := reader.Read(sentence("RATLL,7,5001.00,N,00000.00,E,,000001,T,"), midnightMs); fixes != nil || err != nil {
		t.Errorf("a TLL beside a TTM gives %v, %v", fixes, err)
	}
	if f := fixtest.One(t, reader, sentence("RATTM,07,,,,,,,,,,,L,"), midnightMs); !f.Ends || f.Label != "7" {
		t.Errorf("a lost target is read as %+v", f)
	}
}

func TestATLLGainsAVelocity(t *testing.T) {
	reader := NewReader(standingAt(-33, -71))
	for second := 0; second < 60; second += 3 {
		line := fmt.Sprintf("RATLL,3,33%07.4f,S,07101.0000,W,,0000%02d,T,", 1+float64(second)*5/1848.4, second)
		f := fixtest.One(t, reader, sentence(line), fix.Untimed)
		fixtest.Near(t, "longitude", f.Lon, -71-1/60.0, 1e-9)
		if second < 10 {
			fixtest.Near(t, "an unknown speed's variance", f.Cov[gaussian.VV], fix.UnknownSpeed*fix.UnknownSpeed, 1e-9)
		} else {
			fixtest.Near(t, "north speed", f.Vn, -5, 0.05)
		}
	}
}

func TestBadTargetsAreRefused(t *testing.T) {
	for body, complaint := range map[string]string{
		"RATTM,7,,10.0,T,1,1,T,,,N,,T,,000000,A":     "the distance",
		"RATTM,7,NaN,10.0,T,1,1,T,,,N,,T,,000000,A":  "the distance",
		"RATTM,7,1.0,361,T,1,1,T,,,N,,T,,000000,A":   "the bearing",
		"RATTM,7,1.0,10.0,R,1,1,T,,,N,,T,,000000,A":  "relative",
		"RATTM,7,1.0,10.0,T,1,1,T,,,X,,T,,000000,A":  "the unit",
		"RATTM,7,1.0,10.0,T,1,1,T,,,N,,T,,250000,A":  "the time",
		"RATTM,7,1.0,10.0,T,1,1,T,,,N,,T,":           "no time",
		"RATLL,7,5061.00,N,00100.00,E,,000000.00,T,": "degrees and minutes",
		"RATLL,7,5001.00,E,00100.00,E,,000000.00,T,": "N or S",
	} {
		if fixes, err := NewReader(Typical).Read(sentence(body), fix.Untimed); fixes != nil || err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%s gives %v and %v, want a complaint about %q", body, fixes, err, complaint)
		}
	}
}

// The checksum is added here, or the fuzzer would seldom get past it.
func FuzzRead(f *testing.F) {
	f.Add("RATTM,7,5.00,306.8,T,12.0,90.0,T,,,N,,T,,235959.50,A\nRATTM,7,,,,,,,,,,,L,")
	f.Add("RATLL,3,5001.00,N,00101.00,W,,000000,T,\nRATLL,3,5001.05,N,00101.00,W,,000015,Q,")
	f.Fuzz(func(t *testing.T, bodies string) {
		reader := NewReader(standingAt(50, -1))
		for body := range strings.SplitSeq(bodies, "\n") {
			fixes, _ := reader.Read(sentence(body), midnightMs)
			fixtest.Sound(t, fixes)
		}
	})
}

func TestATargetOfAnyNumberWithNoTrueCourseStillMoves(t *testing.T) {
	for number, motion := range map[int]string{7: "15.0,0.0,R", 999: "15.0,,T", 1000: ",,T", 9999: "15.0,0.0,T"} {
		reader := NewReader(standingAt(50, 0))
		var f fix.Fix
		for second := range int64(20) {
			f = fixtest.One(t, reader, sentence(fmt.Sprintf("RATTM,%d,%.4f,0.0,T,%s,,,N,,T,", number, 1+float64(second)/240, motion)), midnightMs+1000*second)
		}
		fixtest.Near(t, "north speed with "+motion, f.Vn, 15*nmea.MetresPerSecondPerKnot, 0.1)
	}
}
