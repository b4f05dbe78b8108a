package ivef

import (
	"bufio"
	"bytes"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/fix/fixtest"
	"coastpic/internal/tracking/gaussian"
)

const nowMs = 1_798_761_600_000

// foreign is in the style of another system: a prefix, a whole picture in one message, and a name in Latin-1.
const foreign = `<?xml version="1.0" encoding="ISO-8859-1"?>
<iv:MSG_IVEF xmlns:iv="http://www.iala-to-be-confirmed.org/XMLSchema/IVEF/0.2.4"><iv:Header MsgRefId="x" Version="0.2.4"/><iv:Body><iv:ObjectDatas>
 <iv:ObjectData>
  <iv:TrackData COG="90.0" SOG="5.0" Id="7" SourceName="port" UpdateTime="2027-01-01T00:00:00.000Z" TrackStatus="1" Length="120.4">
   <iv:Pos Lat="50.75" Long="-1.22" EstAccLat="10" EstAccLong="20"/><iv:NavStatus Value="13"/>
  </iv:TrackData>
  <iv:VesselData Id="1" SourceName="port" SourceType="1" UpdateTime="2027-01-01T00:00:00Z"><iv:Identifier MMSI="235000001" Name="S` + "\xd8" + `REN"/></iv:VesselData>
 </iv:ObjectData>
 <iv:ObjectData><iv:TrackData Id="8" SourceName="port" UpdateTime="2027-01-01T00:00:00Z" TrackStatus="1"><iv:Pos Lat="fifty" Long="1"/></iv:TrackData></iv:ObjectData>
 <iv:ObjectData><iv:TrackData Id="7" SourceName="port" UpdateTime="2027-01-01T00:00:01" TrackStatus="2"><iv:Pos Lat="50.75" Long="-1.22"/></iv:TrackData></iv:ObjectData>
 <iv:ObjectData><iv:TrackData Id="7" SourceName="port" UpdateTime="2027-01-01T01:00:02+01:00" TrackStatus="3"/></iv:ObjectData>
</iv:ObjectDatas></iv:Body></iv:MSG_IVEF>
`

func readAll(t *testing.T, r *Reader, stream []byte) (fixes []fix.Fix, refused int) {
	frames := bufio.NewScanner(bytes.NewReader(stream))
	frames.Buffer(nil, 2*LongestFrameBytes)
	for frames.Split(ScanFrames); frames.Scan(); {
		read, err := r.Read(frames.Bytes(), nowMs)
		if fixes = append(fixes, read...); err != nil {
			refused++
		}
	}
	if fixtest.Sound(t, fixes); frames.Err() != nil {
		t.Fatal(frames.Err())
	}
	return fixes, refused
}

func TestAnotherSystemsPictureIsReadAroundABadTrack(t *testing.T) {
	fixes, refused := readAll(t, NewReader(100, 1.5), []byte(foreign))
	if len(fixes) != 3 || refused != 1 {
		t.Fatalf("read %+v, and refused %d", fixes, refused)
	}
	first, coasting, last := fixes[0], fixes[1], fixes[2]
	if first.Label != "port.7" || first.TimeMs != nowMs || first.Status != api.Some[uint8](activeBeacon) || *first.Particulars != (api.Particulars{Name: "S?REN", LengthM: 120}) {
		t.Errorf("the first is %+v, %+v", first, first.Particulars)
	}
	fixtest.Near(t, "its speed east", first.Ve, 5, 1e-9)
	fixtest.Near(t, "its sigma east", math.Sqrt(first.Cov[gaussian.EE]), 41.4, 0.1)
	if !coasting.Coasting || coasting.MMSI != 235000001 || coasting.Cov[gaussian.NN] < 300*300 || coasting.Cov[gaussian.UU] < fix.UnknownSpeed*fix.UnknownSpeed {
		t.Errorf("the second is %+v", coasting)
	}
	if !last.Ends || last.TimeMs != nowMs+2000 {
		t.Errorf("the last is %+v", last)
	}
}

// readForeign reads one track of another system's.
func readForeign(t *testing.T, motion, status, name string) fix.Fix {
	t.Helper()
	const form = `<ObjectData><TrackData %s Id="7" UpdateTime="2027-01-01T00:00:00Z" TrackStatus="1"><Pos Lat="50.75" Long="-1.22"/>%s</TrackData>` +
		`<VesselData SourceType="1"><Identifier %s/></VesselData></ObjectData>`
	return fixtest.One(t, NewReader(100, 1.5), fmt.Appendf(nil, form, motion, status, name), nowMs)
}

func TestAShipThatIsTimedByItsBroadcastsIsHeldUntilTheNext(t *testing.T) {
	for motion, intervalMs := range map[string]int64{`SOG="0.1" COG="10"`: 180_000, `SOG="4" COG="10"`: 30_000, ``: 180_000} {
		if f := readForeign(t, motion, "", `MMSI="235000001"`); !f.IsCurrent(nowMs + intervalMs) {
			t.Errorf("with %q it is held for %d ms", motion, f.HoldMs)
		}
	}
	if f := readForeign(t, `SOG="0" COG="0"`, "", ""); f.IsCurrent(nowMs + 30_000) {
		t.Errorf("an echo is held for %d ms", f.HoldMs)
	}
}

func TestABadNameCostsNoVessel(t *testing.T) {
	for _, name := range []string{`IMO="IMO 9074729"`, `IMO="-1"`, `Name="R & R"`} {
		if f := readForeign(t, "", "", `MMSI="235000001" `+name); f.MMSI != 235000001 || name == `IMO="IMO 9074729"` && f.Particulars.IMO != 9074729 {
			t.Errorf("with %s, read %+v", name, f)
		}
	}
}

func TestAnEmptySpeedIsUnknown(t *testing.T) {
	f := readForeign(t, `SOG="" COG="" Heading="" Length=""`, "", "")
	if f.Cov[gaussian.UU] < fix.UnknownSpeed*fix.UnknownSpeed || f.HeadingDeg.Given || f.Particulars != nil {
		t.Errorf("read %+v", f)
	}
}

func TestNoSpeedHidesACallForHelp(t *testing.T) {
	for status, name := range map[string]string{`<NavStatus Value="13"/>`: `MMSI="235000001"`, "": `MMSI="972000001"`} {
		if f := readForeign(t, `SOG="102.3" COG="360"`, status, name); f.Vn != 0 || f.Cov[gaussian.VV] < fix.UnknownSpeed*fix.UnknownSpeed {
			t.Errorf("read %+v", f)
		}
	}
}

func TestATrackThatHasCoastedIsNotTakenForTheNeighbours(t *testing.T) {
	n := Neighbour{Site: "south"}
	for second, sources := range [][]api.Source{{{Site: "ours"}}, nil, {{Site: "ours"}}} {
		updates := []Update{{Track: &api.Track{Sources: sources}, Number: 3}}
		if n.Mark(updates, nowMs+1000*int64(second)); updates[0].Returned != (sources == nil) {
			t.Errorf("at %d s, the mark is %v", second, updates[0].Returned)
		}
	}
}

func ship() *api.Track {
	track := &api.Track{ID: "7K2M9Q", Existence: 0.9, MMSI: 235000001, SeenMs: nowMs - 2400, Status: api.Some[uint8](6), Particulars: &api.Particulars{Name: `<A & "B">`}}
	track.State = api.State{Lat: 50.7512345, Lon: -1.2, Ve: 4.1, Vn: -0.7, Cov: [10]float64{400, 35, 40, 3, 900, 4, 85, 9, 0.2, 16}}
	return track
}

func TestOurOwnTrackArrivesUnrounded(t *testing.T) {
	sent := ship()
	f := fixtest.One(t, NewReader(100, 1.5), AppendUpdate(nil, Update{Track: sent, TimeMs: nowMs, Number: 3}), nowMs)
	if f.State != sent.State || f.UnseenMs != 2400 || f.MMSI != sent.MMSI || f.Status != sent.Status || *f.Particulars != *sent.Particulars || f.IsViaAIS() {
		t.Errorf("read %+v", f)
	}
}

func TestWhatMayBeOurOwnOrIsNoEchoIsHearsay(t *testing.T) {
	for name, c := range map[string]struct {
		change         func(*Update)
		hearsay, named bool
	}{
		"returned":                 {func(u *Update) { u.Returned = true }, true, true},
		"only a broadcast":         {func(u *Update) { u.Flags, u.Status = api.Unconfirmed, api.Some[uint8](0) }, true, true},
		"a broadcast for help":     {func(u *Update) { u.Flags = api.Unconfirmed }, false, true},
		"switched off":             {func(u *Update) { u.Flags = api.Dark }, false, false},
		"moored, and seldom heard": {func(u *Update) { u.SeenMs, u.Status = nowMs-170_000, api.Some[uint8](5) }, true, true},
	} {
		u := Update{Track: ship(), TimeMs: nowMs, Number: 3}
		c.change(&u)
		if f := fixtest.One(t, NewReader(100, 1.5), AppendUpdate(nil, u), nowMs); f.IsViaAIS() != c.hearsay || (f.MMSI != 0) != c.named || u.Returned && f.Status.Given {
			t.Errorf("%s: read %+v", name, f)
		}
	}
}

var tagged = regexp.MustCompile(`<TaggedItem .*</TaggedItem>`)

func TestTheStandardFieldsAloneClaimNoMoreThanTheTrack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sent := ship()
		sent.Ve, sent.Vn, sent.Cov = rapid.Float64Range(-20, 20).Draw(t, "ve"), rapid.Float64Range(-20, 20).Draw(t, "vn"), [10]float64{0: 1, 4: 1, 7: 0.01, 9: 0.01}
		for range rapid.IntRange(1, 4).Draw(t, "rank") {
			x := rapid.SliceOfN(rapid.Float64Range(-1, 1), 4, 4).Draw(t, "error")
			(*gaussian.Matrix)(&sent.Cov).AddOuter(1, &gaussian.Vector{E: 300 * x[0], N: 300 * x[1], U: 5 * x[2], V: 5 * x[3]})
		}
		fixes, err := NewReader(1, 0.01).Read(tagged.ReplaceAll(AppendUpdate(nil, Update{Track: sent, TimeMs: nowMs}), nil), nowMs)
		if err != nil {
			t.Fatal(err)
		}
		spare := gaussian.Matrix(fixes[0].Cov)
		if spare.AddScaled(-1, (*gaussian.Matrix)(&sent.Cov)); !spare.PositiveDefinite() {
			t.Fatalf("%v is read as %v", sent.Cov, fixes[0].Cov)
		}
	})
}

func TestOnlyAWorkingSendersStatusShowsAnEmptySea(t *testing.T) {
	working, blind := AppendStatus(nil, true, 0), AppendStatus(nil, false, 3)
	if _, refused := readAll(t, NewReader(100, 1.5), slices.Concat(working, blind, []byte("$RAHBT,5,A,1*00\r\n"))); refused != 2 {
		t.Errorf("%d frames are refused, want the blind sender's and the sentence", refused)
	}
	if !ShowsLife(working) || ShowsLife(blind) || ShowsLife(Login{"a", "b"}.Request()) {
		t.Error("the wrong frames show life")
	}
}

func TestOnlyTheRightLoginIsServed(t *testing.T) {
	right := Login{"north", `p&ss:"word`}
	for _, given := range []Login{right, {"north", "p"}, {"south", right.Password}, {}} {
		verdict, refusal := right.Judge(given.Request())
		request, ended := Answer(verdict)
		if (refusal == nil) != (given == right) || (ended == nil) != (given == right) || strings.Contains(string(request), "<ServiceRequest>") != (given == right) {
			t.Errorf("%v gets %s, and answers %s: %v, %v", given, verdict, request, refusal, ended)
		}
	}
	if _, refusal := right.Judge(AppendStatus(nil, true, 0)); refusal == nil {
		t.Error("a reader is let in without a login")
	}
}

func TestAPingIsAnsweredByItsID(t *testing.T) {
	pong, err := Answer([]byte(`<MSG_IVEF><Header MsgRefId="{the id}"/><Body><Ping TimeStamp="2027-01-01T00:00:00Z"/></Body></MSG_IVEF>`))
	if err != nil || !strings.Contains(string(pong), `<Pong ResponseOn="{the id}"`) {
		t.Errorf("the answer is %s: %v", pong, err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte(foreign))
	f.Add(AppendUpdate(Login{"a", "b"}.Request(), Update{Track: ship(), TimeMs: nowMs}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		readAll(t, NewReader(100, 1.5), stream)
		_, _ = Answer(stream)
	})
}

func BenchmarkWriteATrack(b *testing.B) {
	for u := (Update{Track: ship(), TimeMs: nowMs}); b.Loop(); {
		AppendUpdate(nil, u)
	}
}

func BenchmarkReadATrack(b *testing.B) {
	message, r := AppendUpdate(nil, Update{Track: ship(), TimeMs: nowMs}), NewReader(100, 1.5)
	for b.Loop() {
		for rest := message; len(rest) > 1; {
			length, frame, _ := ScanFrames(rest, false)
			_, _ = Answer(frame)
			if fixes, _ := r.Read(frame, nowMs); fixes == nil {
				ShowsLife(frame)
			}
			rest = rest[length:]
		}
	}
}

// E-1100.
func TestEachSourcesRecordOfAVesselIsKept(t *testing.T) {
	const form = `<ObjectData><TrackData Id="7" UpdateTime="2027-01-01T00:00:00Z" TrackStatus="1"><Pos Lat="50.75" Long="-1.22"/></TrackData>%s</ObjectData>`
	r := NewReader(100, 1.5)
	for _, c := range []struct {
		record string
		mmsi   uint32
		want   api.Particulars
	}{
		{`<VesselData SourceType="2"><Identifier MMSI="235000009" Name="HERON"/></VesselData>`, 0, api.Particulars{Name: "HERON"}},
		{`<VesselData SourceType="1"><Identifier MMSI="-1" Name="GREY HERON"/></VesselData>`, 0, api.Particulars{Name: "GREY HERON"}},
		{`<VesselData SourceType="4"><Identifier MMSI="235000001" Name="GREY HERON"/></VesselData>`, 235000001, api.Particulars{Name: "GREY HERON"}},
		{`<VesselData SourceType="3"><Construction Length="80" Width="12"/></VesselData>`, 235000001, api.Particulars{Name: "GREY HERON", LengthM: 80, BeamM: 12}},
	} {
		if f := fixtest.One(t, r, fmt.Appendf(nil, form, c.record), nowMs); f.MMSI != c.mmsi || f.Particulars == nil || *f.Particulars != c.want {
			t.Errorf("after %s it is %d, %+v", c.record, f.MMSI, f.Particulars)
		}
	}
}
