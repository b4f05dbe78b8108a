package replica

// waiters are the goroutines that wait for a record to be added to a window. The window's mutex guards
// it, so one that finds nothing and joins before it unlocks cannot miss what is added next.
type waiters struct {
	woken chan struct{} // nil unless somebody has joined since the last wake
	// least is the first record that any of them wants. While a replica catches up, thousands wait for records far ahead.
	least uint64
}

// join returns a channel that is closed when a record has been added, or sooner.
func (w *waiters) join(sequence uint64) <-chan struct{} {
	if w.woken == nil {
		w.woken, w.least = make(chan struct{}), sequence
	}
	w.least = min(w.least, sequence)
	return w.woken
}

func (w *waiters) wake(added uint64) {
	if w.woken != nil && added >= w.least {
		close(w.woken)
		w.woken = nil
	}
}
