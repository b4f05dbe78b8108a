// Package gate decides when a node that is starting may vote again.
//
// Raft assumes that a voter never forgets. One whose disk is empty, old or damaged has forgotten,
// and with a lagging peer it can elect a leader that lacks acknowledged records. There is one safe
// way back whatever the disk holds: a barrier, which is a fresh write that the others commit without
// this node. The holders of that write outvote any log that lacks an earlier one. The rest of this
// package is for when there can be no barrier, because too few of the others run.
package gate

import (
	"errors"
	"fmt"
	"strings"
)

// Suspicion ranks how likely a disk is to have forgotten something.
type Suspicion int

// The ranks, from the least suspect.
const (
	Untouched Suspicion = iota // the very files that the node last wrote
	Rebooted                   // the same files, but the disk could have been restored from an image
	Copied                     // other files, or changed by another program
	Unusable
)

// Evidence is what a node knows at the gate.
type Evidence struct {
	Node       string
	Seal       Seal     // from its own disk
	Fences     Fences   // all that it has heard of
	Remembered uint64   // the highest counter that any peer has heard from it
	Voters     int      // how many nodes vote, itself included
	Absent     []string // the voters that it cannot hear
	// Others is the most suspect of the other voters' disks, or Unusable if a log's other replicas
	// are too few to be a majority.
	Others Suspicion
}

// New reports whether the node has never voted, so far as anybody knows.
func (e Evidence) New() bool { return e.Seal.Counter == 0 && e.Remembered == 0 && e.Seal.Fault == "" }

// Fault says why the disk must not be used, if that is known.
func (e Evidence) Fault() error {
	switch {
	case e.Seal.Fault != "":
		return errors.New(e.Seal.Fault)
	case e.Seal.Counter == 0 && e.Remembered > 0:
		return errors.New("its disk is empty, yet it has voted before")
	case e.Seal.Counter < e.Remembered:
		return errors.New("its disk is older than the other nodes remember")
	case e.Fenced():
		return errors.New("its disk is older than the history that the others began without it, after `coastpic admit` or a move")
	}
	return nil
}

// Fenced reports whether the disk is from before a fence that left this node out.
func (e Evidence) Fenced() bool {
	return e.Seal.Counter > 0 && e.Seal.Fences[e.Node] < e.Fences[e.Node]
}

// Hold says why the node may not start without a barrier, or returns nil if it may.
func (e Evidence) Hold() error {
	if fault := e.Fault(); fault != nil {
		return fmt.Errorf("%w; it waits until the other replicas run without it, and then copies their logs", fault)
	}
	absent := strings.Join(e.Absent, ", ")
	switch {
	case len(e.Absent) == 0 && e.Seal.Suspicion > e.Others:
		// Counters miss a copy made just before everybody stopped. Letting the others go first does not.
		return errors.New("its disk is the likeliest to be old, so it waits until the other replicas run without it")
	case len(e.Absent) == 0:
		// Whoever shared a majority with this node is here, and remembers nothing newer.
		return nil
	case e.New():
		return fmt.Errorf("its disk is empty, and only %s can say whether it has voted before: start them", absent)
	case e.Voters-len(e.Absent) <= e.Voters/2:
		return fmt.Errorf("it cannot hear a majority: start %s", absent)
	case e.Seal.Suspicion != Untouched:
		return fmt.Errorf("its machine has restarted or its files were copied, and only %s can say whether it is up to date: start them, or if they are lost for good see `coastpic admit --help`", absent)
	}
	return nil
}
