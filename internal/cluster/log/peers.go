package log

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"coastpic/internal/cluster/log/consensus"
)

// silentAfter is how long a node may go unheard and still count as present.
const silentAfter = 1500 * time.Millisecond

// peers is what this node knows of all the nodes, itself too, from their beats.
type peers struct {
	self       string
	configured []Peer
	founders   []string // the voters until there is a directory

	mu         sync.Mutex
	heard      map[string]heardBeat
	lateness   lateness
	roundTrips map[string]roundTrips
	listing    *consensus.Roster // the directory's newest
	listed     directory         // its note

	allegiances map[string]allegiance // of the other nodes
	listening   time.Time             // since it first heard of a cluster
}

type heardBeat struct {
	beat
	at time.Time
}

func (b heardBeat) fresh() bool { return time.Since(b.at) < silentAfter }

func newPeers(config *Config) *peers {
	p := &peers{self: config.Name, configured: config.Peers, founders: config.voters(), heard: map[string]heardBeat{}, allegiances: map[string]allegiance{}}
	p.roundTrips = map[string]roundTrips{}
	for _, peer := range config.Peers {
		p.heard[peer.Name] = heardBeat{beat: beat{Name: peer.Name, URL: peer.URL, Centre: peer.Centre, HoldsLogs: slices.Contains(p.founders, peer.Name)}}
	}
	return p
}

func (p *peers) hear(b beat) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if b.Storing {
		p.lateness.note(time.Since(p.heard[b.Name].at))
	}
	p.heard[b.Name] = heardBeat{b, time.Now()}
	if newest := p.newest(Directory); newest.Compare(p.listing) != 0 {
		p.listing, p.listed = newest, directoryIn(newest)
	}
	for _, name := range p.listed.Nodes { // one that joined after this node was configured may be silent
		if _, known := p.heard[name]; !known {
			p.heard[name] = heardBeat{beat: beat{Name: name, HoldsLogs: true}}
		}
	}
}

func (p *peers) newest(log string) (newest *consensus.Roster) {
	for _, b := range p.heard {
		if roster := b.Logs[log].Roster; roster.Compare(newest) > 0 {
			newest = roster
		}
	}
	return newest
}

// roster returns the newest that any node's last beat has for a log, or nil.
func (p *peers) roster(log string) *consensus.Roster {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.newest(log)
}

func (p *peers) last(node string) heardBeat {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.heard[node]
}

func (p *peers) directory() directory {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.listed
}

// attendance returns the voters, which are the nodes that hold logs or may be given some, and those of them that this one cannot hear.
func (p *peers) attendance() (voters, absent []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if voters = p.listed.Nodes; len(voters) == 0 {
		voters = p.founders
	}
	for _, name := range voters {
		if name != p.self && !p.heard[name].fresh() {
			absent = append(absent, name)
		}
	}
	return voters, absent
}

func (p *peers) hearMajority() error {
	if voters, absent := p.attendance(); len(voters)-len(absent) <= len(voters)/2 {
		return fmt.Errorf("it cannot hear a majority of the nodes: %v are silent", absent)
	}
	return nil
}

// olderPrograms ends a reason for waiting, if some nodes may not understand all that this one asks.
func (p *peers) olderPrograms() string {
	var older []string
	for _, b := range p.beats() {
		if b.fresh() && b.Storing && b.Protocol < protocol {
			older = append(older, b.Name)
		}
	}
	if len(older) == 0 {
		return ""
	}
	return fmt.Sprintf(" (%v run an older program: if this lasts, upgrade them, and reboot none before that)", older)
}

// beats returns each node's latest beat, in order of name.
func (p *peers) beats() []heardBeat {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.SortedFunc(maps.Values(p.heard), func(a, b heardBeat) int { return cmp.Compare(a.Name, b.Name) })
}

// logAddresses prefers this node's configuration to what the others say of themselves.
func (p *peers) logAddresses() map[string]string {
	p.mu.Lock()
	defer p.mu.Unlock()
	addresses := map[string]string{}
	for name, b := range p.heard {
		addresses[name] = b.LogAddress
	}
	for _, peer := range p.configured {
		addresses[peer.Name] = cmp.Or(peer.LogAddress, addresses[peer.Name])
	}
	maps.DeleteFunc(addresses, func(name, address string) bool { return name == p.self || address == "" })
	return addresses
}
