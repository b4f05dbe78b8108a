package process

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/internal/tracking/parallel"
)

func TestNoCoreIsSpareWhileOtherWorkFillsThem(t *testing.T) {
	var stop atomic.Bool
	var work sync.WaitGroup
	for range 2 * parallel.Cores {
		work.Go(func() {
			for !stop.Load() {
				continue
			}
		})
	}
	spare := 0
	for range 10 {
		if time.Sleep(time.Millisecond); Spare() {
			spare++
		}
	}
	stop.Store(true)
	work.Wait()
	if spare > 5 { // the runtime's count is not exact
		t.Errorf("a core was spare at %d looks of 10", spare)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if AwaitSpare(ctx) != nil {
		t.Error("no core is spare in an idle process")
	}
}

func TestWorkThatCanWaitGoesOnInTheEndHoweverFarBehindTheNodeIs(t *testing.T) {
	fellBehind.Store(new(time.Now().Add(time.Hour)))
	defer fellBehind.Store(nil)
	looks := 0
	for _, overdue := range []func() bool{nil, func() bool { looks++; return looks > 3 }} {
		began := time.Now()
		b := Background{Overdue: overdue, resumed: began.Add(-slice)}
		if b.Yield(t.Context()); time.Since(began) < 3*slice {
			t.Error("it did not give way")
		}
	}
}

func TestOnlyALongSpellOfBeingBehindIsAnOverload(t *testing.T) {
	defer fellBehind.Store(nil)
	longAgo := time.Now().Add(-time.Hour)
	spellBegan.Store(&longAgo)
	fellBehind.Store(&longAgo)
	if FallBehind(); Overloaded() {
		t.Error("a new spell was taken for the old one")
	}
	spellBegan.Store(&longAgo)
	if fellBehind.Store(new(time.Now().Add(time.Hour))); !Overloaded() {
		t.Error("a long spell is no overload")
	}
}
