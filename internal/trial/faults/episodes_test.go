package faults

import (
	"testing"
	"testing/synctest"
	"time"

	"coastpic/internal/cluster/settings"
)

// idleMachine takes 2 s to stop, as a node does that has lost its majority.
type idleMachine struct{ machine }

func (idleMachine) member() settings.Member { return settings.Member{} }
func (idleMachine) remark(string)           {}
func (idleMachine) crashed() error          { return nil }
func (idleMachine) start() error            { return nil }
func (idleMachine) stop()                   { time.Sleep(2 * time.Second) }

func (m idleMachine) stepClock(time.Duration) (mend, error) { return m.start, nil }

func idleDirector(t *testing.T) *director {
	return &director{ctx: t.Context(), cluster: &cluster{machines: []machine{idleMachine{}, idleMachine{}, idleMachine{}}, replicas: 3}}
}

func TestAFaultBeginsWithItsFirstNodeAndHoldsFromItsLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, beganMs := idleDirector(t), time.Now().UnixMilli()
		d.strike(restarted, "of all", 0, 1, 2)()
		if fault := d.faults[0]; fault.FromMs != beganMs || fault.StruckMs != beganMs+6100 {
			t.Errorf("a fault that began at %d is told as %+v", beganMs, fault)
		}
	})
}

func TestOnlyAMajorityOfClocksIsToldAsAhead(t *testing.T) {
	d := idleDirector(t)
	step := func(index int, by time.Duration) (end func()) {
		return d.strike(kind{strike: func(t target) (mend, error) { return t.stepClock(by) }}, "", index)
	}
	end := step(0, time.Hour)
	step(1, -time.Second)()
	step(1, 400*time.Millisecond)()
	end()
	step(2, 400*time.Millisecond)()
	for i, wantMs := range []int64{0, 400, 0, 0} {
		if d.faults[i].MostAheadMs != wantMs {
			t.Errorf("fault %d is %+v, where most clocks were %d ms ahead", i, d.faults[i], wantMs)
		}
	}
}
