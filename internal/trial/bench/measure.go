package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"coastpic/internal/trial/load"
)

const (
	warmUpS = 15
	// On a machine with cores to spare for the load, each of the three nodes is held to its own.
	coresPerNode, coresToPin = 4, 16
)

func (s *suite) measureOffline(ctx context.Context, seed uint64) error {
	s.Say(fmt.Sprintf("seed %d: fusing a recording of %s", seed, s.Scenario))
	return s.fuseEach(ctx, []any{"--scenario", s.Scenario, "--seed", seed}, func(into *subject, reports float64, o *outcome) {
		into.add(offlineSpeed, reports/o.coreS)
		into.add(offlineMemory, o.peakMiB)
	})
}

func (s *suite) measureStraits(ctx context.Context, seed uint64) error {
	for _, vessels := range s.StraitVessels {
		s.Say(fmt.Sprintf("seed %d: fusing a strait of %d vessels", seed, vessels))
		err := s.fuseEach(ctx, []any{"--scenario", "strait", "--strait-vessels", vessels, "--seed", seed}, func(into *subject, reports float64, o *outcome) {
			into.add(straitCost(vessels), 1e6*o.coreS/reports)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// fuseEach makes one binary recording, and has each subject fuse it.
func (s *suite) fuseEach(ctx context.Context, scenario []any, note func(into *subject, reports float64, o *outcome)) error {
	if _, err := execute(ctx, s.Program, append([]any{"simulate", "--seconds", s.Seconds, "--out", s.scratch}, scenario...)...); err != nil {
		return err
	}
	in := func(name string) string { return filepath.Join(s.scratch, name) }
	for _, subject := range s.subjects {
		o, err := execute(ctx, subject.program, "fuse", "--coast", in("coast.json"), "--in", in("recording.pb"), "--out", in("pictures.pb"))
		if err != nil {
			return err
		}
		reports := numberBefore(" reports: ", o.stderr.String())
		if math.IsNaN(reports) {
			return fmt.Errorf("%s did not say how many reports it fused:\n%s", subject.program, &o.stderr)
		}
		note(subject, reports, o)
	}
	// Or the disk would still be writing them while a cluster waits on it.
	return errors.Join(os.Remove(in("recording.pb")), os.Remove(in("pictures.pb")))
}

// numberBefore reads the word before the first occurrence of a phrase. It is NaN if there is no such number.
func numberBefore(phrase, text string) float64 {
	before, _, found := strings.Cut(text, phrase)
	number, err := strconv.ParseFloat(before[strings.LastIndexAny(before, " \r\n")+1:], 64)
	if !found || err != nil {
		return math.NaN()
	}
	return number
}

func pinnedCores() int {
	if runtime.NumCPU() < coresToPin {
		return 0
	}
	if _, err := exec.LookPath("taskset"); err != nil {
		return 0
	}
	return coresPerNode
}

func (s *suite) measureLive(ctx context.Context, seed uint64) error {
	for _, subject := range s.subjects {
		s.Say(fmt.Sprintf("seed %d: running %s live on three nodes of %s", seed, s.Scenario, subject.name))
		path := filepath.Join(s.scratch, "live.json")
		if _, err := execute(ctx, subject.program, "bench", "--scenario", s.Scenario, "--seed", seed, "--seconds", warmUpS+s.Seconds,
			"--warm-up", warmUpS, "--cores-per-node", pinnedCores(), "--in", s.scratch, "--out", path); err != nil {
			return err
		}
		var result load.Result
		text, err := os.ReadFile(path)
		if err = cmp.Or(err, json.Unmarshal(text, &result)); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		subject.addLive(&result)
	}
	return nil
}

func (s *subject) addLive(r *load.Result) {
	s.pictures = append(s.pictures, r.Picture)
	s.add(pictureDelay, r.Picture.QuantileMs(0.99))
	s.add(straitDelay, r.StraitPicture.QuantileMs(0.99))
	s.add(worstPicture, r.Picture.QuantileMs(1))
	s.add(worstFinal, r.Final.QuantileMs(1))
	s.add(acknowledgement, r.Acknowledgement.QuantileMs(0.99))
	s.add(retried, r.RetryPercent())
	s.add(unanswered, 100*float64(r.Verdicts.Retry)/float64(r.Verdicts.Total()))
	var cores, peakMiB float64
	for _, node := range r.Nodes {
		if node.Name != load.OwnName {
			cores, peakMiB = max(cores, node.Cores), max(peakMiB, float64(node.PeakBytes>>20))
		}
	}
	s.add(nodeCores, cores)
	s.add(nodeMemory, peakMiB)
}

func (s *suite) measureAccuracy(ctx context.Context, seed uint64) error {
	for _, subject := range s.subjects {
		s.Say(fmt.Sprintf("seed %d: scoring %s against the truth", seed, subject.name))
		o, err := execute(ctx, s.Program, "score", "--program", subject.program, // one yardstick for every version
			"--scenario", s.Scenario, "--seeds", seed, "--seconds", s.Seconds, "--json", "--brief")
		if err != nil {
			return err
		}
		var scored struct{ Checks []check }
		if err := json.Unmarshal(o.stdout.Bytes(), &scored); err != nil || len(scored.Checks) == 0 {
			return fmt.Errorf("%s printed no score that can be read: %.200q", subject.program, &o.stdout)
		}
		subject.addAccuracy(scored.Checks)
	}
	return nil
}

// check is a score.Check as it is printed. It has no value where the run had nothing to measure.
type check struct {
	Short string
	Value *float64
	Met   bool
}

func (s *subject) addAccuracy(checks []check) {
	for measure, f := range map[string]figure{"errDS": darkError, "anees": honesty} {
		value := math.NaN()
		// Revision 0's checks come first.
		if i := slices.IndexFunc(checks, func(c check) bool { return c.Short == measure }); i >= 0 && checks[i].Value != nil {
			value = *checks[i].Value
		}
		s.add(f, value)
	}
	s.add(missedChecks, float64(len(slices.DeleteFunc(checks, func(c check) bool { return c.Met }))))
}
