package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"coastpic/api"
)

func aged(s *share, ageS int64, reports int) *claim {
	return &claim{share: s, timeMs: time.Now().UnixMilli() - ageS*1000, reports: reports}
}

// admitted says whether a scan gets a place without anybody leaving.
func admitted(t *testing.T, q *queue, c *claim) bool {
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	return q.enter(ctx, c) == nil
}

func TestAFullQueueTakesTheFreshestAndTheNearlyLateByTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, flood := &queue{perSite: 8, nowMs: (&memoryLogs{running: true}).NowMs}, &share{}
		blocks := aged(flood, 0, mostInside)
		_, _ = q.enter(t.Context(), aged(flood, 0, 1)), q.enter(t.Context(), blocks)
		var order []int64
		for _, ageS := range []int64{4, 60, 1, 9, 0, 2, 8} {
			c := aged(&share{}, ageS, mostInside)
			if ageS == 0 {
				c.share = flood // which has one inside already
			}
			go func() {
				_ = q.enter(t.Context(), c)
				order = append(order, ageS)
				q.leave(c, false)
			}()
		}
		synctest.Wait()
		q.leave(blocks, false)
		if synctest.Wait(); !slices.Equal(order, []int64{1, 9, 2, 8, 4, 0, 60}) {
			t.Errorf("they went in the order of ages %v", order)
		}
	})
}

func TestNeitherLateScansNorTroubledSitesCanFillTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &queue{perSite: 8, nowMs: (&memoryLogs{running: true}).NowMs}
		for admitted(t, q, aged(&share{}, 60, 500)) || admitted(t, q, aged(&share{troubled: true}, 0, 500)) {
			continue
		}
		if !admitted(t, q, aged(&share{}, 0, 500)) {
			t.Errorf("a sound site's fresh scan found no room beside %+v", q.inside)
		}
	})
}

// stream sends a scan of 500 reports so many times a second, and returns how many reports were refused.
func stream(t *testing.T, g *Gateway, perSecond, seconds int) int64 {
	var refused atomic.Int64
	var scans sync.WaitGroup
	scan := crowd("west", 500)
	for range perSecond * seconds {
		time.Sleep(time.Second / time.Duration(perSecond))
		scan.TimeMs = time.Now().UnixMilli()
		body, _ := scan.AppendBinary(nil)
		scans.Go(func() {
			_, ack := send(t, g, "west", body, "Content-Type", "application/x-protobuf")
			refused.Add(int64(ack.Counts.Retry))
		})
	}
	scans.Wait()
	return refused.Load()
}

// oneForMany lets one site stand for all that use a node.
var oneForMany = Limits{ScansAtOnce: 1000, ReportsPerSecond: 1_000_000}

// A slow disk delays every record alike, however many there are, so to hold scans back for it would only lose reports.
func TestALogThatIsSlowButKeepsUpLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logs := &memoryLogs{running: true, before: func(*api.Scan) error { time.Sleep(700 * time.Millisecond); return nil }}
		if refused := stream(t, New(logs, sound.Coast.Bounds, oneForMany, prometheus.NewRegistry()), 40, 3); refused != 0 {
			t.Errorf("%d of 60,000 reports were refused", refused)
		}
	})
}

func TestNothingIsRefusedOnceAnOutageIsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logs := &memoryLogs{running: true, before: func(*api.Scan) error { time.Sleep(answerWithin); return errors.New("no majority") }}
		g := New(logs, sound.Coast.Bounds, oneForMany, prometheus.NewRegistry())
		if stream(t, g, 100, 4); !g.InStorm() {
			t.Error("400 refusals in four seconds made no storm")
		}
		logs.before = func(*api.Scan) error { time.Sleep(300 * time.Millisecond); return nil }
		if refused := stream(t, g, 100, 3); refused != 0 || g.InStorm() {
			t.Errorf("%d reports were refused, and the storm is %v", refused, g.InStorm())
		}
	})
}

func TestAScanThatFindsNoRoomIsNamedButNotLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logs := &memoryLogs{}
		g := New(logs, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry())
		_ = g.queue.enter(t.Context(), aged(&share{}, 0, mostInside))
		status, ack := send(t, g, "west", scanOf("west", -0.5, 0.5).AppendJSON(nil))
		if status != http.StatusServiceUnavailable || ack.Counts != (api.Counts{Retry: 2}) || ack.Refused[1].Label != "1" {
			t.Errorf("%d %+v", status, ack)
		}
		if len(logs.verdicts) != 0 || g.heldBytes.Load() != 0 {
			t.Errorf("%d records were logged, and %d bytes are held", len(logs.verdicts), g.heldBytes.Load())
		}
	})
}

func TestANodeThatIsCutOffSaysSoAtOnceButCannotBeMadeToSpin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reach, cutOff := context.WithCancelCause(t.Context())
		cutOff(errors.New("cut off"))
		g, body := New(&memoryLogs{reach: reach}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry()), scanOf("west", -0.5).AppendJSON(nil)
		began := time.Now()
		if _, ack := send(t, g, "west", body); time.Since(began) != 0 || ack.Refused[0].Reason != "cut off" {
			t.Errorf("after %v: %+v", time.Since(began), ack)
		}
		for range 100 {
			send(t, g, "west", body)
		}
		if took := time.Since(began); took < 20*time.Second {
			t.Errorf("a client that never pauses was refused 100 times in %v", took)
		}
	})
}
