package consensus

import (
	"slices"
	"strconv"
	"strings"
)

// play takes words. A dot is a second under load, and a comma up to 0.3 s. Faults are written verb:nodes, where
// a node is a letter, * is all of them, L is the newest leader, and F and G are two other voters.
func (w *world) play(script string) {
	for word := range strings.FieldsSeq(script) {
		switch verb, names, _ := strings.Cut(word, ":"); verb {
		case ".":
			w.run(stepsPerSecond)
		case ",":
			w.run(w.IntN(30))
		case "calm":
			w.recover()
		case "smooth":
			w.rough = false
		case "wait":
			w.run(must(strconv.Atoi(names)))
		case "elected":
			w.runUntilChanged(func() int { return len(w.leaders) })
		case "amended":
			w.runUntilChanged(func() int { return int(w.roster.Index) })
		case "apart":
			a, b := w.node(names), w.node(names[1:])
			w.cut[[2]*node{a, b}], w.cut[[2]*node{b, a}] = true, true
		case "narrow":
			a, b := w.node(names), w.node(names[1:])
			w.narrow[[2]*node{a, b}], w.narrow[[2]*node{b, a}] = true, true
		case "jam":
			w.jammed[[2]*node{w.node(names), w.node(names[1:])}] = true
		case "heal":
			clear(w.jammed)
			clear(w.cut)
			clear(w.narrow)
		case "want":
			w.wanted = strings.Split(names, "")
		case "storm":
			w.storm()
		case "disaster":
			w.disaster()
		default:
			for _, n := range w.named(names) {
				w.strike(verb, n)
			}
		}
	}
}

// runUntilChanged gives up after some seconds.
func (w *world) runUntilChanged(value func() int) {
	for before, began := value(), w.now; value() == before && w.now-began < 3*stepsPerSecond; {
		w.run(1)
	}
}

func (w *world) named(names string) (nodes []*node) {
	if names == "*" {
		return w.nodes
	}
	voters := slices.SortedStableFunc(slices.Values(w.roster.Voters()), func(a, b string) int {
		return int(w.node(b).ledIn) - int(w.node(a).ledIn)
	})
	for name := range strings.SplitSeq(names, "") {
		if role := strings.Index("LFG", name); role >= 0 {
			name = voters[role%len(voters)]
		}
		nodes = append(nodes, w.node(name))
	}
	return nodes
}

func (w *world) strike(verb string, n *node) {
	switch verb {
	case "on": // neither this nor an image counts as a fault
		if n.full, n.frozen = false, false; n.group == nil {
			n.start()
		}
		return
	case "image":
		n.images = append(n.images, n.disk.copy())
		return
	case "empty", "restore", "rewind", "shorten":
		if w.mayLose(n) {
			w.spoil(verb, n)
		}
		return
	case "cut", "deaf", "unheard", "link":
		w.cutLinks(verb, n)
	case "clog": // as by a wrong MTU
		for _, other := range w.nodes {
			if other != n {
				w.play("narrow:" + n.name + other.name)
			}
		}
	case "freeze":
		n.frozen = true
	case "full":
		n.full = true
	case "hand":
		w.named("L")[0].do(func(g *Group) { g.HandOver(n.name) })
	case "kill": // the process alone, so the disk can be proved current
		w.kill(n)
	case "crash":
		w.kill(n)
		n.start()
	case "off":
		n.losePower()
	case "reboot":
		n.losePower()
		n.start()
	default:
		panic("no such fault: " + verb)
	}
	w.faults++
}

func (w *world) cutLinks(verb string, n *node) {
	others := w.nodes
	if verb == "link" {
		others = others[w.IntN(len(others)):][:1]
	}
	for _, other := range others {
		if other != n && verb != "deaf" {
			w.cut[[2]*node{n, other}] = true
		}
		if other != n && verb != "unheard" {
			w.cut[[2]*node{other, n}] = true
		}
	}
}

func (w *world) kill(n *node) {
	n.stop()
	for _, other := range w.nodes {
		if other != n {
			w.send(n, other, func(g *Group) { g.Disconnected(n.name) })
		}
	}
}

func (n *node) losePower() {
	n.stop()
	n.distrust(Doubted)
	n.owes = n.w.committed
}

func (n *node) distrust(trust Trust) {
	if n.disk.state.ID != 0 {
		n.disk.state.Trust = max(n.disk.state.Trust, trust)
	}
}

// spoil does to a disk what its store would then find. Damage to its files leaves it empty, or whole but short.
func (w *world) spoil(verb string, n *node) {
	n.stop()
	n.disk = n.images[max(0, len(n.images)-1-w.IntN(2)*w.IntN(8))].copy()
	switch verb {
	case "empty":
		n.disk = disk{}
	case "restore":
		n.distrust(Doubted)
	case "shorten":
		n.distrust(Old)
	case "rewind": // behind the machine's back, so that only the other nodes can tell
	}
	n.bad, n.owes, n.full = true, w.committed, false
	w.faults++
	w.badDisks++
	n.start()
}

// mayLose reports whether the disks that are bad would still be a minority of the replicas.
func (w *world) mayLose(victim *node) bool {
	bad := 0
	for _, n := range w.nodes {
		n.bad = n.bad && !n.recovered()
		bad += count(n.bad || n == victim)
	}
	return 2*bad < w.replicas
}

func (n *node) recovered() bool {
	if n.group == nil || n.disk.state.Roster.Compare(n.w.roster) != 0 {
		return false
	}
	if n.w.roster.on(n.name).ID != 0 {
		return n.group.current
	}
	return !n.w.roster.wants(n.name) && len(n.w.roster.Voters()) >= n.w.replicas // another has taken its place
}

var stormVerbs = strings.Fields(`cut cut link deaf unheard heal heal heal heal heal image image image on on on on on on on on mend mend
	kill crash off reboot freeze full hand blackout move empty empty restore restore restore restore shorten`)

// storm strikes 200 faults, from the log's first moment on. Half of them are aimed at the leader or a voter.
func (w *world) storm() {
	gap := []int{10, 40, 100}[w.IntN(3)]
	for goal := w.faults + 200; w.faults < goal; w.run(w.IntN(gap)) {
		n := w.nodes[w.IntN(len(w.nodes))]
		if w.IntN(2) == 0 {
			n = w.named("LLFG")[w.IntN(4)]
		}
		switch verb := stormVerbs[w.IntN(len(stormVerbs))]; verb {
		case "heal":
			w.play(verb)
		case "mend":
			w.play("heal on:* , , ,")
		case "blackout":
			w.play("reboot:*")
		case "move":
			w.moveTo(n)
		default:
			w.strike(verb, n)
		}
	}
}

func (w *world) moveTo(n *node) {
	if !slices.Contains(w.wanted, n.name) {
		w.wanted = slices.Clone(w.wanted)
		w.wanted[w.IntN(len(w.wanted))] = n.name
		slices.Sort(w.wanted)
		w.faults++
	}
}

// disaster needs an administrator: a minority with the newest records is away, and the disks of most of the rest are
// bad or doubted. The absent nodes may run all the while, and return at any time after the new epoch is founded.
func (w *world) disaster() {
	w.play("calm , , , image:*")
	order := slices.Clone(w.wanted)
	w.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	lagging, absent, struck := order[0], order[1:1+w.replicas/2], order[1+w.replicas/2:]
	w.play("cut:" + lagging + " , , , heal " + []string{"off:", "cut:", "freeze:"}[w.IntN(3)] + strings.Join(absent, ""))
	for _, name := range struck {
		if verb := []string{"empty", "restore", "reboot"}[w.IntN(3)]; verb == "reboot" {
			w.strike(verb, w.node(name))
		} else {
			w.spoil(verb, w.node(name))
		}
	}
	admitted := append(struck, lagging)[:1+w.IntN(2)]
	for epoch, began := w.roster.Epoch, w.now; w.roster.Epoch == epoch || !w.roster.Founded(); w.run(stepsPerTick) {
		for _, name := range admitted {
			w.node(name).do(func(g *Group) { g.Admit(firstSequence) })
		}
		if w.IntN(100) == 0 {
			w.strike([]string{"crash", "reboot"}[w.IntN(2)], w.node(lagging))
		}
		if w.now-began > 120*stepsPerSecond {
			w.fail(stalled, "the administrator's word has founded no epoch")
		}
	}
	if w.IntN(2) == 0 { // those that went on are a bare majority, and one more fails
		w.play(". " + []string{"kill:", "cut:", "full:", "freeze:"}[w.IntN(4)] + lagging + " . , ,")
	}
	w.play(", , heal on:* , ,")
}
