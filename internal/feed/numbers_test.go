package feed

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"coastpic/api"
	"coastpic/internal/known"
)

// seen makes sightings from words such as "A", or "B<A" for a B that was A.
func seen(timeMs int64, words string) (sightings []sighting) {
	for word := range strings.FieldsSeq(words) {
		ids := strings.Split(word, "<")
		sightings = append(sightings, sighting{&api.Track{ID: ids[0], Was: ids[1:]}, timeMs})
	}
	return sightings
}

func TestTheLifeOfANumber(t *testing.T) {
	n := newNumbering(3)
	for _, step := range []struct {
		second          int64
		ids, want, what string
	}{
		{1, "A B", "A=3+ B=2+", "tracks begin"},
		{1, "A B", "", "a straggler's old picture is no news"},
		{2, "A", "A=3", "a short gap ends nothing"},
		{3, "C<A B", "B=2 C=3", "a new id inherits"},
		{4, "C D<C B", "C=3 B=2 D=1+", "a split's new track does not"},
		{5, "B C D E", "B=2 C=3 D=1 (1 unnumbered)", "a live track's number is never taken"},
		{8, "B<D", "B=2 D=1- C=3-", "tracks end, by a merge or by vanishing"},
		{9, "B C", "B=2 C=3+", "one that comes back has its number"},
		{10, "B C E", "B=2 C=3 E=1+", "a reservation yields when numbers run out"},
	} {
		news, unnumbered := n.update(seen(step.second*1000, step.ids), step.second*1000)
		var got []string
		for _, track := range news {
			got = append(got, fmt.Sprint(track.ID, "=", track.number, map[bool]string{true: "+"}[track.begun], map[bool]string{true: "-"}[track.ended]))
		}
		if unnumbered > 0 {
			got = append(got, fmt.Sprintf("(%d unnumbered)", unnumbered))
		}
		if strings.Join(got, " ") != step.want {
			t.Errorf("%s: got %v, want %s", step.what, got, step.want)
		}
	}
}

func TestADisplayNeverTakesOneVesselForAnother(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n, display, nowMs := newNumbering(rapid.IntRange(1, 12).Draw(t, "numbers")), map[int]string{}, int64(0)
		for range 40 {
			nowMs += rapid.SampledFrom([]int64{1000, 1000, 4000, reservedMs}).Draw(t, "pause")
			ids := rapid.SliceOfDistinct(rapid.StringMatching(`[A-H]`), rapid.ID).Draw(t, "ids")
			news, unnumbered := n.update(seen(nowMs, strings.Join(ids, " ")), nowMs)
			live := 0
			for _, track := range news {
				if shown := display[track.number]; track.begun && shown != "" || !track.begun && shown != track.ID {
					t.Fatalf("number %d is %q on the display, and now comes as %s (begun: %v)", track.number, shown, track.ID, track.begun)
				}
				if display[track.number] = track.ID; track.ended {
					delete(display, track.number)
				} else {
					live++
				}
			}
			if live+unnumbered != len(ids) {
				t.Fatalf("of %d tracks, %d are sent and %d counted", len(ids), live, unnumbered)
			}
		}
	})
}

// Tracks come and go for ten minutes on one feed, and then another starts.
func TestMostTracksHaveTheSameNumberAfterARestart(t *testing.T) {
	const tracks, replacedEachMinute = 12_000, 600
	first, second := newNumbering(65535), newNumbering(65535)
	var sightings []sighting
	for minute := range 10 {
		sightings = nil
		for i := range tracks {
			id := strconv.FormatUint(uint64(minute*replacedEachMinute+i)*0x9e3779b97f4a7c15>>24, 32)
			sightings = append(sightings, sighting{&api.Track{ID: id}, int64(minute+1) * 60_000})
		}
		first.update(sightings, int64(minute+1)*60_000)
	}
	news, _ := second.update(sightings, 600_000)
	same := 0
	for _, track := range news {
		if first.byID[track.ID].number == track.number {
			same++
		}
	}
	if t.Logf("%d of %d", same, tracks); same < tracks*3/4 {
		t.Error("too few")
	}
}

func TestATrackTakesItsNumberBackFromTheIDThatStoodInForIt(t *testing.T) {
	n := newNumbering(9)
	first, _ := n.update(seen(1000, "A"), 1000)
	var news []numbered
	for i, ids := range []string{"B<A", "A B<A", "A<B", "A<B", "A<B"} {
		news, _ = n.update(seen(int64(i+2)*1000, ids), int64(i+2)*1000)
	}
	if len(news) != 2 || news[0].number != first[0].number || news[0].ended || !news[1].ended {
		t.Errorf("it began as %d, and the last news is %+v", first[0].number, news)
	}
}

func TestATrackThatReturnsBesideItsStandInHasItsNumberAtOnce(t *testing.T) {
	known.Bug(t, "E-489")
	n := newNumbering(9)
	first, _ := n.update(seen(1000, "A"), 1000)
	n.update(seen(2000, "B<A"), 2000)
	if n.update(seen(3000, "A B<A"), 3000); n.byID["A"].number != first[0].number {
		t.Errorf("it began as %d, and returns as %d", first[0].number, n.byID["A"].number)
	}
}
