package consensus

import "testing"

// The log moves from abc to def, and later a, b and c get new disks. They share no log with d, e and f, and so seldom hear them.
// Were they to take the charter up again, they would be a majority of it.
func TestFormerHoldersThatAreEmptiedDoNotFoundTheLogAgain(t *testing.T) {
	const pause = ". . . . . . . . . ."
	for name, between := range map[string]string{"in turn": pause, "at once": ""} {
		for seed := range uint64(20) {
			w := newWorldOf(seed, 3, 6, 0)
			w.play("smooth calm want:bcd calm want:cde calm want:def calm " + pause)
			for _, former := range []string{"a", "b", "c"} {
				w.spoil("empty", w.node(former))
				w.play(between)
			}
			w.play(pause)
			for _, former := range []string{"a", "b", "c"} {
				if g := w.node(former).group; g.raft != nil || g.Concerned() || !g.state.Roster.Founded() {
					t.Errorf("emptied %s, with seed %d, %s goes by the roster %+v", name, seed, former, g.state.Roster)
				}
			}
		}
	}
}
