package asterix

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"maps"
	"math"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/fix/fixtest"
	"coastpic/internal/tracking/gaussian"
)

// libasterix encoded this: the first, tentative message of track 7 of system 1.2, 100.5 s after midnight,
// at 50.5 N 1.2 W, with sigmas of 10 m and 20 m and a covariance of −25 m², among I062/380, 270, 510 and SP.
var outsideBlock, _ = hex.DecodeString("3e004d991d018d020102003240008fa4fafffc963001400200000000000000000000000000000000" +
	"0000000000000000000000000000000703200504000003000004c000140028fff604616263")

const arrivalMs = 20_000*fix.DayMs + 101_000

func TestABlockFromAnotherEncoder(t *testing.T) {
	f := fixtest.One(t, NewReader(Typical), outsideBlock, arrivalMs)
	if f.Label != "1.2.7" || f.TimeMs != arrivalMs-500 || !f.Begins || f.Ends || f.Existence != tentativeExistence || f.Cov[gaussian.EN] != -50 {
		t.Errorf("read %+v", f)
	}
	fixtest.Near(t, "latitude", f.Lat, 50.5, DegreesPerUnit)
	fixtest.Near(t, "longitude", f.Lon, -1.2, DegreesPerUnit)
	fixtest.Near(t, "north sigma", math.Sqrt(f.Cov[gaussian.NN]/2), 21, 0.5)
}

func TestAgeHeadingAndSizeComeBack(t *testing.T) {
	track := api.Track{SeenMs: arrivalMs - 2400, HeadingDeg: api.Some(359.0), Particulars: &api.Particulars{LengthM: 300, BeamM: 40}}
	track.Cov = [10]float64{0: 100, 4: 100, 7: 1, 9: 1}
	f := fixtest.One(t, NewReader(Typical), Blocks(Identity{}, []Update{{Track: &track, TimeMs: arrivalMs}}, 1400)[0], arrivalMs)
	if want := (api.Particulars{LengthM: longestM, BeamM: 40}); f.UnseenMs != 2500 || f.HeadingDeg != api.Some(0.0) || *f.Particulars != want {
		t.Errorf("read %+v, %+v", f, f.Particulars)
	}
}

func TestTheGreatestLengthIsNotTakenForExact(t *testing.T) {
	read := func(lengthM uint32) api.Particulars {
		track := api.Track{SeenMs: arrivalMs, Particulars: &api.Particulars{LengthM: lengthM}}
		track.Cov = [10]float64{0: 100, 4: 100, 7: 1, 9: 1}
		return *fixtest.One(t, NewReader(Typical), Blocks(Identity{}, []Update{{Track: &track, TimeMs: arrivalMs}}, 1400)[0], arrivalMs).Particulars
	}
	if got := read(300); !got.MayBeLonger() {
		t.Errorf("a ship of 300 m is passed on as %+v, with nothing to say that it may be longer", got)
	}
	if got := read(126); got.MayBeLonger() {
		t.Errorf("a ship of 126 m is passed on as %+v, which may be longer", got)
	}
}

func TestABlockThatIsCutShortGivesNoTrack(t *testing.T) {
	for length := headerBytes + 1; length < len(outsideBlock); length++ {
		short := bytes.Clone(outsideBlock[:length])
		short[2] = byte(length)
		if fixes, err := NewReader(Typical).Read(short, arrivalMs); fixes != nil || err == nil {
			t.Errorf("its first %d bytes give %v and %v", length, fixes, err)
		}
	}
}

// A sender that rounds every figure towards zero, and keeps quiet about what it cannot send, has
// still not made us more certain than it was.
func TestTheCovarianceCoversTheSendersWhateverItsCorrelations(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sender gaussian.Matrix
		for range rapid.IntRange(1, 4).Draw(t, "rank") {
			x := rapid.SliceOfN(rapid.Float64Range(-1, 1), 4, 4).Draw(t, "error")
			sender.AddOuter(1, &gaussian.Vector{E: 300 * x[0], N: 300 * x[1], U: 5 * x[2], V: 5 * x[3]})
		}
		units := func(entry int, unit float64) int {
			return int(math.Copysign(math.Sqrt(math.Abs(sender[entry])), sender[entry]) / unit)
		}
		east, north, cross := units(gaussian.EE, MetresPerUnit), units(gaussian.NN, MetresPerUnit), units(gaussian.EN, MetresPerUnit)
		stated := Record{
			PositionSigmas: {byte(east >> 8), byte(east), byte(north >> 8), byte(north)},
			VelocitySigmas: {byte(units(gaussian.UU, VelocityPerUnit)), byte(units(gaussian.VV, VelocityPerUnit))},
		}
		if rapid.Bool().Draw(t, "states the covariance") {
			stated[PositionCross] = []byte{byte(cross >> 8), byte(cross)}
		}
		var f fix.Fix
		Typical.assess(&f, Record{Velocity: make([]byte, 4), Accuracies: stated.join()})
		spare := gaussian.Matrix(f.Cov)
		if spare.AddScaled(-(1 - 1e-9), &sender); !spare.PositiveDefinite() {
			t.Fatalf("%v is read as %v", sender, f.Cov)
		}
	})
}

func FuzzRead(f *testing.F) {
	f.Add(outsideBlock)
	f.Add(append([]byte{65, 0, 4, 0}, outsideBlock...))
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader, blocks, read := NewReader(Typical), bufio.NewScanner(bytes.NewReader(stream)), 0
		blocks.Buffer(nil, 1<<17)
		for blocks.Split(ScanBlocks); blocks.Scan(); read += len(blocks.Bytes()) {
			fixes, _ := reader.Read(blocks.Bytes(), arrivalMs)
			fixtest.Sound(t, fixes)
		}
		if read != len(stream) {
			t.Errorf("the feed stops after %d of %d bytes: %v", read, len(stream), blocks.Err())
		}
	})
}

func TestOnlyVesselsThatARadarHasMeasuredAreRead(t *testing.T) {
	const read = fix.Reason(-1)
	code, fast := []byte{0x0e, 0}, wholeNumbers(2, 45/VelocityPerUnit, 0)
	for name, c := range map[string]struct {
		items Record
		want  fix.Reason
	}{
		"a racing boat":              {Record{Velocity: fast}, read},
		"a warship's transponder":    {Record{ModeThreeCode: code, FlightLevel: {0, 0}}, read},
		"a helicopter":               {Record{Velocity: fast, ModeThreeCode: code, FlightLevel: {0, 80}}, fix.Aircraft},
		"one that hovers":            {Record{FlightLevel: {0, 20}}, fix.Aircraft},
		"one that states no height":  {Record{Velocity: fast, ModeThreeCode: code}, fix.Aircraft},
		"a broadcast, by its status": {Record{Status: {1, 1, 1, 0x40}}, read},
		"one that only coasts":       {Record{Status: {1, 1, 1, 0xc0}}, fix.Unmeasured},
		"one that nothing has seen":  {Record{UpdateAges: Record{RadarAge: {255}, 5: {10, 0}}.join()}, fix.Unmeasured},
		"a broadcast from a berth":   {Record{UpdateAges: Record{RadarAge: {255}, 5: {2, 0}}.join()}, read},
		"a transponder long unheard": {Record{UpdateAges: Record{RadarAge: {255}, 3: {255}}.join()}, fix.Unmeasured},
		"a broadcast, by its ages":   {Record{UpdateAges: Record{RadarAge: {255}, 5: {0, 2}}.join()}, read},
		"one that radar bears out":   {Record{UpdateAges: Record{RadarAge: {10}, 5: {0, 2}}.join()}, read},
	} {
		record := Update{Track: &api.Track{State: api.State{Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}}}, TimeMs: arrivalMs}.record(Identity{})
		maps.Copy(record, c.items)
		reader, bytes := NewReader(Typical), record.join()
		fixes, err := reader.Read(append([]byte{Category, 0, byte(headerBytes + len(bytes))}, bytes...), arrivalMs)
		if err != nil || (len(fixes) == 1) != (c.want == read) || c.want != read && reader.Omissions[c.want].Load() != 1 {
			t.Errorf("%s gives %d fixes and %v", name, len(fixes), err)
		} else if c.want == read && fixes[0].IsViaAIS() != strings.HasPrefix(name, "a broadcast") {
			t.Errorf("%s has the label %s", name, fixes[0].Label)
		}
	}
}

func TestATrackWithOnlyAnotherSensorsAgeIsNoEcho(t *testing.T) {
	track := api.Track{SeenMs: arrivalMs, State: api.State{Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}}}
	record := Update{Track: &track, TimeMs: arrivalMs}.record(Identity{})
	const radar, other = 0x40, 0x04
	for sensor, viaAIS := range map[byte]bool{radar: false, other: true} {
		if f := fixtest.One(t, NewReader(Typical), blockOf(62, record, Record{UpdateAges: {sensor, 4}}), arrivalMs); f.IsViaAIS() != viaAIS {
			t.Errorf("the age of sensor %#x gives %s", sensor, f.Label)
		}
	}
}
