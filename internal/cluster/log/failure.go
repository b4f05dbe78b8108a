package log

import (
	"errors"
	"slices"
	"time"

	"coastpic/internal/cluster/log/store"
)

// unreadableLimit is for how long new processes try a disk that fails reads, before it is taken to have bad blocks.
const unreadableLimit = 30 * time.Second

// fail never returns, since the store cannot go on.
func (l *Log) fail(why error) {
	if !l.failure.CompareAndSwap(nil, &why) {
		select {}
	}
	l.config.Logger.Error("the logs' store has failed", "why", why)
	if errors.Is(why, store.ErrForeign) {
		select {} // Ready tells the administrator
	}
	if !errors.Is(why, store.ErrDamaged) {
		time.Sleep(time.Second) // a new process may fare no better
	}
	if l.beyondRepair(why) {
		if err := l.store.SetAside(why); err != nil {
			l.config.Logger.Error("the logs cannot be set aside", "why", err)
			time.Sleep(time.Second)
		}
	}
	l.config.StartAgain(why.Error())
	select {}
}

// beyondRepair gives up on files that may yet be sound only if the other nodes are going on without them.
func (l *Log) beyondRepair(why error) bool {
	if errors.Is(why, store.ErrUnreadable) && l.store.UnreadableFor() > unreadableLimit {
		return !slices.ContainsFunc(l.allLogs(), func(s State) bool { return s.Leader == "" || s.Leader == l.config.Name })
	}
	return errors.Is(why, store.ErrDamaged)
}
