package ais

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/fix/fixtest"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/trial/realdata"
)

// pyais encoded these. The vessel is 235000001, at 33.5 S 71.25 W, making 10 knots due east at second 20.
const (
	classA       = "AIVDM,1,1,,A,13P7@hOP1TrqmvQdm<H3Q2laP000,0"
	classB       = "AIVDM,1,1,,A,B3P7@h@0I6fMO`K=C60pCwb00000,0"
	classBNamed  = "AIVDM,1,1,,A,C3P7@h@0I6fMO`K=C60pCwb0>T:k0@:TNL0000000000BPP21100,0"
	longRange    = "AIVDM,1,1,,A,K3P7@hCuI0eRv55`,0"
	voyageFirst  = "AIVDM,2,1,0,A,53P7@h@00003848?<00M8EV0PE8tp00000000016O@jDD000000000000000,0"
	voyageSecond = "AIVDM,2,2,0,A,00000000000,2"
	staticName   = "AIVDM,1,1,,A,H3P7@h@M8EV0PE8tp00000000000,0"
	staticRest   = "AIVDM,1,1,,A,H3P7@hDU0000000j123k00104220,0"
	noPosition   = "AIVDM,1,1,,A,13P7@hOP00<tSF0l4Q@00001P000,0"
	baseStation  = "AIVDM,1,1,,A,43P7@hAs8@P00JqmvQdm<H000000,0"
	elsewhere    = "AIVDM,1,1,,A,13P7@hOP?w04Tv0LW3P>400aP000,0" // the same MMSI at 50 N 1 E, speed and course unknown
	activeBeacon = "AIVDM,1,1,,A,1>M;`h>P0<JqmvQdm<H1T?vaP000,0"
	boundFirst   = "AIVDM,2,1,0,A,53P7@h@2:N2T000000000000000000000000000001J0>0000=EPC40DPBDk,0"
	boundSecond  = "AIVDM,2,2,0,A,h0000000000,2"
	buoy         = "AIVDM,1,1,,A,E>o3GfNS0Ta;PdP000000000000=Lrw@nJV<000000:00000000000000000,4"
	virtualBuoy  = "AIVDM,1,1,,A,E>o3c@Nca2QUP00000000000000=Lrw@nJV<000000:01000000000000000,4"

	minuteMs = 1_800_000_000_000 // 2027-01-15 08:00
	fixMs    = minuteMs + 20_000
)

func summed(start, body string) string {
	return fmt.Sprintf("%s%s*%02X", start, body, nmea.Checksum([]byte(body)))
}

func line(body string) []byte { return []byte(summed("!", body)) }

func tagged(tags, body string) []byte { return []byte(summed(`\`, tags) + summed(`\!`, body)) }

func nothing(t *testing.T, r *Reader, frame []byte, arrivedMs int64) {
	t.Helper()
	if fixes, err := r.Read(frame, arrivedMs); fixes != nil || err != nil {
		t.Errorf("%s gives %v and %v, want nothing", frame, fixes, err)
	}
}

func TestEachKindOfPositionReport(t *testing.T) {
	for _, body := range []string{classA, classB, classBNamed, longRange} {
		f := fixtest.One(t, NewReader(true), line(body), fixMs+1000)
		if f.Lat != -33.5 || f.Lon != -71.25 || f.MMSI != 235000001 || f.Label != "235000001" || f.TimeMs != fixMs {
			t.Errorf("%s is read as %+v", body, f)
		}
		fixtest.Near(t, "east speed", f.Ve, 5.1444, 1e-4)
		fixtest.Near(t, "north speed", f.Vn, 0, 1e-9)
	}
	for _, body := range []string{noPosition, baseStation, "GPGGA,1"} {
		nothing(t, NewReader(true), line(body), fixMs)
	}
}

func TestADoubtfulTimeStretchesTheEllipseAlongTheCourse(t *testing.T) {
	for _, delayMs := range []int64{15_000, -15_000} {
		f := fixtest.One(t, NewReader(true), line(classA), fixMs+delayMs)
		if reachM := math.Sqrt(f.Cov[gaussian.EE]); f.TimeMs != fixMs+delayMs-1000 || reachM < 15*f.Ve || f.Cov[gaussian.NN] > 15*15 {
			t.Errorf("a message %d ms after its second is read as %+v", delayMs, f)
		}
	}
}

func TestTheNetworksTimeGoesBeforeTheArrivals(t *testing.T) {
	const anHourLaterMs = minuteMs + 3_600_000
	reader := NewReader(true)
	nothing(t, reader, []byte(summed("$", "PGHP,1,2027,1,15,8,0,21,5,219,,2190064,1,5D")), anHourLaterMs)
	for i, frame := range [][]byte{line(classA), tagged("s:x,c:1800000021005", classA), append(line(classA), ",r3,1800000021.005"...)} {
		if f := fixtest.One(t, reader, frame, anHourLaterMs); f.TimeMs != fixMs || f.SentMs/10 != (fixMs+1005)/10 {
			t.Errorf("way %d gives the times %d and %d", i, f.TimeMs, f.SentMs)
		}
	}
	if _, err := reader.Read(line(classA), fix.Untimed); !errors.Is(err, fix.ErrUntimed) {
		t.Errorf("a $PGHP is used twice: %v", err)
	}
}

func TestParticularsJoinThePosition(t *testing.T) {
	reader := NewReader(true)
	fixtest.One(t, reader, line(classA), fixMs)
	nothing(t, reader, tagged("g:1-2-7,s:north,c:1800000025", voyageFirst), fix.Untimed)
	nothing(t, reader, tagged("g:1-2-8,s:south,c:1800000025", "AIVDM,2,1,0,A,5000,0"), fix.Untimed)
	named := fixtest.One(t, reader, tagged("g:2-2-7", voyageSecond), fix.Untimed)
	want := api.Particulars{
		Name: "GREY HERON", CallSign: "2ABC3", ShipType: 70, LengthM: 300, BeamM: 40, ToBowM: 250, ToSternM: 50, ToPortM: 20, ToStarboardM: 20,
	}
	if *named.Particulars != want || named.TimeMs != fixMs {
		t.Errorf("read %+v at %d", named.Particulars, named.TimeMs)
	}

	reader = NewReader(true)
	nothing(t, reader, line(staticName), fixMs)
	nothing(t, reader, line(staticRest), fixMs)
	want = api.Particulars{Name: "GREY HERON", CallSign: "2ABC3", ShipType: 37, LengthM: 12, BeamM: 4, ToBowM: 8, ToSternM: 4, ToPortM: 2, ToStarboardM: 2}
	if f := fixtest.One(t, reader, line(classB), fixMs); *f.Particulars != want {
		t.Errorf("class B is read as %+v", f.Particulars)
	}
	want.CallSign = ""
	if f := fixtest.One(t, NewReader(true), line(classBNamed), fixMs); *f.Particulars != want {
		t.Errorf("the extended report is read as %+v", f.Particulars)
	}
}

func TestABeaconKeepsItsStatusAndIsHeldBetweenItsBursts(t *testing.T) {
	f := fixtest.One(t, NewReader(false), line(activeBeacon), fixMs)
	if f.MMSI != 970123456 || f.Status != api.Some[uint8](14) || f.HeadingDeg.Given || f.HoldMs < 150_000 {
		t.Errorf("read %+v", f)
	}
}

func TestTheVoyageAndTheHeadingAreRead(t *testing.T) {
	reader := NewReader(false)
	fixtest.One(t, reader, line(classA), fixMs)
	nothing(t, reader, line(boundFirst), fixMs)
	f := fixtest.One(t, reader, line(boundSecond), fixMs)
	want := api.Particulars{LengthM: 90, BeamM: 14, IMO: 9074729, Destination: "VALPARAISO", DraughtM: 5.3} // it does not say where its antenna is
	if *f.Particulars != want || f.HeadingDeg != api.Some(90.0) {
		t.Errorf("read %+v, %+v", f, f.Particulars)
	}
}

func TestOnlyRealAidsAreReadAndOnlyOnRequest(t *testing.T) {
	if f := fixtest.One(t, NewReader(true), line(buoy), fixMs); f.Lat != -33.5 || f.Lon != -71.25 || f.Particulars.Name != "FAIRWAY" {
		t.Errorf("read %+v", f)
	}
	nothing(t, NewReader(false), line(buoy), fixMs)
	nothing(t, NewReader(true), line(virtualBuoy), fixMs)
}

func TestAVesselThatKeepsItsPlaceIsNotExpectedToLeaveUnheard(t *testing.T) {
	var h holder
	for i, c := range []struct{ northM, knots, leastM, mostM float64 }{
		{0, 0, 100, 120}, {2, 0.1, 20, 30}, {-1, 0, 20, 30}, {30, 0.3, 40, 50}, {30, 0, 20, 30}, {30, 1, 500, 2000}, {30, 0, 100, 120},
	} {
		p := position{lat: 50 + c.northM/111_000, speed: c.knots * nmea.MetresPerSecondPerKnot, second: 20}
		h.follow(p, fixMs+int64(i)*180_000)
		f := h.fix()
		if sigmaM := math.Sqrt(f.Reckon(f.TimeMs + 180_000).Cov[gaussian.NN]); sigmaM < c.leastM || sigmaM > c.mostM {
			t.Errorf("three minutes after fix %d, sigma is %.0f m", i, sigmaM)
		}
	}
}

func TestTwoVesselsWithOneMMSIKeepTheirOwnLabels(t *testing.T) {
	reader := NewReader(true)
	for i, body := range []string{classA, elsewhere, classA, elsewhere} {
		if f := fixtest.One(t, reader, line(body), fixMs); f.Label != []string{"235000001", "235000001-2"}[i%2] {
			t.Errorf("message %d has the label %s", i, f.Label)
		}
	}
}

func TestBadSentencesAreRefused(t *testing.T) {
	for body, complaint := range map[string]string{
		voyageSecond:                  "missing",
		"AIVDM,1,1,,A,13P7@hOP1Trq,0": "only 72 bits",
		"AIVDM,1,1,,A,,5":             "only 0 bits",
		"AIVDM,1,1,,A,13P7~,0":        "character",
		"AIVDM,1,2,,A,13P7,0":         "no sense",
		"PGHP,1,2027,13,1,0,0,0,0":    "not a time",
	} {
		if _, err := NewReader(true).Read(line(body), fixMs); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%s gives %v, want a complaint about %q", body, err, complaint)
		}
	}
	reader := NewReader(true)
	nothing(t, reader, line(voyageFirst), fixMs)
	for range nmea.PartsWithinSentences {
		nothing(t, reader, line(baseStation), fixMs)
	}
	if _, err := reader.Read(line(voyageSecond), fixMs); !errors.Is(err, nmea.ErrLostPart) {
		t.Errorf("a part is joined to one from long before: %v", err)
	}
}

func TestRecordedSamplesOfTagBlocksAndEveryType(t *testing.T) {
	for name, want := range map[string]int{"tagblock.nmea": 3, "typeexamples.nmea": 3} {
		text, err := os.ReadFile(realdata.Need(t, realdata.AISTypes+"/"+name))
		if err != nil {
			t.Fatal(err)
		}
		reader, found := NewReader(false), 0
		for frame := range strings.Lines(string(text)) {
			fixes, err := reader.Read([]byte(frame), fix.Untimed)
			if err != nil {
				t.Errorf("%s: %v", frame, err)
			}
			fixtest.Sound(t, fixes)
			found += len(fixes)
		}
		if found != want {
			t.Errorf("%s gives %d fixes, want %d", name, found, want)
		}
	}
}

// The checksums are added here, or the fuzzer would seldom get past them. A tab ends a tag block.
func FuzzRead(f *testing.F) {
	f.Add(strings.Join([]string{classA, "g:1-2-7,c:1800000025\t" + voyageFirst, "g:2-2-7\t" + voyageSecond, elsewhere}, "\n"))
	f.Add(strings.Join([]string{"PGHP,1,2027,1,15,8,0,21,5", classB, staticName, staticRest, classBNamed, longRange}, "\n"))
	f.Fuzz(func(t *testing.T, bodies string) {
		reader := NewReader(true)
		for body := range strings.SplitSeq(bodies, "\n") {
			frame := line(body)
			if tags, rest, found := strings.Cut(body, "\t"); found {
				frame = tagged(tags, rest)
			}
			fixes, _ := reader.Read(frame, fixMs)
			fixtest.Sound(t, fixes)
		}
	})
}

func TestTheOlderGroupTagJoinsAMessagesParts(t *testing.T) {
	reader := NewReader(true)
	fixtest.One(t, reader, line(classA), fixMs)
	nothing(t, reader, tagged("1G2:12,s:base7,c:1800000025", voyageFirst), fix.Untimed)
	if named := fixtest.One(t, reader, tagged("2G2:12", voyageSecond), fix.Untimed); named.Particulars.Name != "GREY HERON" {
		t.Errorf("read %+v", named.Particulars)
	}
}
