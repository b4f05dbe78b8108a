package consensus

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

// nameCentres returns once the log saves in both of two centres, whose nodes are letters.
func (w *world) nameCentres(first, second string) {
	for w.roster.Centres == nil {
		asked := *w.roster
		asked.Centres = map[string]string{}
		for _, node := range w.wanted {
			asked.Centres[node] = []string{second, first}[count(strings.Contains(first, node))]
		}
		w.named("L")[0].do(func(g *Group) { g.Amend(&asked) })
		w.play(",")
	}
	w.play("calm")
}

// takeOverAmidFaults parts two centres, whose nodes are letters, and has the first go on. It returns how many confirmed records that loses.
func takeOverAmidFaults(seed uint64, surviving, other string, waived rule) (lost int) {
	w := worldIn(seed, surviving+" "+other, waived)
	verbs := strings.Fields("cut link deaf unheard on on on on on kill crash off reboot freeze full hand")
	for range 30 {
		w.strike(verbs[w.IntN(len(verbs))], w.node(w.wanted[w.IntN(w.replicas)]))
		w.play([]string{",", ",", "heal on:* , , , , , ,"}[w.IntN(3)])
	}
	for _, a := range surviving {
		for _, b := range other {
			w.play("apart:" + string(a) + string(b))
		}
	}
	maps.DeleteFunc(w.cut, func(link [2]*node, _ bool) bool {
		return strings.Contains(surviving, link[0].name) == strings.Contains(surviving, link[1].name)
	})
	w.play("on:* . . . . . . . . . . . .")

	confirmed := maps.Clone(w.records)
	w.wanted, w.replicas = strings.Split(surviving, ""), len(surviving)
	w.node(surviving).do(func(g *Group) { g.Admit(firstSequence) })
	w.play(". . . . . calm")
	if !slices.Equal(w.roster.Wanted, w.wanted) || w.admissions != 1 {
		w.fail(stalled, "there was no takeover")
	}
	for sequence, id := range confirmed {
		lost += count(w.records[sequence] != id)
	}
	return lost
}

func TestEitherOfTwoCentresTakesOverWithEveryConfirmedRecord(t *testing.T) {
	for _, centres := range []string{"a b", "a bc", "ab c", "ab cd", "ab cde", "abc de"} {
		surviving, other, _ := strings.Cut(centres, " ")
		for seed := range uint64(*stormFaults / 1000) {
			if lost := takeOverAmidFaults(seed, surviving, other, 0); lost > 0 {
				t.Errorf("with seed %d, %s takes over from %s, and loses %d records", seed, surviving, other, lost)
			}
		}
	}
	if takeOverAmidFaults(0, "a", "bc", saveInBothCentres) == 0 {
		t.Error("nothing is lost without the rule")
	}
}

// L-2120. Beats and Raft's messages take different connections, so a leader may hear what its successor has saved before it hears that it is deposed.
func TestADeposedLeaderConfirmsNothingByWhatItsSuccessorHasSaved(t *testing.T) {
	w := worldIn(1, "ab c", 0)
	w.play(ledByA + "cut:a")
	a, record := w.node("a"), NewRecord(w.Uint64())
	a.do(func(g *Group) { g.Propose(Request{"a", record}) })
	a.frozen = true
	w.play(". . .")
	successor := w.named("L")[0]
	a.group.Hear(successor.name, successor.group.Beat())
	a.group.Written(0)
	if slices.ContainsFunc(a.group.Take().Outcomes, func(o Outcome) bool { return o.ID == record.ID() && o.Committed }) {
		t.Error("it confirms a record that only its own disk has")
	}
}

// L-1005.
func TestAnEpochIsTheRivalOfAnyThatWasFoundedBesideItsAncestors(t *testing.T) {
	founded := func(after *Roster, nodes ...string) *Roster {
		r := charter(after.Epoch.Number+1, nodes, 0)
		r.Index, r.Ancestors = 9, after.descent()
		return r
	}
	first := Charter([]string{"a", "b", "c"}, 1)
	first.Index = 2
	north, south := founded(first, "a", "b"), founded(first, "c")
	again := founded(north, "a")
	if !again.Rivals(south) || !south.Rivals(again) || again.Rivals(north) || again.Rivals(first) {
		t.Errorf("%+v is not the rival of %+v alone", again, south)
	}
}
