package identity

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// after applies a story, one event a second: A>B is a renaming, A+B a join, A/B a parting, A* a birth and A! a loss.
func after(story string) (r Register) {
	kinds := map[byte]Kind{'>': Renamed, '+': Joined, '/': Parted, '*': Born, '!': Lost}
	for second, word := range strings.Fields(story) {
		r.Apply(Event{Kind: kinds[word[1]], TimeMs: int64(1000 * (second + 1)), ID: word[:1], Other: word[2:]})
	}
	return r
}

func meanings(r Register) (present string) {
	for _, id := range "ABCD" {
		present += r.Present(string(id))
	}
	return present
}

func TestWhatIDsMeanAfterEachStory(t *testing.T) {
	for story, want := range map[string]string{
		"A>B B>C":         "CCCD",
		"A>B B>C B*":      "CBCD",
		"A>B B+C":         "CCCD",
		"A>B B+C B*":      "BBCD",
		"A>B B+C B/D":     "DDCD",
		"A/B":             "ABCD",
		"A>B B+C C!":      "ABCD",
		"A>B B>C B!":      "CCCD",
		"A>B B>A":         "BBCD",
		"A>B A* B>A C+A":  "AAAD",
		"A+B B+C C+D B* ": "BBDD",
	} {
		if got := meanings(after(story)); got != want {
			t.Errorf("after %s, ABCD mean %s, want %s", story, got, want)
		}
	}
}

func TestAnIDMeansWhatItHadComeToByATime(t *testing.T) {
	r := after("A>B B+C")
	if got := r.At("A", 999) + r.At("A", 1000) + r.At("A", 2000); got != "ABC" {
		t.Errorf("A was in turn %s", got)
	}
}

func TestEachTransferReplacesTheLast(t *testing.T) {
	r := after("C>D")
	r.Adopt(Transfer{ID: "D", Was: []string{"A", "B"}}, 0, func(id string) bool { return id == "B" })
	told := meanings(r)
	if r.Adopt(Transfer{ID: "D"}, 0, nil); told != "DBDD" || meanings(r) != "ABDD" {
		t.Errorf("ABCD mean %s, and then %s", told, meanings(r))
	}
}

func TestPiecesDoNotPushOutAShipsOwnFormerID(t *testing.T) {
	r := after("A>B")
	for k := range 100 {
		r.Apply(Event{Kind: Joined, ID: fmt.Sprint(k), Other: "B"})
	}
	if former := r.Former("B"); len(former) != MostFormerIDs || former[0] != "A" || former[MostFormerIDs-1] != "99" {
		t.Errorf("B was %v", former)
	}
}

func TestOnlyAPlainReturnJoinsTwoIDs(t *testing.T) {
	returned := func(id string, candidates ...Candidate) Event {
		return Event{Kind: Returned, ID: id, Candidates: candidates}
	}
	got := Returns([]Event{
		returned("plain", Candidate{"A", 1e4}, Candidate{"B", 1}), returned("faint", Candidate{"C", 20}),
		returned("either", Candidate{"D", 1e4}, Candidate{"E", 2e3}), returned("one", Candidate{"F", 1e4}), returned("other", Candidate{"F", 2e3}),
	})
	if want := []Event{{Kind: Joined, ID: "A", Other: "plain"}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}

func restored(t *testing.T, r Register) (twin Register) {
	var saved bytes.Buffer
	if err := errors.Join(gob.NewEncoder(&saved).Encode(r), gob.NewDecoder(&saved).Decode(&twin)); err != nil {
		t.Fatal(err)
	}
	return twin
}

func TestRandomEventsLeaveEarlierRegistersAloneAndNothingBehind(t *testing.T) {
	const ids = 60
	var r Register
	chance := rand.New(rand.NewPCG(1, 2))
	some := func() string { return fmt.Sprint(chance.IntN(ids)) }
	for step := range 1500 {
		before, twin := r, restored(t, r)
		kind := []Kind{Born, Renamed, Renamed, Joined, Joined, Joined, Parted, Lost}[chance.IntN(8)]
		if r.Apply(Event{Kind: kind, ID: some(), Other: some()}); step%5 == 0 {
			r.Adopt(Transfer{ID: some(), Was: []string{some(), some()}}, 0, func(string) bool { return false })
		}
		if !reflect.DeepEqual(before, twin) {
			t.Fatalf("step %d has changed the register before it", step)
		}
		for id := range r.AllFormer() {
			if former := r.Former(r.Present(id)); !slices.Contains(former, id) || len(former) > MostFormerIDs {
				t.Fatalf("after step %d, %s leads to %s, which was %v", step, id, r.Present(id), former)
			}
		}
	}
	for k := range ids {
		r.Apply(Event{Kind: Lost, ID: r.Present(fmt.Sprint(k))})
	}
	if left := slices.Collect(r.Entries.all()); len(left) > 0 {
		t.Errorf("with every vessel lost, it still has %+v", left)
	}
}

func BenchmarkARenamingAndALoss(b *testing.B) {
	for _, vessels := range []int{1000, 12_000, 120_000} {
		var r Register
		for k := range vessels {
			r.Apply(Event{Kind: Renamed, ID: fmt.Sprint("a", k), Other: fmt.Sprint("b", k)})
		}
		b.Run(fmt.Sprint(vessels), func(b *testing.B) {
			for b.Loop() {
				r.Apply(Event{Kind: Renamed, ID: "A", Other: "B"})
				r.Apply(Event{Kind: Lost, ID: "B"})
			}
		})
	}
}
