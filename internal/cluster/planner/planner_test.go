package planner

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"coastpic/internal/cluster/log/placement"
)

// strait is one sector on the first three of some nodes, which have so many cores.
func strait(load float64, divisible bool, cores ...float64) Cluster {
	c := Cluster{Sectors: []Sector{sectorOn("s1", load, "n1", "n2", "n3")}}
	c.Sectors[0].Divisible = divisible
	for i, count := range cores {
		c.Nodes = append(c.Nodes, Node{Name: fmt.Sprint("n", i+1), Cores: count})
	}
	return c.measured()
}

func sectorOn(id string, load float64, nodes ...string) Sector {
	s := Sector{ID: id, Replicas: nodes, Loads: map[string]float64{}}
	for _, node := range nodes {
		s.Loads[node] = load
	}
	return s
}

// measured gives each node a machine that runs nothing else.
func (c Cluster) measured() Cluster {
	for i := range c.Nodes {
		n := &c.Nodes[i]
		n.Used = min(1, c.Load(n.Name)) * n.Cores
		n.Idle = n.Cores - n.Used
	}
	return c
}

func (c Cluster) with(s Sector) Cluster {
	c.Sectors = append(c.Sectors, s)
	return c.measured()
}

func (c Cluster) where(change func(*Node)) Cluster {
	for i := range c.Nodes {
		change(&c.Nodes[i])
	}
	return c
}

// recording names each sector's recorder in turn.
func recording(c Cluster, nodes ...string) Cluster {
	for i, node := range nodes {
		if node != "" {
			c.Sectors[i].Recorders, c.Sectors[i].Loads = []string{node}, maps.Clone(c.Sectors[i].Loads)
			c.Sectors[i].Loads[node] = 0
		}
	}
	return c.measured()
}

const apart = true

func overloaded() Cluster { return strait(1.2, apart, 4, 4, 4, 4, 4, 4) }

func TestAdvice(t *testing.T) {
	move := func(id, from, to string) Action { return Action{Sector: id, From: from, To: to, Leaves: from} }
	divide := Action{Sector: "s1", Divide: true}
	quiet := sectorOn("s2", 0.3, "n1", "n2", "n3")
	inCentres := strait(0.6, apart, 4, 4, 4, 4).with(quiet)
	inCentres.Centres = placement.Centres{"n1": "north", "n2": "south", "n3": "west", "n4": "south"}
	withoutN3 := overloaded().with(quiet)
	withoutN3.Nodes = slices.Delete(withoutN3.Nodes, 2, 3)
	oneSlow := strait(0.4, apart, 4, 4, 4, 4)
	oneSlow.Sectors[0].Loads["n2"] = 1.5
	reserved := func(load float64) Cluster {
		return recording(strait(load, apart, 4, 4, 4, 4, 4, 4).with(quiet).with(sectorOn("s3", 0.45, "n4", "n5", "n6")), "", "", "n6")
	}
	for name, c := range map[string]struct {
		Cluster
		want Action
		says string
	}{
		"with room to spare":               {Cluster: strait(0.45, apart, 4, 4, 4, 16)},
		"only a part would fit":            {overloaded(), divide, "have room for a part"},
		"it is busy, and not yet short":    {strait(0.6, apart, 4, 4, 4, 4), divide, ""},
		"others have half of its machines": {Cluster: strait(0.6, apart, 4, 4, 4, 4).where(func(n *Node) { n.Used = min(n.Used, 1) })},
		"a recorder makes way":             {recording(strait(0.9, apart, 4, 4, 4, 16), "n3"), Action{Sector: "s1", From: "n1", To: "n4", Leaves: "n3"}, ""},
		"a recorder takes over":            {recording(strait(0.3, apart, 4, 4, 4).with(quiet), "n3", "n3"), Action{Sector: "s1", From: "n1", To: "n3"}, ""},
		"a short node takes that room":     {reserved(0.6), move("s2", "n1", "n6"), ""},
		"the quiet sector leaves":          {overloaded().with(quiet), move("s2", "n1", "n4"), ""},
		"a crowd gets the most cores":      {strait(1.2, apart, 4, 4, 4, 8, 16).with(quiet), move("s1", "n1", "n5"), ""},
		"a larger node is free":            {strait(0.9, apart, 4, 4, 4, 16), move("s1", "n1", "n4"), ""},
		"each centre keeps a replica":      {inCentres, move("s2", "n2", "n4"), ""},
		"a replica only records":           {recording(strait(0.6, apart, 4, 4, 4, 4).with(quiet), "n3"), move("s2", "n1", "n4"), ""},
		"a recorder needs its room":        {Cluster: reserved(0.35)},
		"a replica is down":                {Cluster: withoutN3},
		"the others have just started":     {Cluster: overloaded().with(sectorOn("s2", 0, "n4", "n5", "n6")), says: "no other node has room"},
		"it has one replica":               {Cluster: strait(0.1, apart, 4, 4, 4, 4, 16).with(sectorOn("s2", 1.2, "n4")), says: "pause its verdicts"},
		"a large node is half busy":        {strait(1.2, apart, 4, 4, 4, 16).where(func(n *Node) { n.Idle = min(n.Idle, 5) }), move("s1", "n1", "n4"), ""},
		"one replica is slow":              {Cluster: oneSlow.measured()},
		"other programs starve it":         {Cluster: overloaded().where(func(n *Node) { n.Used = 0.1 })},
		"the other machines are busy":      {Cluster: overloaded().where(func(n *Node) { n.Idle = 0.5 }), says: "no other node has room"},
		"the other nodes are":              {Cluster: overloaded().with(sectorOn("s2", 0.4, "n4", "n5", "n6")), says: "no other node has room"},
		"there are no others":              {Cluster: strait(1.2, apart, 4, 4, 4), says: "no other node has room"},
		"it is one region":                 {Cluster: strait(1.2, false, 4, 4, 4, 4), says: "one region"},
	} {
		action, shortages := c.Advise()
		if said := strings.Join(shortages, "\n"); action != c.want || !strings.Contains(said, c.says) || len(shortages) != min(1, len(c.says)) {
			t.Errorf("%s: the advice is %+v, and %q", name, action, shortages)
		}
	}
}

// firstAction returns the second of that, or -1 if there is none in five minutes.
func firstAction(at func(second int, s *Sample)) int {
	var p Planner
	var s Sample
	for second := range 300 {
		s.TimeMs, s.Cluster, s.Troubled, s.Reports = int64(1e6+1000*second), strait(1.2, apart, 4, 4, 4, 16), false, s.Reports+1000
		at(second, &s)
		var action Action
		p, action = p.Next(s)
		if action != (Action{}) {
			return second
		}
	}
	return -1
}

func TestOnlyALoadThatLastsInACalmClusterIsActedOn(t *testing.T) {
	for name, c := range map[string]struct {
		at   func(int, *Sample)
		want int
	}{
		"from the start": {func(int, *Sample) {}, 30},
		"after trouble":  {func(second int, s *Sample) { s.Troubled = second == 25 }, 55},
		"passing stalls": {func(second int, s *Sample) {
			if second%15 >= 7 {
				s.Cluster = strait(0.45, apart, 4, 4, 4, 4)
			}
		}, -1},
		"on a node that has only just come to lead": {func(second int, s *Sample) {
			if second < 100 {
				s.Nodes = nil
			}
		}, 100},
		"while a sector divides": {func(second int, s *Sample) { s.Changing = second < 100 }, 107},
		"a backlog": {func(second int, s *Sample) {
			if second < 200 {
				s.Reports, s.Late = s.Reports+500, s.Late+500
			}
		}, 207},
	} {
		if got := firstAction(c.at); got != c.want {
			t.Errorf("%s: it acts after %d s, want %d", name, got, c.want)
		}
	}
}

func TestASectorDividesAsItFillsButNotAsItsSitesBegin(t *testing.T) {
	for name, c := range map[string]struct {
		bytesPerS func(second int) float64
		want      int
	}{
		"it fills":        {func(second int) float64 { return 6e6 + 3e5*float64(min(max(second-100, 0), 30)) }, 107},
		"its sites begin": {func(second int) float64 { return 1e4 + 8e6*float64(min(max(second-99, 0), 1)) }, 149},
	} {
		got := firstAction(func(second int, s *Sample) {
			s.Cluster = overloaded()
			if second < 100 {
				s.Cluster = strait(0.3, apart, 4, 4, 4, 4)
			}
			s.Sectors[0].BytesPerS = c.bytesPerS(second)
		})
		if got != c.want {
			t.Errorf("%s: it divides at %d s, want %d", name, got, c.want)
		}
	}
}

func TestASectorWhoseSitesBeginDividesAtOnceIfItWillBeBusyWhenWarmToo(t *testing.T) {
	got := firstAction(func(second int, s *Sample) {
		s.Cluster = strait(0.01, apart, 4, 4, 4, 4, 4, 4)
		if s.Sectors[0].BytesPerS = 1e4; second >= 100 {
			s.Cluster = strait(2.5, apart, 4, 4, 4, 4, 4, 4)
			s.Sectors[0].BytesPerS = 2e7
		}
	})
	if got != 107 {
		t.Errorf("it divides at %d s, want 107", got)
	}
}

func TestASectorThatCannotBeCutLeavesAnotherItsTurn(t *testing.T) {
	c := strait(1.2, apart, 4, 4, 4, 4, 4, 4, 4).with(sectorOn("s2", 0.9, "n4", "n5", "n6"))
	c.Sectors[1].Divisible = true
	var p Planner
	var told []string
	for second := range int64(55) {
		var action Action
		p, action = p.Next(Sample{Cluster: c, TimeMs: 1e6 + 1000*second})
		if action.Divide {
			told = append(told, action.Sector)
		}
	}
	if !slices.Equal(told, []string{"s1", "s2", "s1"}) {
		t.Errorf("%v were told to divide", told)
	}
}

// Each measurement is up to a tenth off, and more cores help more or less than the planner expects. The nodes choose the roles.
func TestRandomClustersSettleAndOnlyTheRolesChangeThatWereMeantTo(t *testing.T) {
	changes := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		c, cores, works := Cluster{Centres: placement.Centres{}}, map[string]float64{}, map[string]float64{}
		var names []string
		for i := range 4 + random.IntN(12) {
			name := fmt.Sprint("n", i)
			names, c.Centres[name], cores[name] = append(names, name), fmt.Sprint(i%3), float64(int(2)<<random.IntN(3))
			c.Nodes = append(c.Nodes, Node{Name: name, Cores: cores[name]})
		}
		for i := range 1 + random.IntN(8) {
			c.Sectors = append(c.Sectors, sectorOn(fmt.Sprint(i), 0, c.Centres.Initial(i, names[:max(3, len(names)/2)], 3)...))
			works[fmt.Sprint(i)] = 0.1 + random.ExpFloat64()/2
		}
		serial, undone, left := random.Float64()/4, Action{}, map[[2]string]bool{}
		computing := c.assign(nil)
		for turn := range 60 {
			for _, s := range c.Sectors {
				clear(s.Loads)
				for _, node := range s.computing() {
					s.Loads[node] = works[s.ID] * (serial + 1/cores[node]) * (0.9 + 0.2*random.Float64())
				}
			}
			a, _ := c.measured().Advise()
			if a.From == "" {
				continue
			}
			wishes := c.Wishes(a)
			replicas := c.Sectors[slices.IndexFunc(c.Sectors, func(s Sector) bool { return s.ID == a.Sector })].Replicas
			if a.Leaves != "" {
				replicas[slices.Index(replicas, a.Leaves)] = a.To
			}
			delete(computing, [2]string{a.Sector, a.From})
			computing[[2]string{a.Sector, a.To}] = true
			if got := c.assign(wishes); !maps.Equal(got, computing) || len(c.Centres.Needed(replicas)) > 0 {
				t.Fatalf("seed %d: after %+v these compute: %v", seed, a, got)
			}
			if a.Sector == undone.Sector && a.To == undone.From && a.From == undone.To || turn >= 50 {
				t.Errorf("seed %d: %+v comes in turn %d, after %+v", seed, a, turn, undone)
			}
			if left[[2]string{a.Sector, a.To}] {
				t.Errorf("seed %d: in turn %d, %+v takes a replica back", seed, turn, a)
			}
			changes, undone, left[[2]string{a.Sector, a.Leaves}] = changes+1, a, true
		}
	}
	if t.Log(changes, "changes"); changes < 200 {
		t.Error("too few clusters were busy")
	}
}

// assign gives the roles that the nodes would, and returns each sector with each node that computes it.
func (c Cluster) assign(wishes placement.Recorders) map[[2]string]bool {
	var duties []placement.Duty
	for _, s := range c.Sectors {
		duties = append(duties, placement.Duty{Log: placement.Log{ID: s.ID, Load: 1, Replicas: s.Replicas}, Computing: 2})
	}
	recorders, computing := placement.Assign(duties, wishes), map[[2]string]bool{}
	for i, s := range c.Sectors {
		c.Sectors[i].Recorders = recorders[s.ID]
		for _, node := range c.Sectors[i].computing() {
			computing[[2]string{s.ID, node}] = true
		}
	}
	return computing
}
