package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"coastpic/api"
	"coastpic/internal/recording"
	"coastpic/internal/trial/simulate"
	"coastpic/internal/trial/truth"
)

func init() {
	var chosen scenarioFlags
	var options simulate.Options
	var dir, form string
	cmd := &cobra.Command{
		Use:   "simulate --scenario NAME --out DIR",
		Short: "Invent a coast's reports, with the truth behind them",
		Long: "Invent a coast's reports, with the truth behind them.\n\n" +
			"DIR gets coast.json, recording.FORM, truth.jsonl.gz and land.geojson.\n" +
			"The same scenario and seed give the same files. scenarios/README.md says what is modelled.",
		Example: "  coastpic simulate --scenario echo --out run\n" +
			"  coastpic simulate --scenario strait+dark+late --strait-vessels 1000 --seed 7 --form jsonl.gz --out run",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			s, err := chosen.load()
			if err != nil {
				return err
			}
			if !map[string]bool{"jsonl": true, "jsonl.gz": true, "pb": true, "pb.gz": true}[form] {
				return fmt.Errorf("--form is %q: use jsonl, jsonl.gz, pb or pb.gz", form)
			}
			sim, err := simulate.New(s, options)
			if err != nil {
				return err
			}
			if err := writeGeography(sim, dir); err != nil {
				return err
			}
			return writeRun(cmd, sim, s.DurationS, dir, form)
		},
	}
	chosen.addTo(cmd, "echo")
	cmd.Flags().StringVar(&dir, "out", "", "the `folder` to write to")
	cmd.Flags().StringVar(&form, "form", "pb", "the recording's form: jsonl, jsonl.gz, pb or pb.gz")
	cmd.Flags().Uint64Var(&options.Seed, "seed", 1, "picks one run of the scenario")
	cmd.Flags().Int64Var(&options.StartMs, "start-ms", 0, "when the run starts, in Unix milliseconds (default: 1 January 2027)")
	cmd.Flags().BoolVar(&options.NoTruth, "no-truth", false, "write no truth: the run cannot be scored, and is far smaller for many vessels")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	root.AddCommand(cmd)
}

func writeGeography(sim *simulate.Simulator, dir string) error {
	text, err := json.MarshalIndent(sim.Coast(), "", "  ")
	if err := cmp.Or(err, os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(dir, "coast.json"), append(text, '\n'), 0o644),
		os.WriteFile(filepath.Join(dir, "land.geojson"), sim.Land(), 0o644),
	)
}

func writeRun(cmd *cobra.Command, sim *simulate.Simulator, durationS int, dir, form string) (err error) {
	arrivals, err := recording.Create(filepath.Join(dir, "recording."+form))
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, arrivals.Close()) }()
	for _, act := range sim.Preparation() {
		if err := arrivals.Write(&api.Arrival{ReceivedMs: sim.StartMs, Act: &act}); err != nil {
			return err
		}
	}
	writeTruth := func(*truth.Second) error { return nil }
	if !sim.NoTruth {
		truths, failure := truth.Create(filepath.Join(dir, "truth.jsonl.gz"), sim.Truth())
		if failure != nil {
			return failure
		}
		defer func() { err = cmp.Or(err, truths.Close()) }()
		writeTruth = truths.Write
	}
	bar, reports := newProgressBar("simulating", int64(durationS)), 0
	for step, more := sim.Next(); more; step, more = sim.Next() {
		for i := range step.Arrivals {
			err = cmp.Or(err, arrivals.Write(&step.Arrivals[i]))
			reports += len(step.Arrivals[i].Scan.Tracks)
		}
		if err := cmp.Or(err, writeTruth(&step.Truth), cmd.Context().Err()); err != nil {
			return err
		}
		_ = bar.Add(1) // it refuses only the seconds in which the links drain
	}
	bar.Finish()
	cmd.PrintErrf("wrote %d s from %d sites to %s: %d reports, %d a second\n",
		durationS, len(sim.Coast().Sites), dir, reports, reports/durationS)
	return nil
}
