package replica

import (
	"context"
	"fmt"
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// A sector divides in place. The new half's log is made on the nodes of the whole, and each replica that reaches the division
// leaves a copy of its state to the new half's replica beside it. That takes no step and no file, so the new half gives verdicts
// at once, however far behind those are. A replica that starts again either reaches the division again, or starts from the
// last stretch of the whole, as the new half then can. See journal/dividing-in-place.md.

// Atlas is what a node knows of the coast's divisions, and keeps through restarts.
type Atlas interface {
	// Layout returns the sectors as they are now. A later one has the same sectors in the same places, and perhaps more.
	Layout() *coast.Layout
	Forks() []sector.Fork
	// Divide takes note of a fork, unless it is known, or is of a sector that is not.
	Divide(sector.Fork) error
	// GiveUp takes back a division whose agreement an admit has given up, and GivenUp lists those.
	GiveUp(coast.Division) error
	GivenUp() []coast.Division
	// Storing returns the divisions whose new halves have history of their own on this node.
	Storing() []coast.Division
	// Bequeath offers a new sector's replica its state at the fork.
	Bequeath(sector.Fork, *sector.Sector)
}

// noteDivision comes before each record is applied, so that nothing is done after a fork on a node that could forget it.
func (f *follower) noteDivision(sequence uint64, stampMs int64) error {
	if f.state == nil {
		return nil
	}
	d, due := f.state.DivisionBy(stampMs)
	if !due {
		return nil
	}
	fork := sector.Fork{Division: d, FirstSequence: sequence}
	if err := f.learnForks([]sector.Fork{fork}); err != nil {
		return err
	}
	if !f.state.OpenedAsHalf() {
		f.Bequeath(fork, f.state.Heir())
	}
	return nil
}

// Passed is the divisions that a replica's log had passed at some time of its clock.
type Passed struct {
	ClockMs   int64            `json:"clock_ms"`
	Divisions []coast.Division `json:"divisions,omitempty"`
	Next      coast.Division   `json:"next,omitzero"` // that it has agreed to
}

func (f *follower) notePassed() {
	if f.edition != 0 { // until the log is founded, it says nothing of divisions
		next, _ := f.state.NextDivision()
		f.passed.Store(&Passed{f.state.ClockMs(), f.state.Divisions(), next})
	}
}

// lacks reports whether the log has gone past a division without making it.
func (p *Passed) lacks(d coast.Division) bool {
	return p != nil && p.ClockMs >= d.AtMs && !slices.Contains(p.Divisions, d)
}

// mostLack is the test for taking a division back. That ends a sector, so no one replica's word is enough.
func mostLack(d coast.Division, statuses []Status, replicas []string) bool {
	lacking := 0
	for _, s := range statuses {
		if (s.Phase == Current || s.Records()) && s.Passed.lacks(d) && slices.Contains(replicas, s.Node) {
			lacking++
		}
	}
	return lacking > len(replicas)/2
}

// learnFork takes back one that most replicas lack. Until they do, it passes over one that this node's replica lacks.
func (s *Set) learnFork(fork sector.Fork) error {
	index, known := s.Layout().SectorIndex(fork.From)
	if !known {
		return nil
	}
	if mostLack(fork.Division, s.Statuses(index), s.placement(index).Replicas) {
		return s.GiveUp(fork.Division)
	}
	if r := s.local(index); r != nil && r.passed.Load().lacks(fork.Division) {
		return nil
	}
	return s.Divide(fork)
}

func (s *Set) giveUp(divisions []coast.Division) error {
	for _, d := range divisions {
		if err := s.GiveUp(d); err != nil {
			return fmt.Errorf("noting that %s has not divided: %w", d.From, err)
		}
	}
	return nil
}

// abandoned returns the sectors that came of divisions which were taken back.
func (s *Set) abandoned() (ids []string) {
	for _, d := range s.GivenUp() {
		if _, inUse := s.Layout().SectorIndex(d.To); !inUse {
			ids = append(ids, d.To)
		}
	}
	return ids
}

func (s *Set) learnForks(forks []sector.Fork) error {
	for _, fork := range forks {
		if err := s.learnFork(fork); err != nil {
			return fmt.Errorf("noting whether %s has divided: %w", fork.From, err)
		}
	}
	sectors := len(s.Layout().Sectors)
	for index := int(s.sectorsMet.Swap(int32(sectors))); index < sectors; index++ {
		s.Show.SetCurrent(index, s.Current(index)) // so that its readers hear from this node, and wait for it
	}
	return nil
}

// found makes a new sector's log again if the cluster has been restored from a backup, or every node has lost its logs.
// Otherwise it exists. It goes on from the end of the nodes' history.
func (s *Set) found(ctx context.Context, index int) {
	id := s.idOf(index)
	if _, divided := s.Layout().Origin(id); !divided {
		return
	}
	for s.Log.Create(ctx, id, 1) != nil && sleep.For(ctx, surveyEvery) {
		continue
	}
}
