package planner

import (
	"fmt"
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

const apart = true

func overloaded() Cluster { return strait(1.2, apart, 4, 4, 4, 4, 4, 4) }

func TestAdvice(t *testing.T) {
	move := func(id, from, to string) placement.Move { return placement.Move{Log: id, From: from, To: to} }
	quiet := sectorOn("s2", 0.3, "n1", "n2", "n3")
	inCentres := strait(0.6, apart, 4, 4, 4, 4).with(quiet)
	inCentres.Centres = placement.Centres{"n1": "north", "n2": "south", "n3": "west", "n4": "south"}
	withoutN3 := overloaded().with(quiet)
	withoutN3.Nodes = slices.Delete(withoutN3.Nodes, 2, 3)
	oneSlow := strait(0.4, apart, 4, 4, 4, 4)
	oneSlow.Sectors[0].Loads["n2"] = 1.5
	recorded := strait(0.6, apart, 4, 4, 4, 4).with(quiet)
	recorded.Sectors[0].Recorders, recorded.Sectors[0].Loads["n3"] = []string{"n3"}, 0
	reserved := strait(0.6, apart, 4, 4, 4, 4, 4, 4).with(quiet).with(sectorOn("s3", 0.45, "n4", "n5", "n6"))
	reserved.Sectors[2].Recorders, reserved.Sectors[2].Loads["n6"] = []string{"n6"}, 0
	for name, c := range map[string]struct {
		Cluster
		want placement.Move
		says string
	}{
		"with room to spare":           {Cluster: strait(0.45, apart, 4, 4, 4, 16)},
		"only a part would fit":        {Cluster: overloaded(), says: "coastpic divide s1"},
		"the quiet sector leaves":      {overloaded().with(quiet), move("s2", "n1", "n4"), ""},
		"a crowd gets the most cores":  {strait(1.2, apart, 4, 4, 4, 8, 16).with(quiet), move("s1", "n1", "n5"), ""},
		"a larger node is free":        {strait(0.9, apart, 4, 4, 4, 16), move("s1", "n1", "n4"), ""},
		"each centre keeps a replica":  {inCentres, move("s2", "n2", "n4"), ""},
		"a replica only records":       {recorded.measured(), move("s2", "n1", "n4"), ""},
		"a recorder needs its room":    {Cluster: reserved.measured(), says: "no other node has room"},
		"a replica is down":            {Cluster: withoutN3},
		"the others have just started": {Cluster: overloaded().with(sectorOn("s2", 0, "n4", "n5", "n6")), says: "no other node has room"},
		"it has one replica":           {Cluster: strait(0.1, apart, 4, 4, 4, 4, 16).with(sectorOn("s2", 1.2, "n4")), says: "pause its verdicts"},
		"a large node is half busy":    {strait(1.2, apart, 4, 4, 4, 16).where(func(n *Node) { n.Idle = min(n.Idle, 5) }), move("s1", "n1", "n4"), ""},
		"one replica is slow":          {Cluster: oneSlow.measured()},
		"other programs starve it":     {Cluster: overloaded().where(func(n *Node) { n.Used = 0.1 })},
		"the other machines are busy":  {Cluster: overloaded().where(func(n *Node) { n.Idle = 0.5 }), says: "no other node has room"},
		"the other nodes are":          {Cluster: overloaded().with(sectorOn("s2", 0.4, "n4", "n5", "n6")), says: "no other node has room"},
		"there are no others":          {Cluster: strait(1.2, apart, 4, 4, 4), says: "no other node has room"},
		"it is one region":             {Cluster: strait(1.2, false, 4, 4, 4, 4), says: "one region"},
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
		var move placement.Move
		p, move = p.Next(s)
		if move != (placement.Move{}) {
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

// Each measurement is up to a tenth off, and more cores help more or less than the planner expects.
func TestRandomClustersSettleWithoutAReplicaGoingBack(t *testing.T) {
	moves := 0
	for seed := range uint64(100) {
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
		serial, left := random.Float64()/4, map[[2]string]bool{}
		for range 40 {
			for _, s := range c.Sectors {
				clear(s.Loads)
				for _, node := range s.Replicas {
					s.Loads[node] = works[s.ID] * (serial + 1/cores[node]) * (0.9 + 0.2*random.Float64())
				}
			}
			m, _ := c.measured().Advise()
			at := slices.IndexFunc(c.Sectors, func(s Sector) bool { return s.ID == m.Log })
			if at < 0 {
				continue
			}
			replicas := c.Sectors[at].Replicas
			replicas[slices.Index(replicas, m.From)], left[[2]string{m.Log, m.From}] = m.To, true
			moves++
			if left[[2]string{m.Log, m.To}] || len(c.Centres.Needed(replicas)) > 0 {
				t.Errorf("seed %d: %+v leaves it on %v", seed, m, replicas)
			}
		}
	}
	if t.Log(moves, "moves"); moves < 100 {
		t.Error("too few clusters were busy")
	}
}
