// Package bench runs every benchmark that fits on one machine, and sums them up.
//
// It runs the program as a user would, in processes of its own. So the system's count of processor
// time and memory leaves nothing out, and another version can be measured in turn.
package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"coastpic/internal/trial/load"
)

// Options describes a benchmark.
type Options struct {
	Program       string // it also makes the recordings
	Against       string // optional
	PeersFile     string // optional
	Dir           string
	Scenario      string
	Seconds       int
	StraitVessels []int
	Repeats       int
	FirstSeed     uint64
	Say           func(string)
}

type suite struct {
	Options
	scratch  string
	subjects []*subject
}

// subject is one version of the program, and all that has been measured of it.
type subject struct {
	name, program string
	samples       map[string][]float64 // by figure: one for each seed
	pictures      []load.Delays
}

func (s *subject) add(f figure, value float64) { s.samples[f.name] = append(s.samples[f.name], value) }

// Run measures, leaves the table and the plots in the folder, and prints the table.
func Run(ctx context.Context, o Options, out io.Writer) (err error) {
	if o.Repeats < 1 || o.Seconds < 1 {
		return errors.New("there is nothing to measure: give at least one repeat and one second")
	}
	s := suite{Options: o, scratch: filepath.Join(o.Dir, "scratch")}
	s.subjects = []*subject{{name: "this version", program: o.Program, samples: map[string][]float64{}}}
	if o.Against != "" {
		s.subjects = append(s.subjects, &subject{name: filepath.Base(o.Against), program: o.Against, samples: map[string][]float64{}})
	}
	if err := os.MkdirAll(s.scratch, 0o755); err != nil {
		return err
	}
	defer os.RemoveAll(s.scratch)
	for seed := o.FirstSeed; seed < o.FirstSeed+uint64(o.Repeats); seed++ {
		for _, measure := range []func(context.Context, uint64) error{s.measureOffline, s.measureStraits, s.measureLive, s.measureAccuracy} {
			if err := measure(ctx, seed); err != nil {
				return err
			}
		}
	}
	text := s.table() + "\n" + s.headlines()
	fmt.Fprint(out, "\n", text)
	return errors.Join(s.write("results.txt", text), s.write("strait.svg", s.straitChart().SVG()), s.write("delay.svg", s.delayChart().SVG()))
}

func (s *suite) write(name, text string) error {
	return os.WriteFile(filepath.Join(s.Dir, name), []byte(text), 0o644)
}

// outcome is what one process printed and used.
type outcome struct {
	stdout, stderr bytes.Buffer
	coreS, peakMiB float64
}

func execute(ctx context.Context, program string, arguments ...any) (*outcome, error) {
	cmd, o := exec.CommandContext(ctx, program), new(outcome)
	for _, argument := range arguments {
		cmd.Args = append(cmd.Args, fmt.Sprint(argument))
	}
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = &o.stdout, &o.stderr, 10*time.Second
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) } // so that it stops its nodes
	if err := cmd.Run(); cmp.Or(err, ctx.Err()) != nil {
		return nil, fmt.Errorf("%s: %w\n%s", cmd, cmp.Or(err, ctx.Err()), &o.stderr)
	}
	o.coreS = (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds()
	o.peakMiB = float64(cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss) / maxRSSPerMiB()
	return o, nil
}

func maxRSSPerMiB() float64 {
	if runtime.GOOS == "darwin" { // which counts bytes, where others count KiB
		return 1 << 20
	}
	return 1 << 10
}
