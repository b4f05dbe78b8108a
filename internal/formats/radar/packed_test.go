package radar

import (
	"fmt"
	"math"
	"strconv"
	"testing"

	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/fix/fixtest"
	"coastpic/internal/formats/nmea"
)

// packed is a target 3.25 miles off at 140 degrees, which makes 9 knots to the east.
func packed(number, heading, status int) (payload string) {
	for bits := fmt.Sprintf("00%010b%012b%012b%012b%012b%03b0%014b%012b", number, 1400, 90, 900, heading, status, 325, 0); bits != ""; bits = bits[6:] {
		sextet, _ := strconv.ParseUint(bits[:6], 2, 8)
		payload += string(rune('0' + sextet + sextet/40*8))
	}
	return payload
}

func TestATTDPlacesItsTargetsAsATTMDoes(t *testing.T) {
	want := fixtest.One(t, NewReader(standingAt(50, 0)), sentence("RATTM,7,3.25,140.0,T,9.0,90.0,T,,,N,,T,,,A"), midnightMs)
	const collisionsOnly = "CUwwowt"
	r, payload := NewReader(standingAt(50, 0)), packed(7, 4095, 4)+collisionsOnly+packed(8, 900, 4)+packed(9, 4095, 0)+packed(1023, 4095, 6)
	if fixes, err := r.Read(nmea.Append(nil, "!RATTD", "02", "01", "3", payload[:40], "0"), midnightMs); fixes != nil || err != nil {
		t.Fatal(fixes, err)
	}
	fixes, err := r.Read(nmea.Append(nil, "!RATTD", "02", "02", "3", payload[40:], "0"), midnightMs)
	if err != nil || len(fixes) != 3 || fixes[0].Label != "7" || fixes[1].Label != "via-ais:8" || fixes[2].Label != "1023" {
		t.Fatal(fixes, err)
	}
	fixtest.Near(t, "the distance", math.Hypot(fix.Offset(&want.State, &fixes[0].State)), 0, 1e-3)
	fixtest.Near(t, "the east speed", fixes[0].Ve, want.Ve, 1e-9)
	fixtest.Near(t, "the east variance", fixes[0].Cov[0], want.Cov[0], 1e-3)
	if f := fixtest.One(t, r, nmea.Append(nil, "!RATTD", "01", "01", "", packed(7, 4095, 2), "0"), midnightMs+3000); !f.Ends {
		t.Errorf("a lost target gives %+v", f)
	}
}

func TestOnlyTheHeadingOfARadarTargetMakesAnEcho(t *testing.T) {
	r := NewReader(standingAt(50, 0))
	for _, c := range []struct {
		heading int
		viaAIS  bool
	}{{0, false}, {900, true}, {4094, true}, {4095, false}, {0, true}} {
		f := fixtest.One(t, r, nmea.Append(nil, "!RATTD", "01", "01", "", packed(8, c.heading, 4), "0"), midnightMs)
		if f.IsViaAIS() != c.viaAIS {
			t.Errorf("heading %d gives %s", c.heading, f.Label)
		}
	}
}

func TestALostTargetEndsUnderTheLabelThatItHad(t *testing.T) {
	r := NewReader(standingAt(50, 0))
	for _, heading := range []int{900, 4095} {
		tracked := fixtest.One(t, r, nmea.Append(nil, "!RATTD", "01", "01", "", packed(8, heading, 4), "0"), midnightMs)
		lost := fixtest.One(t, r, nmea.Append(nil, "!RATTD", "01", "01", "", packed(8, 4095, 2), "0"), midnightMs)
		if !lost.Ends || lost.Label != tracked.Label {
			t.Errorf("%s is lost, which gives %+v", tracked.Label, lost)
		}
	}
}

func FuzzPacked(f *testing.F) {
	f.Add(packed(7, 4095, 4)+"CUwwowt", uint8(0))
	f.Fuzz(func(t *testing.T, payload string, fillBits uint8) {
		fixes, _ := NewReader(standingAt(50, 0)).Read(nmea.Append(nil, "!RATTD", "01", "01", "", payload, fmt.Sprint(fillBits)), midnightMs)
		fixtest.Sound(t, fixes)
	})
}

func TestOnlyAnEchoIsEverBeingAcquired(t *testing.T) {
	const acquiringOrSleeping = 1
	for line, settled := range map[string]bool{
		string(nmea.Append(nil, "!RATTD", "01", "01", "", packed(8, 900, acquiringOrSleeping), "0")):  true,
		string(nmea.Append(nil, "!RATTD", "01", "01", "", packed(8, 4095, acquiringOrSleeping), "0")): false,
		string(sentence("RATTM,7,3.25,140.0,T,9.0,90.0,T,,,N,,Q,,,R")):                                true,
		string(sentence("RATTM,7,3.25,140.0,T,9.0,90.0,T,,,N,,Q,,,A")):                                false,
	} {
		f := fixtest.One(t, NewReader(standingAt(50, 0)), []byte(line), midnightMs)
		if (f.Existence == trackedExistence) != settled || (f.Ve > 4) != settled {
			t.Errorf("%s gives %+v", line, f)
		}
	}
}
