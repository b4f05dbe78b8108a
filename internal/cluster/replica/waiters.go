package replica

// waiters are the goroutines that wait for something to be added to a window. The window's mutex guards
// it, so one that finds nothing and joins before it unlocks cannot miss what is added next.
type waiters struct {
	woken chan struct{} // nil unless somebody has joined since the last wake
}

// join returns a channel that the next wake closes.
func (w *waiters) join() <-chan struct{} {
	if w.woken == nil {
		w.woken = make(chan struct{})
	}
	return w.woken
}

func (w *waiters) wake() {
	if w.woken != nil {
		close(w.woken)
		w.woken = nil
	}
}
