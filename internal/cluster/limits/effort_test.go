package limits

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/cluster/share"
	"coastpic/internal/cluster/throttle"
)

// smallShare stands for a holder's budget, whatever the cores of this machine.
const smallShare = 0.2

func newSmallBudget() *share.Budget { return share.NewBudget(smallShare, 0) }

// caller has one connection to a node, and a token unless its name is empty.
type caller struct{ ctx context.Context }

func newCaller(t *testing.T, c *Connections, name string) caller {
	socket, _ := net.Pipe()
	ctx := context.WithValue(t.Context(), connectionKey{}, c.add(socket))
	return caller{credential.WithCaller(ctx, credential.Credential{ID: name})}
}

func (c caller) get(route http.HandlerFunc, pattern string) (took time.Duration) {
	r, began := httptest.NewRequestWithContext(c.ctx, http.MethodGet, "/", nil), time.Now()
	r.Pattern = pattern
	ChargeExchanges(route)(&httptest.ResponseRecorder{}, r)
	return time.Since(began)
}

// flood keeps some requests open for a minute. It calls meanwhile in the middle of that.
func flood(atOnce int, request, meanwhile func()) {
	var all sync.WaitGroup
	until := time.Now().Add(time.Minute)
	for range atOnce {
		all.Go(func() {
			for time.Now().Before(until) {
				request()
				time.Sleep(time.Millisecond)
			}
		})
	}
	time.Sleep(time.Minute / 2)
	meanwhile()
	all.Wait()
}

// readRoute is a route as the guard serves it, at which the holder "greedy" has the small share.
func readRoute(g *Effort, answer http.HandlerFunc) http.HandlerFunc {
	g.spent.of(credential.Credential{ID: "greedy"}.Holder(), newSmallBudget)
	route := g.Budgeted(MadeInTurn(answer))
	return func(w http.ResponseWriter, r *http.Request) { NoteServed(r); route(w, r) }
}

func TestAFloodOfReadsGivesWayOnlyWhileStepsAreLate(t *testing.T) {
	const work = 100 * time.Millisecond
	queue := deadline.NewQueue(4)
	for name, do := range map[string]func(context.Context, func()){
		"writing a list": func(ctx context.Context, work func()) { share.Compute(ctx, work) },
		"a search":       func(ctx context.Context, work func()) { _ = queue.Do(ctx, deadline.In(deadline.Past), work) },
		"a replay": func(ctx context.Context, work func()) {
			pace := queue.Pace(func() time.Duration { return deadline.Past })
			work()
			pace.Yield(ctx)
		},
	} {
		for _, pressed := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				c, g, began := NewConnections(settings.Limits{}), new(Effort), time.Now()
				c.pressed = func() bool { return pressed }
				var worked atomic.Int64
				dear := readRoute(g, func(_ http.ResponseWriter, r *http.Request) {
					do(r.Context(), func() { time.Sleep(work); worked.Add(int64(work)) })
				})
				greedy, cheap := newCaller(t, c, "greedy"), readRoute(g, func(http.ResponseWriter, *http.Request) {})
				flood(100, func() { greedy.get(dear, "") }, func() {
					if took := newCaller(t, c, "other").get(dear, ""); pressed && took > work {
						t.Errorf("%s: another token's read took %v", name, took)
					}
					if took := newCaller(t, c, "greedy").get(cheap, ""); took > 0 {
						t.Errorf("%s: the same token's read of another route took %v", name, took)
					}
				})
				if cores := float64(worked.Load()) / float64(time.Since(began)); (cores < 1.5*smallShare) != pressed {
					t.Errorf("%s: with late steps %v, the flood had %.2f cores", name, pressed, cores)
				}
			})
		}
	}
}

func TestConsolesThatShareATokenNeverWaitForTheirAlerts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const work = 5 * time.Millisecond
		c := NewConnections(settings.Limits{})
		c.pressed = func() bool { return true }
		alerts := readRoute(new(Effort), func(_ http.ResponseWriter, r *http.Request) { share.Compute(r.Context(), func() { time.Sleep(work) }) })
		var consoles sync.WaitGroup
		for range 400 {
			console := newCaller(t, c, "greedy")
			consoles.Go(func() {
				for range 30 {
					if took := console.get(alerts, "GET /v1/alerts"); took > 100*work {
						t.Errorf("a poll took %v", took)
						return
					}
					time.Sleep(time.Second)
				}
			})
		}
		consoles.Wait()
	})
}

func TestRequestsWithoutATokenAreBoundedButNoMonitorWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := NewConnections(settings.Limits{}), time.Now()
		c.pressed = func() bool { return true }
		c.unserved.of("", newSmallBudget)
		var answered atomic.Int64
		stranger, monitor, route := newCaller(t, c, ""), newCaller(t, c, ""), func(http.ResponseWriter, *http.Request) { answered.Add(1) }
		flood(10, func() { stranger.get(route, "") }, func() {
			for range 20 {
				if took := monitor.get(route, ""); took > 0 {
					t.Errorf("the monitor waited %v", took)
				}
				time.Sleep(time.Second)
			}
		})
		if cores := float64(answered.Load()) * float64(requestWork) / float64(time.Since(began)); cores > 1.1*smallShare {
			t.Errorf("the flood had %.2f cores", cores)
		}
	})
}

func TestHandshakesGiveWayWhileStepsAreLateUnlessTheyAreSites(t *testing.T) {
	for _, c := range []struct{ pressed, sites, slowed bool }{{false, false, false}, {true, false, true}, {true, true, false}} {
		synctest.Test(t, func(t *testing.T) {
			all, began := NewConnections(settings.Limits{}), time.Now()
			all.pressed = func() bool { return c.pressed }
			for range 2 * handshakesAtOnce {
				r := httptest.NewRequestWithContext(newCaller(t, all, "").ctx, http.MethodPost, "/", nil)
				if r.Context().Value(connectionKey{}).(*connection).awaitHandshake(); c.sites {
					RefundHandshake(r)
				}
			}
			if took := time.Since(began); (took > 0) != c.slowed {
				t.Errorf("%+v: they took %v", c, took)
			}
		})
	}
}

func TestAFloodOfPingsIsReadOnlyAsFastAsItsBudgetAllows(t *testing.T) {
	const pings, preface = 5000, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	c, web := NewConnections(settings.Limits{}), httptest.NewUnstartedServer(http.NotFoundHandler())
	c.noise.of("", newSmallBudget)
	c.Attach(web.Config)
	throttle.InstallPaced(web.Config, c.ChargeUnhandled)
	web.EnableHTTP2 = true
	web.StartTLS()
	defer web.Close()
	config := web.Client().Transport.(*http.Transport).TLSClientConfig
	config.NextProtos = []string{"h2"}
	conn, err := tls.Dial("tcp", web.Listener.Addr().String(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	ping, began := []byte{2: 8, 3: 6, 16: 0}, time.Now()
	go func() { _, _ = conn.Write(append([]byte(preface), slices.Repeat(ping, pings)...)) }()
	if _, err := io.CopyN(io.Discard, conn, int64(pings*len(ping))); err != nil {
		t.Fatal(err)
	}
	if cores := float64(pings*frameWork) / float64(time.Since(began)); cores > 1.1*smallShare {
		t.Errorf("the flood had %.2f cores", cores)
	}
}

// Each of a token's streams is as cheap as a console's, and it may have thousands. A coast's consoles give way only once pictures are late anyway.
func TestOneTokensStreamsGiveWayWhileStepsAreLate(t *testing.T) {
	checkStreams(t, streamsCase{streams: 2000, giveWay: true})
	checkStreams(t, streamsCase{streams: 400, behind: true, giveWay: true})
	checkStreams(t, streamsCase{streams: 400})
}

// So many might be a coast's consoles, and those that they left in an outage. So they lose nothing, but a step goes first.
func TestHundredsOfStreamsGiveWayBeforePicturesAreLate(t *testing.T) {
	for name, want := range map[string]struct {
		streams, pictureBytes int
		stepWithin            time.Duration
		waits                 bool
	}{
		"whole pictures":                 {900, 5 << 20, deadline.LiveStep, true},
		"whole ones beside a final step": {900, 5 << 20, deadline.FinalStep, false},
		"compact ones":                   {400, 64 << 10, deadline.LiveStep, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, cores, picture := NewConnections(settings.Limits{}), deadline.NewQueue(4), make([]byte, want.pictureBytes)
			c.stepping = cores.Stepping
			var pieces atomic.Int64
			watch := ChargeExchanges(readRoute(new(Effort), func(w http.ResponseWriter, _ *http.Request) {
				_ = http.NewResponseController(w).Flush()
				time.Sleep(time.Second)
				_, _ = w.Write(picture)
			}))
			var all sync.WaitGroup
			for range want.streams {
				r := httptest.NewRequestWithContext(newCaller(t, c, "greedy").ctx, http.MethodGet, "/", nil)
				r.Pattern = "GET /v1/watch"
				all.Go(func() { watch(&countedWrites{pieces: &pieces}, r) })
			}
			time.Sleep(time.Second - time.Millisecond)
			var besideStep int64
			_ = cores.Spread(t.Context(), deadline.In(want.stepWithin), func() { time.Sleep(300 * time.Millisecond); besideStep = pieces.Load() })
			ended := time.Now()
			all.Wait()
			whole := int64(want.streams * ((len(picture) + pieceBytes - 1) / pieceBytes))
			if pieces.Load() != whole || time.Since(ended) > 0 || want.waits && besideStep > whole/10 || !want.waits && besideStep < whole {
				t.Errorf("%s: of %d pieces, %d went beside the step, and %d by %v after it", name, whole, besideStep, pieces.Load(), time.Since(ended))
			}
		})
	}
}

// countedWrites takes an answer, and only counts its pieces.
type countedWrites struct {
	httptest.ResponseRecorder
	pieces *atomic.Int64
}

func (c *countedWrites) Write(piece []byte) (int, error) {
	c.pieces.Add(1)
	return len(piece), nil
}

func TestOtherWorkDoesNotQueueBehindEachOfATokensStreams(t *testing.T) {
	const streams, piecesEach = 900, 10
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	c, picture, published := NewConnections(settings.Limits{}), make([]byte, piecesEach*pieceBytes), make(chan struct{})
	var open, all sync.WaitGroup
	watch := ChargeExchanges(readRoute(new(Effort), func(w http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(w).Flush()
		open.Done()
		<-published
		_, _ = w.Write(picture)
	}))
	var pieces atomic.Int64
	for range streams {
		r := httptest.NewRequestWithContext(newCaller(t, c, "greedy").ctx, http.MethodGet, "/", nil)
		r.Pattern = "GET /v1/watch"
		open.Add(1)
		all.Go(func() { watch(&countedWrites{pieces: &pieces}, r) })
	}
	open.Wait()
	close(published)
	turns := 0
	for seen := int64(0); seen < streams*piecesEach; runtime.Gosched() {
		if now := pieces.Load(); now > seen {
			seen, turns = now, turns+1
		}
	}
	if all.Wait(); turns < streams {
		t.Errorf("other work had the core %d times while %d streams each sent a picture", turns, streams)
	}
}

type streamsCase struct {
	streams         int
	behind, giveWay bool
}

// checkStreams sends a token's streams a long picture each second, on a node that is pressed.
func checkStreams(t *testing.T, want streamsCase) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 20
		c, g, picture, began := NewConnections(settings.Limits{}), new(Effort), make([]byte, 5<<20), time.Now()
		c.pressed, c.behind = func() bool { return true }, func() bool { return want.behind }
		g.streamed.of(credential.Credential{ID: "greedy"}.Holder(), newSmallBudget)
		var begun, sent atomic.Int64
		watch := readRoute(g, func(w http.ResponseWriter, r *http.Request) {
			_ = http.NewResponseController(w).Flush()
			time.Sleep(time.Duration(begun.Add(1)) * time.Microsecond) // one after another
			for range seconds {
				if time.Sleep(time.Second); share.Overdrawn(r.Context()) == 0 { // as a follower asks
					_, _ = w.Write(picture)
					sent.Add(1)
				}
			}
			time.Sleep(time.Second) // so that none ends before the last picture
		})
		var all sync.WaitGroup
		for range want.streams {
			console := newCaller(t, c, "greedy")
			all.Go(func() { console.get(watch, "GET /v1/watch") })
		}
		all.Wait()
		cores := float64(sent.Load()) * float64(len(picture)) * float64(answerByteWork) / float64(time.Since(began))
		if want.giveWay && cores > 1.5*smallShare || !want.giveWay && int(sent.Load()) < want.streams*seconds {
			t.Errorf("%+v: the streams had %d pictures, and %.2f cores", want, sent.Load(), cores)
		}
	})
}

// Steps are late after every outage, which is when a whole watch comes back. The works are those of the full coast.
func TestAWatchThatSharesATokenMeetsNoBudget(t *testing.T) {
	const consoles, patience = 400, 500 * time.Millisecond
	type asking struct {
		pattern     string
		work, every time.Duration
	}
	ownPolls := asking{"GET /v1/alerts", time.Millisecond, time.Second}
	for name, habits := range map[string][]asking{
		"polls that another node passes on": {{"GET /v1/sectors/{sector}/watch", 500 * time.Microsecond, time.Second / 2}},
		"a chosen vessel":                   {ownPolls, {"GET /v1/regions/{region}/pictures/{time}/tracks/{track}", 300 * time.Microsecond, time.Second}},
		"names":                             {ownPolls, {"GET /v1/tracks", 10 * time.Millisecond, 30 * time.Second}},
		"a view that is opened again":       {ownPolls, {"GET /v1/view", 0, time.Second / 2}},
	} {
		watch := func(t *testing.T) {
			c, g, until := NewConnections(settings.Limits{}), new(Effort), time.Now().Add(pressedFor)
			c.pressed = func() bool { return true }
			var all sync.WaitGroup
			var slow atomic.Int64
			for _, habit := range habits {
				route := readRoute(g, func(_ http.ResponseWriter, r *http.Request) {
					share.Compute(r.Context(), func() { time.Sleep(habit.work) })
				})
				proxy := newCaller(t, c, "watch")
				for range consoles {
					all.Go(func() {
						for ; time.Now().Before(until); time.Sleep(habit.every) {
							if proxy.get(route, habit.pattern) > patience {
								slow.Add(1)
							}
						}
					})
				}
			}
			if all.Wait(); slow.Load() > 0 {
				t.Errorf("%d requests were slow", slow.Load())
			}
		}
		t.Run(name, func(t *testing.T) { synctest.Test(t, watch) })
	}
}

func TestAWholeWatchLoadsThePageAndSignsInWithoutWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const consoles, requests = 400, 24 // the page's files twice, the sign-in, and a browser's preflights
		c, began := NewConnections(settings.Limits{}), time.Now()
		c.pressed = func() bool { return true }
		var all sync.WaitGroup
		for range consoles {
			browser := newCaller(t, c, "")
			all.Go(func() {
				for range requests {
					browser.get(func(http.ResponseWriter, *http.Request) {}, "")
				}
			})
		}
		if all.Wait(); time.Since(began) > 0 {
			t.Errorf("they waited %v", time.Since(began))
		}
	})
}

func TestWhatWasReadWhileCoresWereToSpareIsNoDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, pressed := NewConnections(settings.Limits{}), false
		c.pressed = func() bool { return pressed }
		reader, route := newCaller(t, c, "checker"), readRoute(new(Effort), func(_ http.ResponseWriter, r *http.Request) { share.Charge(r.Context(), time.Minute) })
		reader.get(route, "")
		pressed = true
		if took := reader.get(route, ""); took > 0 {
			t.Errorf("its first read after a late step waited %v", took)
		}
	})
}
