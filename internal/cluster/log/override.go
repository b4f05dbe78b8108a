package log

import (
	"slices"
	"time"

	"coastpic/internal/cluster/log/gate"
)

// barrierPatience is how long nodes that may be able to make a barrier get to do so before an override.
const barrierPatience = 20 * time.Second

// lastResort keeps an override waiting while there may be a better way in. With the vote of a bad disk,
// a replica that lags can be elected over a sound one that is present.
type lastResort struct {
	log      *Log
	hopeFrom time.Time // since when the other usable disks have been a majority
}

func (r *lastResort) reached(e gate.Evidence) bool {
	usable, sound := r.log.otherDisks()
	switch {
	case usable <= e.Voters/2 || r.log.replicaCount() < 3:
		r.hopeFrom = time.Time{}
		return r.log.knowsWhoIsMissing(e)
	case r.hopeFrom.IsZero():
		r.hopeFrom = time.Now()
	}
	// If this is the only node in trouble, a barrier is sure to come.
	return sound < e.Voters-1 && time.Since(r.hopeFrom) > barrierPatience
}

// otherDisks counts the other voters that are present and fit to start, and those of them that are in no doubt.
func (l *Log) otherDisks() (usable, sound int) {
	voters, _ := l.roster.attendance()
	for _, b := range l.roster.beats() {
		if b.Name != l.config.Name && slices.Contains(voters, b.Name) && b.fresh() && b.Suspicion != gate.Unusable {
			if usable++; !b.Doubted {
				sound++
			}
		}
	}
	return usable, sound
}

// knowsWhoIsMissing keeps an override from fencing a node that has merely not been heard yet, or so
// many that no majority is left.
func (l *Log) knowsWhoIsMissing(e gate.Evidence) bool {
	return len(e.Absent) == 0 || e.Voters-len(e.Absent) > e.Voters/2 && time.Since(l.opened) > 2*silentAfter
}

// override lets the node in on an administrator's word, and fences the absent nodes. Of a bad disk it
// keeps only the groups that cannot run without it: the others may have gone another way.
func (l *Log) override(e gate.Evidence, passed []string) error {
	l.config.Logger.Warn("an administrator has overridden the gate", "held", e.Hold(), "fenced", e.Absent)
	if e.Fault() != nil {
		if err := l.disk.setGroupsAside(passed); err != nil {
			return err
		}
	}
	l.overridden.Store(true)
	return l.admit(e.Fences.Raised(e.Absent))
}
