package ais

import (
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/fix/fixtest"
)

func lastRow(table string) (fixes []fix.Fix, err error) {
	r := NewReader(true)
	for line := range strings.SplitSeq(table, "\n") {
		fixes, err = r.Read([]byte(line), fix.Untimed)
	}
	return fixes, err
}

const noaaHeader = "MMSI,BaseDateTime,LAT,LON,SOG,COG,VesselName\n"

func TestATableIsReadHoweverItWasSaved(t *testing.T) {
	want, err := lastRow(noaaHeader + `235990020,2027-01-01T00:00:05,50.45,-1.14,10.0,90.0,"MMSI, LAT"`)
	if err != nil || len(want) != 1 || want[0].TimeMs != 1_798_761_605_000 || want[0].Lon != -1.14 || want[0].Particulars.Name != "MMSI, LAT" {
		t.Fatal(want, err)
	}
	fixtest.Near(t, "the east speed", want[0].Ve, 5.144, 0.001)
	for _, table := range []string{
		"Tuesday\nmmsi;base_date_time;longitude;latitude;sog;cog;vessel_name;\n235990020;2027-01-01 00:00:05;-1,14;50,45;10;90;MMSI, LAT;",
		"Time\tMMSI\tName\tLat\tLon\tSOG\tCOG\tnote\n2027-01-01T01:00:05+01:00\t235990020\tMMSI, LAT\t 50.45\t-1.14 \t10\t90",
	} {
		if got, err := lastRow(table); err != nil || cmp.Diff(want, got) != "" {
			t.Errorf("%q: %v %s", table, err, cmp.Diff(want, got))
		}
	}
}

func TestAWrongRowIsRefusedWithItsCause(t *testing.T) {
	for table, cause := range map[string]string{
		"MMSI,BaseDateTime,LAT,X": `no column "lon"`,
		noaaHeader + "235990020,01/02/2027 00:00:05,50.45,-1.14,10,90,A": "year first",
		noaaHeader + "235990020,2027-01-01T00:00:05,50,45,-1,14,10,90,A": "9 values",
		noaaHeader + "235990020,2027-01-01T00:00:05,50.45,,10,90,A":      `lon is ""`,
		noaaHeader + "235990020,2027-01-01T00:00:05,50.45,x,10,90,A":     `lon is "x"`,
	} {
		if fixes, err := lastRow(table); fixes != nil || err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v and %v", table, fixes, err)
		}
	}
}

func TestATablesWordsAndNegativeCoursesAreRead(t *testing.T) {
	table, err := readHeader("Timestamp,MMSI,Latitude,Longitude,Navigational status,Speed,Course,Ship type")
	if err != nil {
		t.Fatal(err)
	}
	row, err := table.read("2023-04-06 04:55:00,235990031,50.31,-1.0,Aground,15.0,-139.6,Cargo")
	if err != nil || row.at.status.Value != agroundStatus || row.at.course != 270 || !(row.at.speed > 7) {
		t.Errorf("got %+v, %v", row, err)
	}
}
