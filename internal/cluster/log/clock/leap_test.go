package clock

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/internal/cluster/host"
	"coastpic/internal/known"
)

const day = 24 * time.Hour

// voters are three nodes that hear each other at once, on simulated time.
type voters struct {
	t      *testing.T
	clocks [3]*Clock
	ahead  [3]time.Duration // of each wall clock
	sites  map[string]time.Duration
}

func withVoters(t *testing.T, test func(*voters)) {
	synctest.Test(t, func(t *testing.T) {
		v := &voters{t: t}
		for i := range v.clocks {
			v.clocks[i] = New(func() time.Time { return time.Now().Add(v.ahead[i]) })
		}
		v.run(time.Second)
		test(v)
	})
}

func (v *voters) run(lasts time.Duration) {
	for until := time.Now().Add(lasts); time.Now().Before(until); time.Sleep(200 * time.Millisecond) {
		for site, ahead := range v.sites {
			_ = v.clocks[0].Witness(site, time.Now().Add(ahead).UnixMilli())
		}
		for _, c := range v.clocks {
			var offsets []time.Duration
			var memories []Memory
			for _, other := range v.clocks {
				offsets = append(offsets, other.Wall()-c.Elapsed())
				if m, has := other.Memory(); has {
					memories = append(memories, Memory{m.Offset + other.Elapsed() - c.Elapsed(), m.Unbroken})
				}
			}
			c.Weigh(v.clocks[0].Testimony())
			c.Adjust(offsets, len(v.clocks), memories...)
		}
	}
}

// powerCut stops every machine for a while.
func (v *voters) powerCut(lasts time.Duration) {
	path := filepath.Join(v.t.TempDir(), "clock")
	err := v.clocks[0].Save(path, host.Machine().Uptime())
	text, _ := os.ReadFile(path)
	if err != nil || os.WriteFile(path, []byte(strings.Replace(string(text), `"Boot":"`, `"Boot":"another`, 1)), 0o600) != nil {
		v.t.Fatal("the time was not saved: ", err)
	}
	time.Sleep(lasts)
	for i, old := range v.clocks {
		v.clocks[i] = New(old.wall)
		v.clocks[i].Recall(path, host.Machine().Uptime())
	}
}

func (v *voters) requireAhead(why string, want time.Duration) {
	v.t.Helper()
	for i, c := range v.clocks {
		if nowMs, err := c.NowMs(); err != nil || (time.Until(time.UnixMilli(nowMs))-want).Abs() > Tolerance {
			v.t.Fatalf("%s: clock %d is %v ahead, %v", why, i, time.Until(time.UnixMilli(nowMs)), err)
		}
	}
}

func (v *voters) requireUnset(why string) {
	v.t.Helper()
	for i, c := range v.clocks {
		if _, err := c.NowMs(); err == nil {
			v.t.Fatalf("%s: clock %d is set", why, i)
		}
	}
}

func all(ahead time.Duration) [3]time.Duration { return [3]time.Duration{ahead, ahead, ahead} }

func TestALeapIsHeldForAsLongAsNothingBearsItOut(t *testing.T) {
	for _, sites := range []map[string]time.Duration{nil, {"a": 0, "b": -8 * time.Second}, {"a": 0, "b": 0, "wrong": time.Hour}} {
		withVoters(t, func(v *voters) {
			v.ahead, v.sites = all(time.Hour), sites
			v.run(20 * time.Minute)
			v.requireAhead("while the clocks are wrong", 0)
			if _, err := v.clocks[0].Error(); err != nil || v.clocks[0].Witness("a", time.Now().UnixMilli()) != nil {
				v.t.Errorf("the node does not serve on: %v", err)
			}
		})
	}
}

func TestSitesOrAnAdministratorBearALeapOut(t *testing.T) {
	withVoters(t, func(v *voters) {
		v.ahead, v.sites = all(day), map[string]time.Duration{"a": day, "b": day - 8*time.Second, "slow": 0}
		v.run(3 * time.Second)
		v.requireAhead("the sites may be as wrong, for a moment", 0)
		if v.clocks[0].Witness("a", time.Now().Add(day).UnixMilli()) == nil {
			v.t.Error("a scan would be refused for good, as from the future")
		}
		v.run(3 * time.Second)
		v.requireAhead("most sites agree", day)

		v.ahead, v.sites = all(2*day), nil
		v.run(time.Second)
		v.clocks[1].Confirm()
		v.run(time.Second)
		v.requireAhead("an administrator has told one node", 2*day)
	})
}

func TestAScanThatALeapOfEveryClockMakesLateWaitsUntilSitesGoOnWithTheOldTime(t *testing.T) {
	const leap = 20 * time.Second
	for name, c := range map[string]struct {
		ahead [3]time.Duration
		sites map[string]time.Duration
		waits [2]bool // at first, and two seconds later
	}{
		"no site has news":         {all(leap), nil, [2]bool{true, true}},
		"most sites have leapt":    {all(leap), map[string]time.Duration{"a": leap, "b": leap, "c": leap, "slow": 0}, [2]bool{true, true}},
		"a far site has not":       {all(leap), map[string]time.Duration{"a": -8 * time.Second}, [2]bool{true, false}},
		"one node's clock has not": {[3]time.Duration{leap, leap, 0}, nil, [2]bool{false, false}},
	} {
		withVoters(t, func(v *voters) {
			beforeMs := time.Now().UnixMilli()
			v.ahead, v.sites = c.ahead, c.sites
			for i, lasts := range []time.Duration{400 * time.Millisecond, 2 * time.Second} {
				if v.run(lasts); (v.clocks[0].Witness("other", beforeMs) != nil) != c.waits[i] {
					v.t.Errorf("if %s, then at look %d it should wait: %v", name, i, c.waits[i])
				}
			}
		})
	}
}

func TestAClusterResumesUnaidedAfterDaysWithoutPower(t *testing.T) {
	withVoters(t, func(v *voters) {
		v.powerCut(30 * time.Second)
		v.run(time.Second)
		v.requireAhead("after a short stop", 0)

		v.powerCut(3 * day)
		v.sites = map[string]time.Duration{"a": 0}
		v.run(6 * time.Second)
		v.requireAhead("a site agrees", 0)

		v.powerCut(3 * day)
		v.sites = nil
		backlog := time.Now().Add(-day).UnixMilli()
		for range 35 {
			_ = v.clocks[0].Witness("a", backlog)
			v.run(time.Second)
		}
		v.requireAhead("no site has news", 0)
	})
}

func TestClocksThatStartAheadAreNotBelieved(t *testing.T) {
	for why, start := range map[string]struct {
		ahead [3]time.Duration
		sites map[string]time.Duration
		lasts time.Duration
	}{
		"the time service soon corrects them": {all(time.Hour), nil, 15 * time.Second},
		"the sites contradict them":           {all(time.Hour), map[string]time.Duration{"a": 0}, time.Hour},
		"one clock contradicts them":          {[3]time.Duration{time.Hour, time.Hour, 0}, nil, 5 * time.Minute},
		"no outage is so long":                {all(365 * day), nil, time.Hour},
	} {
		withVoters(t, func(v *voters) {
			v.powerCut(10 * time.Second)
			v.ahead, v.sites = start.ahead, start.sites
			v.run(start.lasts)
			v.requireUnset(why)
			v.ahead = all(0)
			v.run(time.Second)
			v.requireAhead(why, 0)
		})
	}
}

func TestARestartWithoutARebootKeepsTheTime(t *testing.T) {
	if host.Machine().Uptime().Boot == "" {
		t.Skip("this system does not tell its uptime")
	}
	path, before := filepath.Join(t.TempDir(), "clock"), New(time.Now)
	before.Adjust([]time.Duration{before.ownOffset()}, 1)
	if err := before.Save(path, host.Machine().Uptime()); err != nil {
		t.Fatal(err)
	}
	c := New(func() time.Time { return time.Now().Add(time.Hour) })
	c.Recall(path, host.Machine().Uptime())
	memory, _ := c.Memory()
	c.Adjust([]time.Duration{c.ownOffset()}, 1, memory)
	if nowMs, err := c.NowMs(); err != nil || time.Until(time.UnixMilli(nowMs)).Abs() > time.Minute {
		t.Errorf("it is %v ahead, %v", time.Until(time.UnixMilli(nowMs)), err)
	}
}

func TestAClockThatRunsOnAloneStaysBehindAMajority(t *testing.T) {
	const right = time.Hour
	c := New(time.Now)
	c.Adjust([]time.Duration{right + 3*time.Second}, 1)
	c.Adjust([]time.Duration{right + 3*time.Second, right}, 3, Memory{right + 3*time.Second, true}, Memory{right, true})
	if memory, _ := c.Memory(); memory.Offset != right {
		t.Errorf("it is %v ahead of the only other voter", memory.Offset-right)
	}
}

func TestOneFastSiteDoesNotOutvoteThePromptOnes(t *testing.T) {
	for leap := 6 * time.Second; leap <= 12*time.Second; leap += time.Second {
		withVoters(t, func(v *voters) {
			v.ahead, v.sites = [3]time.Duration{leap, leap, 0}, map[string]time.Duration{"a": 0, "b": 0, "fast": 3 * time.Second}
			v.run(time.Minute)
			v.requireAhead("most sites keep the old time", 0)
		})
	}
}

func TestALeapBackIsHeldWhileTheSitesContradictIt(t *testing.T) {
	for _, back := range []time.Duration{-3 * time.Second, -30 * time.Second, -time.Hour} {
		for _, ahead := range [][3]time.Duration{all(back), {back, back, 0}} {
			withVoters(t, func(v *voters) {
				v.ahead, v.sites = ahead, map[string]time.Duration{"a": 0, "b": 0, "wrong": back}
				v.run(20 * time.Minute)
				v.requireAhead("while the clocks are wrong", 0)
				if _, err := v.clocks[0].Error(); err != nil || v.clocks[0].Witness("a", time.Now().UnixMilli()) != nil || v.clocks[0].Doubt() != 0 {
					v.t.Errorf("the node does not serve on: %v", err)
				}
				v.sites["a"] = back
				v.run(20 * time.Second)
				if back < -lateBy { // or else they pass for late
					v.requireAhead("most sites have been set back too", back)
				}
			})
		}
	}
}

func TestLateSitesBearOutNoLeapBack(t *testing.T) {
	withVoters(t, func(v *voters) {
		v.ahead, v.sites = all(-4*time.Second), map[string]time.Duration{"prompt": 0, "a": -3 * time.Second, "b": -8 * time.Second}
		v.run(20 * time.Minute)
		v.requireAhead("a prompt site rules it out", 0)
	})
}

func TestClocksThatStartBehindAreNotBelievedAgainstTheSites(t *testing.T) {
	withVoters(t, func(v *voters) {
		v.powerCut(day)
		v.ahead, v.sites = all(-365*day), map[string]time.Duration{"a": 0}
		v.run(time.Hour)
		v.requireUnset("their batteries are flat")
		v.ahead = all(0)
		v.run(10 * time.Second)
		v.requireAhead("they have been set", 0)
	})
}

func TestACorrectionBackLetsNoLaterLeapPass(t *testing.T) {
	withVoters(t, func(v *voters) {
		const right = -20 * time.Second
		v.ahead = all(right)
		v.run(30 * time.Second)
		v.requireAhead("no site objects", right)
		v.ahead, v.sites = all(right+15*time.Second), map[string]time.Duration{"a": right}
		v.run(time.Minute)
		v.requireAhead("the sites have not leapt", right)
	})
}

func TestLateSitesDoNotHoldBackALeapThatEveryClockShows(t *testing.T) {
	withVoters(t, func(v *voters) {
		const right = 6 * time.Second
		v.ahead, v.sites = all(right), map[string]time.Duration{"prompt": right, "a": right - 5*time.Second, "b": right - 8*time.Second}
		v.run(10 * time.Second)
		v.requireAhead("no scan rules it out", right)
	})
}

func TestOneSlowClockAndLateSitesDoNotHoldBackASmallCorrection(t *testing.T) {
	withVoters(t, func(v *voters) {
		const right = 3 * time.Second
		v.ahead, v.sites = [3]time.Duration{right, right, 0}, map[string]time.Duration{"prompt": right, "a": right - 2*time.Second, "b": right - 6*time.Second}
		v.run(10 * time.Second)
		v.requireAhead("no scan rules it out", right)
	})
}

func TestASiteThatFitsNeitherTimeDoesNotHoldBackACorrection(t *testing.T) {
	withVoters(t, func(v *voters) {
		const right = -4 * time.Second
		v.ahead, v.sites = [3]time.Duration{right, right, right}, map[string]time.Duration{"prompt": right, "fast": time.Hour}
		v.run(30 * time.Second)
		v.requireAhead("no scan speaks for the kept time", right)
	})
}

func TestOneFastSiteConfirmsNoLeapOfEveryClock(t *testing.T) {
	known.Bug(t, "P-200")
	withVoters(t, func(v *voters) {
		v.ahead, v.sites = all(9*time.Second), map[string]time.Duration{"a": 0, "b": 0, "fast": 3 * time.Second}
		v.run(time.Minute)
		v.requireAhead("most sites keep the old time", 0)
	})
}
