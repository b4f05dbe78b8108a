package radar

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/fix/fixtest"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/tracking/gaussian"
)

func afloat() *Reader {
	sensor := Typical
	sensor.Moving = true
	return NewReader(sensor)
}

func hear(t *testing.T, reader *Reader, timeMs int64, bodies ...string) {
	t.Helper()
	for _, body := range bodies {
		if fixes, err := reader.Read(sentence(body), timeMs); fixes != nil || err != nil {
			t.Fatalf("%s gives %v, %v", body, fixes, err)
		}
	}
}

// The ship sails north at 24 knots, and gives its position two seconds before each target. A buoy lies 3 miles north and 4 east of its start.
func TestATargetStaysPutWhileItsRadarSailsPast(t *testing.T) {
	const milesPerS = 24.0 / 3600
	for _, form := range []struct {
		reference  string
		headingDeg float64
		motion     string
	}{{"T", 0, "0.0,0.0,T"}, {"R", 10, "24.0,180.0,R"}} {
		reader, start := afloat(), standingAt(50, 0)
		var buoy api.State
		buoy.Lat, buoy.Lon = start.Locate(5*nmea.MetresPerMile, math.Atan2(4, 3)*180/math.Pi)
		var f fix.Fix
		for second := int64(0); second <= 300; second += 3 {
			lat, _ := start.Locate(float64(second)*milesPerS*nmea.MetresPerMile, 0)
			hear(t, reader, midnightMs+1000*second, fmt.Sprintf("GPGLL,50%07.4f,N,00000.0000,E,,A,A", 60*(lat-50)), fmt.Sprintf("HEHDT,%.1f,T", form.headingDeg))
			north := 3 - float64(second+2)*milesPerS
			bearing := math.Atan2(4, north)*180/math.Pi - form.headingDeg
			f = fixtest.One(t, reader, sentence(fmt.Sprintf("RATTM,7,%.3f,%.2f,%s,%s,,,N,,T,,,A", math.Hypot(4, north), bearing, form.reference, form.motion)), midnightMs+1000*second+2000)
			eastM, northM := fix.Offset(&buoy, &f.State)
			if distance := (*gaussian.Matrix)(&f.Cov).Position().Distance(eastM, northM); distance > 1 || second > 0 && math.Hypot(eastM, northM) > 10 {
				t.Fatalf("%s: after %d s the buoy is %.0f m east and %.0f m north of its place", form.reference, second, eastM, northM)
			}
		}
		fixtest.Near(t, "speed", math.Hypot(f.Ve, f.Vn), 0, 0.3)
		fixtest.Near(t, "the origin's latitude", reader.Origin().Lat, 50+2.0/60, 1e-4)
	}
}

func TestAMovingRadarsTargetsAreRefusedWithoutItsPose(t *testing.T) {
	const place, heading = "GPGLL,5000.0,N,00100.0,W,,A,A", "RAOSD,90.0,A,90.0,P,20.0,P,,,N"
	for name, c := range map[string]struct {
		before  []string
		afterMs int64
		want    error
	}{
		"sound":             {[]string{place, heading}, 1000, nil},
		"no position":       {[]string{heading}, 0, errNoPlace},
		"an old position":   {[]string{place, heading}, 11_000, errNoPlace},
		"a lost fix":        {[]string{place, heading, "GPGLL,5000.0,N,00100.0,W,,V,N"}, 0, errNoPlace},
		"an old heading":    {[]string{place, heading}, 4000, errNoHeading},
		"a compass's fault": {[]string{place, heading, "HETHS,90.0,V"}, 0, errNoHeading},
	} {
		reader := afloat()
		for _, body := range c.before {
			_, _ = reader.Read(sentence(body), midnightMs)
		}
		if fixes, err := reader.Read(sentence("RATTM,7,1.00,9.0,R,0.0,0.0,T,,,N,,T,"), midnightMs+c.afterMs); !errors.Is(err, c.want) || (err == nil) != (len(fixes) == 1) {
			t.Errorf("%s: %d fixes, and %v", name, len(fixes), err)
		}
	}
}

func FuzzOwnShip(f *testing.F) {
	f.Add("GPGLL,5000.0,N,00100.0,W,,A,A\nHEHDT,9,T\nGPRMC,,A,8959.99,N,17959.9,E,,\nRAOSD,1,A,1,W,2,W,,,N\nRATTM,7,5.00,306.8,R,12.0,90.0,R,,,N,,T,", uint16(3000))
	f.Fuzz(func(t *testing.T, bodies string, gapMs uint16) {
		reader := afloat()
		for i, body := range strings.Split(bodies, "\n") {
			fixes, _ := reader.Read(sentence(body), midnightMs+int64(i)*int64(gapMs))
			fixtest.Sound(t, fixes)
			if origin := reader.Origin(); origin != nil && !origin.IsSound() {
				t.Fatalf("the origin is %+v", origin)
			}
		}
	})
}
