package placement

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
)

// dutiesOf names each node by a letter, and a witness by a capital. A digit is the sector's load.
func dutiesOf(text string) (duties []Duty) {
	for i, field := range strings.Fields(text) {
		d, members := Duty{Log: Log{ID: fmt.Sprint(i), Load: 1}}, 0
		for _, letter := range field {
			if letter <= '9' {
				d.Load = float64(letter - '0')
				continue
			}
			if members++; letter >= 'a' {
				d.Replicas = append(d.Replicas, string(letter))
			}
		}
		d.Computing = members/2 + 1
		duties = append(duties, d)
	}
	return duties
}

func TestAMajorityComputesAndTheBusiestNodesRecord(t *testing.T) {
	for _, c := range []struct{ holders, wished, want string }{
		{"a", "", ""},
		{"abW", "", ""},
		{"abcVW", "", ""},
		{"abc", "", "c"},
		{"abcdW", "", "d"},
		{"abcde", "", "de"},
		{"abc abc abc", "", "c b a"},
		{"abc ade afg", "", "c a a"},
		{"abc 3abc abc", "", "b c a"},
		{"abc ab", "", "a "},
		{"abc", "a", "a"},
		{"abc", "ba", "b"},
		{"acd", "ba", "a"},
		{"abcde", "a", "ea"},
		{"abc abc", "a", "a c"},
	} {
		duties := dutiesOf(c.holders)
		recorders, got := Assign(duties, Recorders{"0": strings.Split(c.wished, "")}), []string{}
		for _, d := range duties {
			got = append(got, strings.Join(recorders[d.ID], ""))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("of %q, with %q wished for the first, %q record, and it should be %q", c.holders, c.wished, got, c.want)
		}
	}
}

func TestANewClustersHeaviestSectorsDoNotShareANode(t *testing.T) {
	for _, c := range []struct {
		sites       []float64
		nodes       int
		centres     bool
		mostOfANode float64
	}{
		{[]float64{230, 120, 166, 124}, 6, false, 263},
		{[]float64{230, 120, 166, 124}, 6, true, 263},
		{[]float64{230, 120, 121, 212, 110, 207}, 8, false, 317},
		{[]float64{230, 120, 121, 212, 110, 207}, 12, false, 230},
		{[]float64{230, 120, 121, 212, 110, 207}, 16, false, 230},
		{[]float64{100, 200, 100}, 9, false, 200},
	} {
		r, nodes, sectors := Roles{Centres: Centres{}}, []string{}, []Log{}
		for i := range c.nodes {
			nodes = append(nodes, fmt.Sprintf("n%02d", i))
			if c.centres {
				r.Centres[nodes[i]] = fmt.Sprint(i % 3)
			}
		}
		for i, sites := range c.sites {
			sectors = append(sectors, Log{ID: fmt.Sprint(i), Load: sites})
		}
		placed := r.Found(sectors, nodes, 3)
		for i, s := range sectors {
			sectors[i].Replicas = placed[s.ID]
			if len(slices.Compact(slices.Sorted(slices.Values(placed[s.ID])))) != 3 || r.Needed(placed[s.ID]) != nil {
				t.Errorf("%+v: a sector is on %v", c, placed[s.ID])
			}
		}
		if most := r.mostWork(sectors); math.Round(most) != c.mostOfANode {
			t.Errorf("%+v: a node works for %v sites, with %v", c, most, placed)
		}
	}
}
