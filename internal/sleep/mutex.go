package sleep

import (
	"context"
	"math"
	"sync"

	"golang.org/x/sync/semaphore"
)

const allReaders = math.MaxInt32

// Mutex is a sync.RWMutex for a lock that is held across a wait. A simulated clock (testing/synctest) stands still while
// a goroutine waits for one of package sync, so the holder's wait would never end. The zero value is unlocked.
type Mutex struct {
	made   sync.Once
	shares *semaphore.Weighted
}

func (m *Mutex) semaphore() *semaphore.Weighted {
	m.made.Do(func() { m.shares = semaphore.NewWeighted(allReaders) })
	return m.shares
}

func (m *Mutex) acquire(shares int64) {
	_ = m.semaphore().Acquire(context.Background(), shares) // only a context's end fails it
}

// Lock waits until nobody holds the mutex.
func (m *Mutex) Lock() { m.acquire(allReaders) }

// TryLock is Lock, but returns false in place of waiting.
func (m *Mutex) TryLock() bool { return m.semaphore().TryAcquire(allReaders) }

// Unlock must follow Lock.
func (m *Mutex) Unlock() { m.semaphore().Release(allReaders) }

// RLock shares the mutex with other readers.
func (m *Mutex) RLock() { m.acquire(1) }

// RUnlock must follow RLock.
func (m *Mutex) RUnlock() { m.semaphore().Release(1) }
