package sleep

import "sync"

// Mutex is for a lock that is held across a wait. A simulated clock (testing/synctest) stands still while a goroutine
// waits for a sync.Mutex, so the holder's wait would never end. The zero value is unlocked.
type Mutex struct {
	made sync.Once
	held chan struct{}
}

// Lock waits until the mutex is free.
func (m *Mutex) Lock() {
	m.made.Do(func() { m.held = make(chan struct{}, 1) })
	m.held <- struct{}{}
}

// Unlock must follow Lock.
func (m *Mutex) Unlock() { <-m.held }
