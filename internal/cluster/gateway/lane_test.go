package gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASiteIsNotChargedForTimeInWhichTheNodeHadNoCoreForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLane(Limits{}.orDefaults())
		l.decode(func() { time.Sleep(time.Minute) })
		if err := l.owes(1 << 20); err != nil {
			t.Error(err)
		}
	})
}
