package log

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/internal/sleep"
)

// leader stands for a region's log: it loses what comes before it is elected, and then answers slowly.
type leader struct {
	electedAt       time.Time
	takes           time.Duration
	nodes           int
	records, probes atomic.Int64
}

func (l *leader) answer(ctx context.Context) error {
	if time.Now().Before(l.electedAt) {
		<-ctx.Done()
		return ctx.Err()
	}
	sleep.For(ctx, l.takes)
	return ctx.Err()
}

func (l *leader) append(t *testing.T, f *flow, within time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	_, err := f.send(ctx, func() (uint64, error) {
		l.records.Add(1)
		if err := l.answer(ctx); err != nil {
			return 0, err
		}
		return 1, nil
	})
	return err
}

func (l *leader) outlook() (nodes int, term uint64) {
	if time.Now().Before(l.electedAt) {
		return l.nodes, 1
	}
	return l.nodes, 2
}

func withLeader(t *testing.T, electedAfter, takes time.Duration, test func(*testing.T, *leader, *flow)) {
	synctest.Test(t, func(t *testing.T) {
		l := &leader{electedAt: time.Now().Add(electedAfter), takes: takes, nodes: 3}
		test(t, l, newFlow(func() error {
			l.probes.Add(1)
			return l.answer(t.Context())
		}, l.outlook))
		time.Sleep(time.Minute) // for the probes to end
	})
}

func TestASlowLeaderIsSentARecordOnce(t *testing.T) {
	withLeader(t, 0, 2*time.Second, func(t *testing.T, l *leader, f *flow) {
		if err := l.append(t, f, time.Minute); err != nil || l.records.Load() != 1 {
			t.Errorf("sent %d times: %v", l.records.Load(), err)
		}
	})
}

func TestALostRecordIsSentAgainAsSoonAsThereIsALeader(t *testing.T) {
	withLeader(t, 710*time.Millisecond, time.Millisecond, func(t *testing.T, l *leader, f *flow) {
		if err := l.append(t, f, 710*time.Millisecond+2*probeEvery); err != nil || l.records.Load() != 2 {
			t.Errorf("sent %d times: %v", l.records.Load(), err)
		}
	})
}

func TestAStalledLogIsSentNoNewRecords(t *testing.T) {
	withLeader(t, 10*time.Second, time.Millisecond, func(t *testing.T, l *leader, f *flow) {
		go func() { _ = l.append(t, f, 5*time.Second) }()
		time.Sleep(time.Second)
		if err := l.append(t, f, time.Second); !errors.Is(err, context.DeadlineExceeded) || l.records.Load() != 1 {
			t.Errorf("%d records were sent: %v", l.records.Load(), err)
		}
	})
}

func TestALargeClusterProbesASlowLogNoMoreThanASmallOne(t *testing.T) {
	probesOfAll := func(nodes int) (probes int) {
		withLeader(t, 0, 10*time.Second, func(t *testing.T, l *leader, f *flow) {
			l.nodes = nodes
			_ = l.append(t, f, time.Minute)
			probes = nodes * int(l.probes.Load())
		})
		return probes
	}
	if small, large := probesOfAll(3), probesOfAll(32); large > small*11/10 {
		t.Errorf("3 nodes send %d probes, and 32 send %d", small, large)
	}
}

func TestALargeClusterFindsANewLeaderAsSoon(t *testing.T) {
	withLeader(t, 710*time.Millisecond, time.Millisecond, func(t *testing.T, l *leader, f *flow) {
		l.nodes = 32
		if err := l.append(t, f, 710*time.Millisecond+2*probeEvery); err != nil {
			t.Error(err)
		}
	})
}
