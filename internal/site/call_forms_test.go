package site

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"coastpic/api"
)

func TestADSCCallSaysHowOldItsPositionIs(t *testing.T) {
	const heardMs = placesBeganMs + 90*60_000 + 30_000 // at 01:30:30
	for hhmm, minutes := range map[string]int64{
		"0130": 0, "0129": 0, "0128": 2, "0000": 90, "2230": 180, "0200": 23*60 + 30,
		"0135": 0, "8888": 0, "": 0, "0160": 0, "130": 0,
	} {
		a := agentOf(readAIS())
		a.hearLive([]byte(summed("$CDDSC,12,2359900030,12,05,00,1502700108,"+hhmm+",,,S,E")), heardMs, true)
		a.hearLive([]byte(summed("$CDDSE,1,1,A,2359900030,00,60003000")), heardMs, true)
		if calls := a.distress.take(heardMs); len(calls) != 1 || !calls[0].Located() || calls[0].PositionAgeMs != minutes*60_000 {
			t.Errorf("the time %q gives %+v", hhmm, calls)
		}
	}
}

// aisSentence takes the bits that follow the MMSI.
func aisSentence(kind, mmsi int, rest string) []byte {
	bits := fmt.Sprintf("%06b00%030b%s", kind, mmsi, rest)
	fill := (6 - len(bits)%6) % 6
	return []byte(summed(fmt.Sprintf("!AIVDM,1,1,,A,%s,%d", armoured([]byte(bits+strings.Repeat("0", fill))), fill)))
}

func TestTheTextOfABinaryMessageIsReadAsASafetyTextIs(t *testing.T) {
	zeros := func(n int) string { return strings.Repeat("0", n) }
	application := func(area, function int) string { return fmt.Sprintf("%010b%06b", area, function) }
	address := fmt.Sprintf("%030b", 2320001)
	for name, c := range map[string]struct {
		kind          int
		before, after string
		isText        bool
	}{
		"broadcast":             {8, "00" + application(1, 0) + zeros(12), "", true},
		"addressed":             {6, "00" + address + "00" + application(1, 0) + zeros(12), "", true},
		"a description":         {8, "00" + application(1, 29) + zeros(10), "", true},
		"that, addressed":       {6, "00" + address + "00" + application(1, 30) + zeros(10), "", true},
		"in one slot":           {25, "01" + application(1, 0) + zeros(11), "", true},
		"that, addressed to us": {25, "11" + address + "00" + application(1, 0) + zeros(11), "", true},
		"that, with no spares":  {25, "11" + address + application(1, 0) + zeros(11), "", true},
		"with a radio's state":  {26, "01" + application(1, 0) + zeros(11), strings.Repeat("1", 20), true},
		"the weather":           {8, "00" + application(1, 31) + zeros(12), "", false},
		"another area's":        {8, "00" + application(200, 0) + zeros(12), "", false},
		"unstructured":          {25, "00" + application(1, 0) + zeros(11), "", false},
	} {
		for text, kind := range map[string]string{"MAYDAY": api.TextCall, "IN RAFT": api.SafetyText} {
			a, letters := agentOf(readAIS()), []byte(nil)
			for _, letter := range text {
				letters = fmt.Appendf(letters, "%06b", letter&63)
			}
			a.hearLive(aisSentence(c.kind, 235990004, c.before+string(letters)+c.after), placesBeganMs, true)
			calls := a.distress.take(placesBeganMs)
			if (len(calls) > 0) != c.isText || c.isText && (calls[0].Kind != kind || calls[0].Text != text) {
				t.Errorf("%s, with %q, gives %+v", name, text, calls)
			}
		}
	}
}

func TestAnAidsShortReportShowsItUnlessItIsVirtual(t *testing.T) {
	const lat, lon, virtual = 50.5, 1.25, 4
	for stationType := range 6 {
		for _, withAids := range []bool{true, false} {
			rest := fmt.Sprintf("%06b%028b%027b00%03b%064b", 0, int(lon*600_000), int(lat*600_000), stationType, 0)
			fixes, err := AIS(withAids).reader.Read(aisSentence(28, 992351001, rest), placesBeganMs)
			shown := len(fixes) == 1 && fixes[0].MMSI == 992351001 && math.Hypot(fixes[0].Lat-lat, fixes[0].Lon-lon) < 1e-6
			if err != nil || shown != (withAids && stationType != virtual) {
				t.Errorf("a station of type %d, with aids: %v, gives %+v: %v", stationType, withAids, fixes, err)
			}
		}
	}
}
