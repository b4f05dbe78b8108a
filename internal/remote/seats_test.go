package remote

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/tracking/columns"
)

// heard is a fix of one MMSI, some kilometres north of the usual place, that was taken some minutes before the start.
type heard struct {
	site             string
	northKM, minutes int64
}

func (h heard) scan(cameS int) Scan {
	report := reportOf(235000001, 0, startMs-60_000*h.minutes)
	report.Lat += float64(h.northKM) / 111.2
	return ScanOf(&api.Scan{Site: h.site, TimeMs: startMs + 1000*int64(cameS), Tracks: []api.Report{report}}, 0)
}

func inTurn(all ...heard) (r Lazy) {
	for i, h := range all {
		r = r.With(h.scan(i))
	}
	return r
}

func placesOf(r *Register) (places []string) {
	for _, track := range tracksOf(r, startMs+200_000) {
		places = append(places, fmt.Sprintf("%s %.0f km %v", track.ID, (track.Lat-50)*111.2, track.Flags&api.MMSIConflict != 0))
	}
	return places
}

// E-1002: a fix needed to fit only one of a vessel's, and the older of two that came out of order was forgotten.
func TestAFixMustFitAllOfAVessels(t *testing.T) {
	for name, all := range map[string][]heard{
		"an old fix of another site": {{"lrit", 0, 300}, {"orbit", 0, 2}, {"orbit", 155, 1}},
		"the new fix last":           {{"orbit", 0, 180}, {"orbit", 155, 179}, {"orbit", 0, 1}},
		"the new fix first":          {{"orbit", 0, 1}, {"orbit", 0, 180}, {"orbit", 155, 179}},
	} {
		want := []string{idOf(235000001, 0) + " 0 km true", idOf(235000001, 1) + " 155 km true"}
		if got := placesOf(inTurn(all...).Get()); !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
}

// S-1002: the seventeenth took the first one's place and id.
func TestEachOfManyNamesakesKeepsItsOwnID(t *testing.T) {
	var all []heard
	for k := range int64(mostSeats) {
		all = append(all, heard{"orbit", -20 * k, 1})
	}
	first, got := placesOf(inTurn(all[:firstSeats]...).Get()), placesOf(inTurn(all...).Get())
	ids := map[string]bool{}
	for seat := range uint8(seatsInIDs) {
		ids[idOf(7, seat)], ids[spareIDOf(7, seat)] = MMSIOf(idOf(7, seat)) == 7, true
	}
	if len(got) != mostSeats || !slices.Equal(got[:firstSeats], first) || len(ids) != 2*seatsInIDs {
		t.Errorf("with %d ids, it shows %q", len(ids), got)
	}
	if beyond := placesOf(inTurn(append(all, heard{"orbit", 100, 0})...).Get()); len(beyond) != mostSeats {
		t.Errorf("one more leaves %d", len(beyond))
	}
}

// R-1000: or two sectors would show two namesakes under one id.
func TestRegistersThatMissedEachOthersFixesEndWithTheSameIDs(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		var sides [2]Lazy
		for second := range 12 {
			side := random.IntN(2)
			scan := heard{fmt.Sprint("site", side), -100 * random.Int64N(4), 12 - int64(second)}.scan(second)
			if sides[side] = sides[side].With(scan); second < 2 || second > 8 { // in between, the link is cut
				sides[1-side] = sides[1-side].With(scan)
			}
		}
		var got [2][]string
		for side := range sides {
			mended := sides[side]
			if missed, has := sides[1-side].Get().PageAfter(startMs+1000, 0, func(string) bool { return true }).Scan(startMs); has {
				mended = mended.With(missed)
			}
			got[side] = placesOf(mended.Get())
		}
		if !slices.Equal(got[0], got[1]) {
			t.Fatalf("seed %d: one has %q, and the other %q", seed, got[0], got[1])
		}
	}
}

func TestReachDoesNotMakeOneVesselOfAShipInPortAndHerNamesake(t *testing.T) {
	r, known := inTurn(heard{"orbit", 150, 1}).Get(), LiveFixes(nil)
	for timeMs := int64(startMs); timeMs < startMs+6*3600_000; timeMs += 60_000 {
		live := slices.Values([]*api.Track{{ID: "INPORT00", MMSI: 235000001, State: reportOf(0, 0, 0).State, SeenMs: timeMs}})
		known = known.After(timeMs, r, world, live, nil)
		company := Company{Live: live, LiveFixes: known, Marked: alone.Marked, Mark: func(*api.Track, []string) {}}
		if tracks := slices.Collect(r.SheetAt(timeMs, world, company).In(0).Tracks()); len(tracks) != 1 || tracks[0].Flags&api.MMSIConflict == 0 {
			t.Fatalf("after %d minutes it shows %+v", (timeMs-startMs)/60_000, tracks)
		}
	}
}

func TestANamesakesFixDoesNotReplaceAShipThatWasLastMeasuredInCover(t *testing.T) {
	old := heard{"orbit", 0, 300}
	live := &api.Track{ID: "SUNK0000", MMSI: 235000001, State: reportOf(0, 0, 0).State, SeenMs: startMs}
	company := Company{Live: alone.Live, Marked: alone.Marked, Mark: func(*api.Track, []string) {}}
	company.LiveFixes = LiveFixes(nil).After(startMs, inTurn(old).Get(), world, slices.Values([]*api.Track{live}), nil)
	tracks := slices.Collect(inTurn(old, heard{"orbit", 155, 0}).Get().SheetAt(startMs+60_000, world, company).In(0).Tracks())
	if len(tracks) != 2 || !slices.ContainsFunc(tracks, func(t api.Track) bool { return t.ID == live.ID && t.Lat == live.Lat }) {
		t.Errorf("it shows %+v", tracks)
	}
}

func TestABlockWithoutSeniorityIsReadAndTakesNews(t *testing.T) {
	saved := inTurn(heard{"orbit", 0, 2}, heard{"orbit", 155, 2}).Get().Save()
	fixes := (&block{Packed: saved[0]}).unpack(nil)
	saved[0].Seniority = false
	saved[0].Columns = columns.Append(nil, saved[0].code(fixes))
	got := placesOf(Resume(startMs, saved).At(startMs).With(heard{"orbit", 156, 0}.scan(5)).Get())
	if want := []string{idOf(235000001, 0) + " 0 km true", idOf(235000001, 1) + " 156 km true"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
