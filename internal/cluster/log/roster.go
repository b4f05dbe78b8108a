package log

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"coastpic/internal/cluster/log/broker"
	"coastpic/internal/cluster/log/gate"
)

// silentAfter is how long a node may go unheard and still count as present.
const silentAfter = 1500 * time.Millisecond

// roster is what this node knows of all the nodes, from their beats.
type roster struct {
	self   string
	spares []string

	mu       sync.Mutex
	voters   []string // replaced, never changed
	term     uint64   // of the metadata leader that named the voters
	created  int      // how many of the spares exist
	founded  int      // how many of those all their replicas have had
	replicas int
	names    map[string]string
	heard    map[string]heardBeat
	lateness lateness
	remember map[string]uint64
	fences   gate.Fences
	terms    map[string]uint64 // by region: its newest leader's
}

type heardBeat struct {
	beat
	at time.Time
}

func (b heardBeat) fresh() bool { return time.Since(b.at) < silentAfter }

func newRoster(config *Config) *roster {
	r := &roster{
		self: config.Name, spares: config.Spares, created: config.Created, founded: config.Created, replicas: config.Replicas, voters: config.voters(),
		names: map[string]string{}, heard: map[string]heardBeat{}, remember: map[string]uint64{}, terms: map[string]uint64{},
	}
	for _, p := range config.Peers {
		r.names[broker.ID(p.Name)] = p.Name
		r.heard[p.Name] = heardBeat{beat: beat{Name: p.Name, URL: p.URL, HoldsLogs: slices.Contains(r.voters, p.Name)}}
	}
	return r
}

// recall takes up what the node knew when it last ran, which is newer than its configuration.
func (r *roster) recall(seal gate.Seal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(seal.Voters) > 0 {
		r.voters = seal.Voters
	}
	r.noteCounters(seal.Remembers)
	r.fences = seal.Fences
	r.noteVoters()
}

func (r *roster) hear(b beat) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, known := r.heard[b.Name]; !known {
		r.names[broker.ID(b.Name)] = b.Name
	}
	if b.Storing {
		r.lateness.note(time.Since(r.heard[b.Name].at))
	}
	r.heard[b.Name] = heardBeat{b, time.Now()}
	r.noteCounters(b.Counters)
	r.noteFences(b.Fences)
	for _, view := range b.Replicas {
		if view.Leads {
			r.terms[view.Region] = max(r.terms[view.Region], view.Term)
		}
	}
	r.noteSpares(b)
	// Until a log exists, the metadata's leader may not have met all the founders.
	if m := b.Metadata; m != nil && m.Leads && m.Term >= r.term && r.anyLog() {
		r.term, r.voters = m.Term, m.Members
		r.noteVoters()
	}
}

// noteVoters lists the voters that joined after this node was configured, and have been silent since it started.
func (r *roster) noteVoters() {
	for _, name := range r.voters {
		if _, known := r.heard[name]; !known && r.names[broker.ID(name)] != "" {
			r.heard[name] = heardBeat{beat: beat{Name: name, HoldsLogs: true}}
		}
	}
}

func (r *roster) anyLog() bool {
	for _, b := range r.heard {
		if len(b.Replicas) > 0 {
			return true
		}
	}
	return false
}

func (r *roster) noteCounters(counters map[string]uint64) {
	for name, counter := range counters {
		if _, known := r.remember[name]; !known {
			r.names[broker.ID(name)] = name
		}
		r.remember[name] = max(r.remember[name], counter)
	}
}

func (r *roster) counters() map[string]uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.remember)
}

func (r *roster) knownFences() gate.Fences {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.fences
}

func (r *roster) raiseFences(fences gate.Fences) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noteFences(fences)
}

// noteFences also forgets how far a newly fenced node's replicas had got, or the rest would seem to lag.
func (r *roster) noteFences(fences gate.Fences) {
	for name, count := range fences {
		if b, known := r.heard[name]; known && count > r.fences[name] {
			b.Replicas = nil
			r.heard[name] = b
		}
	}
	r.fences = r.fences.Merged(fences)
}

func (r *roster) outlook(region string) (nodes int, term uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.heard), r.terms[region]
}

func (r *roster) nameOf(id string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return cmp.Or(r.names[id], id)
}

// attendance returns the nodes that vote, and those of them that this one cannot hear.
func (r *roster) attendance() (voters, absent []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range r.voters {
		if name != r.self && !r.heard[name].fresh() {
			absent = append(absent, name)
		}
	}
	return r.voters, absent
}

// beats returns each node's latest beat, in order of name.
func (r *roster) beats() []heardBeat {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.SortedFunc(maps.Values(r.heard), func(a, b heardBeat) int { return cmp.Compare(a.Name, b.Name) })
}

// holders counts the other nodes whose replica of a region reaches a sequence.
func (r *roster) holders(region string, sequence uint64) (count int) {
	for _, b := range r.beats() {
		if b.Name != r.self && b.fresh() && slices.ContainsFunc(b.Replicas, func(v replicaBeat) bool { return v.Region == region && v.Last >= sequence }) {
			count++
		}
	}
	return count
}

// trimmedBefore returns how far the other nodes are known to have trimmed a region's log.
func (r *roster) trimmedBefore(region string) (sequence uint64) {
	for _, b := range r.beats() {
		for _, v := range b.Replicas {
			if v.Region == region && v.Current && b.Name != r.self && b.fresh() {
				sequence = max(sequence, v.First)
			}
		}
	}
	return sequence
}
