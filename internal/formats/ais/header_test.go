package ais

import (
	"math"
	"slices"
	"strings"
	"testing"

	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
)

// E-1109. Each table has one vessel at 50.5 S 0.6 W, making 8 knots due east at five seconds past midnight.
func TestAHeadingsUnitAndZoneAreHeeded(t *testing.T) {
	for header, row := range map[string]string{
		"MMSI,Time (UTC+2),Latitude,Longitude,Speed (knots),Course":             "2027-01-01 02:00:05,-50.5,-0.6,8,90",
		"MMSI,time_utc-03:30,Lat (deg),Lon [°],Speed (km/h),Course (°T)":        "2026-12-31 20:30:05,-50.5,-0.6,14.816,90",
		"MMSI,Time GMT+1,Latitude (S),Longitude (°W),SOG m/s,COG":               "2027-01-01 00:00:05Z,50.5,0.6,4.1156,90",
		"MMSI,Time (+01:00),Latitude,N/S,Longitude,E/W,SPEED (KNOTSx10),COURSE": "2027-01-01 01:00:05,50.5,S,0.6,West,80,90",
		"MMSI,Timestamp,Position Time,Lat,Lon,Speed,SOG_knots,COG":              "2027-01-01 00:40:00,2027-01-01 00:00:05,-50.5,-0.6,99,8,90",
		"MMSI,Date (yyyy-mm-dd),Time (UTC),Lat,Lon,SOG (kts),COG":               "2027-01-01,00:00:05,-50.5,-0.6,8,90",
		// A-2381
		"MMSI,Time,Time zone,Lat,N/S Indicator,Lon,E/W Indicator,SOG (kn),COG": "2027-01-01 02:00:05,UTC+2,50.5,S,0.6,W,8,90",
		"MMSI,Time,UTC offset,Lat,Lon,SOG (kn),COG":                            "2027-01-01 01:00:05,1,-50.5,-0.6,8,90",
		"MMSI,Time,Offset,Lat,,Lon,,SOG (kn),COG":                              "2027-01-01 00:00:05,1,-50.5,S,-0.6,W,8,90",
		"MMSI,Time (UTC),Time zone,Lat,Lon,SOG (kn),COG":                       "2027-01-01 00:00:05,CET,-50.5,-0.6,8,90",
		"MMSI,Time,TZ,Lat,Lon,SOG (kn),COG":                                    "2027-01-01 00:00:05Z,CET,-50.5,-0.6,8,90",
	} {
		r := NewReader(false)
		r.Unordered = true
		nothing(t, r, []byte(header), fix.Untimed)
		fixes, err := r.Read([]byte("235990020,"+row), fix.Untimed)
		if err != nil || len(fixes) != 1 {
			t.Errorf("%s gives %v and %v", header, fixes, err)
		} else if f := fixes[0]; f.TimeMs != 1_798_761_605_000 || f.Lat != -50.5 || f.Lon != -0.6 || math.Abs(f.Ve/nmea.MetresPerSecondPerKnot-8) > 0.01 {
			t.Errorf("%s gives %+v", header, f)
		}
	}
}

func TestWhatAHeadingLeavesInDoubtIsRefusedByName(t *testing.T) {
	const at = "\n235990020,2027-01-01 00:00:05,"
	for table, cause := range map[string]string{
		"MMSI,Time (local),Lat,Lon" + at + "50,1":         "Time (local)",
		"MMSI,Time CET,Lat,Lon" + at + "50,1":             "Time CET",
		"MMSI,Time,Lat (ddmm.mm),Lon" + at + "50,1":       "Lat (ddmm.mm)",
		"Vessel,Time,Latitude,Longitude" + at + "50,1":    `no column "mmsi"`,
		"MMSI,Time,Lat,Lon (W)" + at + "50,-1":            "leave out the sign",
		"MMSI,Time,Lat,Lon,E/W" + at + "50,-1,E":          "hemisphere",
		"MMSI,Time,Lat,Lon,E/W" + at + "50,1,":            "hemisphere",
		"MMSI,Time,Lat,Lon,Status,Name" + at + ",,6,TERN": `lat is ""`,
		// A-2381
		"MMSI,Time,Lat,,Lon," + at + "50,N,1,W":        `head the column "E/W"`,
		"MMSI,Time,Hem,Lat,Lon" + at + "South,50,1":    `head the column "N/S"`,
		"MMSI,Time,Timezone,Lat,Lon" + at + "CET,50,1": `zone is "CET"`,
	} {
		fixes, err := lastRow(table)
		onlyCalls := len(fixes) == 1 && fixes[0].OnlyCalls && strings.Contains(table, ",,6,") // E-2305: aground, with no position
		if fixes != nil && !onlyCalls || err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v and %v", table, fixes, err)
		}
	}
}

func TestTheColumnsThatAreNotReadAreNamedOnce(t *testing.T) {
	r := NewReader(false)
	var told [][]string
	r.OnHeader = func(_, unused []string) { told = append(told, unused) }
	for range 2 {
		nothing(t, r, []byte("MMSI,Time,Lat,Lon,Speed (furlongs),Heading (mag),Flag"), fix.Untimed)
	}
	if len(told) != 1 || !slices.Equal(told[0], []string{"Speed (furlongs)", "Heading (mag)", "Flag"}) {
		t.Errorf("told %q", told)
	}
}

// E-1107.
func TestACellThatIsNotNeededSpoilsNoRow(t *testing.T) {
	r := NewReader(false)
	nothing(t, r, []byte("MMSI,Message_ID,Time,Lat,Lon,SOG,COG,Heading,Name,Length"), fix.Untimed)
	nothing(t, r, []byte("235990020,5,2027-01-01 00:00:00,None,None,,,,GREY HERON,"), fix.Untimed)
	nothing(t, r, []byte("2320001,4,2027-01-01 00:00:00,50,1,,,,,"), fix.Untimed) // a base station
	fixes, err := r.Read([]byte("235990020,1,2027-01-01 00:00:05,50,1,slow,None,?,None,30"), fix.Untimed)
	if err != nil || len(fixes) != 1 || fixes[0].Particulars.Name != "GREY HERON" || fixes[0].Particulars.LengthM != 30 || fixes[0].HeadingDeg.Given {
		t.Fatalf("got %+v and %v", fixes, err)
	}
	if count := r.Omitted()[fix.Unreadable].Load(); count != 2 {
		t.Errorf("%d cells are counted as unreadable", count)
	}
}

func TestNoHeadingCanBeOfTwoColumns(t *testing.T) {
	for name, known := range spellings {
		for _, spelling := range known {
			for range 20 { // the map's order differs from call to call
				if got, c := columnOf(spelling); got != name || c.namesUnit {
					t.Fatalf("%q is read as %q, with %+v", spelling, got, c)
				}
			}
		}
	}
}
