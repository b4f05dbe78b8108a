package asterix

import (
	"errors"
	"maps"
	"math"
	"testing"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/fix/fixtest"
	"coastpic/internal/formats/radar"
)

func blockOf(category byte, record, changes Record) []byte {
	maps.Copy(record, changes)
	maps.DeleteFunc(record, func(_ Item, value []byte) bool { return value == nil })
	joined := record.join()
	return append([]byte{category, 0, byte(headerBytes + len(joined))}, joined...)
}

// dueEast is track 33, two miles east of its radar and at rest, 100 s after midnight.
func dueEast(changes Record) []byte {
	return blockOf(radarTracks, Record{Source: {1, 2}, 2: {0, 50, 0}, 3: {0x20}, 4: {2, 0, 0x40, 0}, 11: {0, 33}, 13: {0, 0, 0, 0}, 14: {0x20}}, changes)
}

func northMarker(system byte, lat, lon float64) []byte {
	return blockOf(radarService, Record{Source: {1, system}, 2: {1}, 11: append([]byte{0, 0}, wholeNumbers(3, lat/180*(1<<23), lon/180*(1<<23))...)}, nil)
}

func readerAt(lat, lon float64) *Reader {
	sensor := Typical
	sensor.Radar.Lat, sensor.Radar.Lon = lat, lon
	return NewReader(sensor)
}

func TestEachRadarOfAFeedIsMeasuredFromItsOwnAntenna(t *testing.T) {
	r := readerAt(50, -1)
	if _, err := r.Read(northMarker(3, -33, -71), arrivalMs); err != nil {
		t.Fatal(err)
	}
	for system, antenna := range map[byte]api.State{2: {Lat: 50, Lon: -1}, 3: {Lat: -33, Lon: -71}} {
		f := fixtest.One(t, r, dueEast(Record{Source: {1, system}}), arrivalMs)
		eastM, northM := fix.Offset(&antenna, &f.State)
		fixtest.Near(t, "the error", math.Hypot(eastM-2*1852, northM), 0, 3)
	}
}

func TestWhatCannotBePlacedIsRefusedByName(t *testing.T) {
	plot := dueEast(Record{11: nil})
	for want, c := range map[error]struct {
		reader *Reader
		blocks [][]byte
	}{
		errNoAntenna:    {NewReader(Typical), [][]byte{northMarker(2, 0, 0), dueEast(nil)}},
		errOnlyPlots:    {readerAt(50, -1), [][]byte{plot}},
		errSharedFeed:   {readerAt(50, -1), [][]byte{dueEast(nil), dueEast(Record{Source: {1, 3}}), dueEast(nil), dueEast(nil)}},
		radar.ErrMoving: {readerAt(50, -1), [][]byte{northMarker(2, 50, -1), northMarker(2, 50.002, -1), dueEast(nil)}},
		errOutOfService: {readerAt(50, -1), [][]byte{blockOf(radarService, Record{Source: {1, 2}, 6: {0x80, 0x80}}, nil)}},
	} {
		var fixes []fix.Fix
		var err error
		for _, block := range c.blocks {
			fixes, err = c.reader.Read(block, arrivalMs)
		}
		if len(fixes) > 0 || !errors.Is(err, want) {
			t.Errorf("%v and %v, want the error %v", fixes, err, want)
		}
	}
}

func TestARadarsOtherTargetsAreCounted(t *testing.T) {
	for why, changes := range map[fix.Reason]Record{
		fix.Plot: {11: nil}, fix.Unreal: {3: {0x30}}, fix.Aircraft: {6: {0, 80}}, fix.Unmeasured: {3: {0x40}},
	} {
		r := readerAt(50, -1)
		fixtest.One(t, r, dueEast(nil), arrivalMs)
		if fixes, err := r.Read(dueEast(changes), arrivalMs); len(fixes) > 0 || err != nil || r.Omitted()[why].Load() != 1 {
			t.Errorf("%v gives %v and %v, and is counted %d times", changes, fixes, err, r.Omitted()[why].Load())
		}
	}
}

func TestATrackWithoutAVelocityGetsThatOfItsWakeUntilItEnds(t *testing.T) {
	r := readerAt(50, -1)
	read := func(second float64, status ...byte) fix.Fix {
		record := Record{Source: {1, 2}, 2: {1}, 4: wholeNumbers(3, second*TicksPerSecond), 7: wholeNumbers(2, 1000, -5*second), 10: {0, 9}, 11: status}
		return fixtest.One(t, r, blockOf(surfaceTracks, record, nil), arrivalMs)
	}
	for second := 0.0; second < 30; second += 3 {
		read(second, 0)
	}
	fixtest.Near(t, "the north speed", read(30, 0).Vn, -5, 0.01)
	if ended, next := read(33, 0x40), read(36, 0); !ended.Ends || next.Vn != 0 {
		t.Errorf("its end is %+v, and the number's next holder %+v", ended, next)
	}
}

func TestTheGivenAntennaIsNotLentOnceARadarHasStatedItAsItsOwn(t *testing.T) {
	r, second := readerAt(50, -1), dueEast(Record{Source: {1, 3}})
	if _, err := r.Read(northMarker(2, 50, -1), arrivalMs); err != nil {
		t.Fatal(err)
	}
	fixtest.One(t, r, dueEast(nil), arrivalMs)
	if fixes, err := r.Read(second, arrivalMs); len(fixes) > 0 || !errors.Is(err, errSharedFeed) {
		t.Errorf("a radar that has yet to state its place gives %v and %v", fixes, err)
	}
	fixtest.One(t, r, dueEast(nil), arrivalMs)
	if _, err := r.Read(northMarker(3, 50.2, -1), arrivalMs); err != nil {
		t.Fatal(err)
	}
	fixtest.Near(t, "the latitude", fixtest.One(t, r, second, arrivalMs).Lat, 50.2, 0.001)
}

func TestASystemTrackWithoutAVelocityIsNotShownAtRest(t *testing.T) {
	reader, f := NewReader(Typical), fix.Fix{}
	for second := range int64(30) {
		track := api.Track{State: api.State{Lat: 50 + 8*float64(second)/111_229, Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}}}
		record := Update{Track: &track, TimeMs: arrivalMs + 1000*second}.record(Identity{})
		f = fixtest.One(t, reader, blockOf(62, record, Record{Velocity: nil}), arrivalMs+1000*second)
	}
	fixtest.Near(t, "north speed", f.Vn, 8, 0.2)
}

func onSurface(changes Record) []byte {
	return blockOf(surfaceTracks, Record{Source: {1, 2}, 2: {1}, 4: {0, 50, 0}, 7: wholeNumbers(2, 1000, 0), 10: {0, 9}}, changes)
}

func TestARadarIsNotUsedWhileItIsOutOfService(t *testing.T) {
	for name, c := range map[string]struct {
		status func(state []byte) []byte
		track  func(Record) []byte
		out    []byte
		in     []byte
	}{
		"034": {func(s []byte) []byte { return blockOf(radarService, Record{Source: {1, 2}}, Record{6: s}) }, dueEast, []byte{0x80, 0x80}, []byte{0x80, 0}},
		"010": {func(s []byte) []byte { return blockOf(surfaceTracks, Record{Source: {1, 2}, 2: {3}}, Record{20: s}) }, onSurface, []byte{0x80}, []byte{0x40}},
	} {
		r := readerAt(50, -1)
		for k, block := range [][]byte{c.status(c.out), c.track(nil), c.status(nil), c.track(nil)} {
			if fixes, err := r.Read(block, arrivalMs); len(fixes) > 0 || !errors.Is(err, errOutOfService) {
				t.Errorf("%s: block %d gives %v and %v", name, k, fixes, err)
			}
		}
		if _, err := r.Read(northMarker(3, 50.2, -1), arrivalMs); err != nil {
			t.Fatal(err)
		}
		fixtest.One(t, r, c.track(Record{Source: {1, 3}}), arrivalMs)
		if _, err := r.Read(c.status(c.in), arrivalMs); err != nil {
			t.Fatal(err)
		}
		fixtest.One(t, r, c.track(nil), arrivalMs)
	}
}

func TestOnlyAClassThatRulesOutAVesselLeavesItsTrackOut(t *testing.T) {
	const read = fix.Reason(-1)
	system := Update{Track: &api.Track{}, TimeMs: arrivalMs}.record(Identity{})
	for name, c := range map[string]struct {
		block []byte
		want  fix.Reason
	}{
		"birds, in clutter":       {dueEast(Record{16: {13<<1 | 1, 20 << 1}}), fix.NoVessel},
		"a car":                   {dueEast(Record{16: {6 << 1}}), fix.NoVessel},
		"a helicopter":            {dueEast(Record{16: {24 << 1}}), fix.Aircraft},
		"an angel":                {dueEast(Record{16: {5 << 1}}), read},
		"perhaps a turbine":       {dueEast(Record{16: {23 << 1}}), read},
		"a helicopter in 010":     {onSurface(Record{3: {0x61, 3 << 1}}), fix.Aircraft},
		"a ground vehicle":        {onSurface(Record{3: {0x61, 2 << 1}}), read},
		"a bus":                   {onSurface(Record{16: {9}}), fix.NoVessel},
		"at 500 feet":             {onSurface(Record{18: {0, 80}}), fix.Aircraft},
		"a mast":                  {onSurface(Record{18: {0, 16}}), read},
		"a bus of a whole system": {blockOf(Category, system, Record{VehicleFleet: {9}}), fix.NoVessel},
	} {
		r := readerAt(50, -1)
		fixes, err := r.Read(c.block, arrivalMs)
		if err != nil || (len(fixes) == 1) != (c.want == read) || c.want != read && r.Omissions[c.want].Load() != 1 {
			t.Errorf("%s gives %v and %v", name, fixes, err)
		}
	}
}
