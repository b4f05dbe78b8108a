package radar

import (
	"fmt"
	"strings"
	"testing"

	"coastpic/internal/formats/fix/fixtest"
	"coastpic/internal/formats/nmea"
)

func from(source string, line []byte) []byte {
	return fmt.Appendf(nil, `\s:%s*%02X\%s`, source, nmea.Checksum([]byte("s:"+source)), line)
}

func TestTwoRadarsRangesAreRefusedUnlessOneIsChosen(t *testing.T) {
	for _, line := range [][]byte{sentence("RATTM,1,3.25,140.0,T,9.0,90.0,T,,,N,,T,,,A"), nmea.Append(nil, "!RATTD", "01", "01", "", packed(1, 4095, 4), "0")} {
		sensor := standingAt(50, 0)
		both := NewReader(sensor)
		sensor.Source = "RA0002"
		chosen := NewReader(sensor)
		fixtest.One(t, both, from("RA0001", line), midnightMs)
		for _, source := range []string{"RA0002", "RA0001", "RA0001", "RA0002"} {
			if fixes, err := both.Read(from(source, line), midnightMs); fixes != nil || err == nil || !strings.Contains(err.Error(), "--source") {
				t.Errorf("%s gives %v and %v", source, fixes, err)
			}
			if fixes, err := chosen.Read(from(source, line), midnightMs); err != nil || (len(fixes) == 1) != (source == "RA0002") {
				t.Errorf("with RA0002 chosen, %s gives %v and %v", source, fixes, err)
			}
		}
		fixtest.One(t, both, from("RA0002", line), midnightMs+sourceRememberedMs)
	}
}

func TestTwoRadarsPositionsKeepTheirOwnLabels(t *testing.T) {
	r, line := NewReader(standingAt(50, 0)), sentence("RATLL,1,5001.00,N,00001.00,E,,,T,")
	for _, c := range [][2]string{{"RA0001", "1"}, {"RA0002", "2.1"}, {"RA0001", "1"}} {
		if f := fixtest.One(t, r, from(c[0], line), midnightMs); f.Label != c[1] {
			t.Errorf("target 1 of %s has the label %s", c[0], f.Label)
		}
	}
}
