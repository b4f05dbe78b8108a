package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"coastpic/api"
	"coastpic/internal/trial/drill"
	"coastpic/internal/trial/realdata"
	"coastpic/internal/trial/score/recorded"
	"coastpic/internal/trial/simulate"
)

// drillCommand is the flags of `coastpic drill`.
type drillCommand struct {
	scenario  scenarioFlags
	recording string
	seeds     []uint
	list      bool
}

func init() {
	var d drillCommand
	cmd := &cobra.Command{
		Use:   "drill (--scenario SCENARIO | --recording NAME)",
		Short: "Hold the alerts against a simulation's truth, or count those of a real recording",
		Long: "Measure how many emergencies raise an alert in time, and how many alerts are needless.\n" +
			"The variant +incidents stages emergencies in any invented scenario. internal/alerts/README.md defines the measures.\n" +
			"Real recordings are read from the folder that " + realdata.Setting + " names.",
		Example: "  coastpic drill --scenario bay+hulls+incidents --seeds 1,2,3\n  coastpic drill --recording solent-ais --list",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if d.recording != "" {
				return d.countRecorded(cmd)
			}
			return d.judgeSimulated(cmd)
		},
	}
	d.scenario.addTo(cmd, "")
	cmd.Flags().StringVar(&d.recording, "recording", "", "the `name` of a real recording of AIS: "+strings.Join(recorded.Names[1:], ", ")+", world-ais")
	cmd.Flags().UintSliceVar(&d.seeds, "seeds", []uint{1}, "one run for each of these `seeds`")
	// It shows which alerts were needless; no gain was measured. Off, as the count is enough to judge by. Turn it on to tune a threshold
	// (journal/alert-thresholds.md).
	cmd.Flags().BoolVar(&d.list, "list", false, "list the needless alerts")
	cmd.MarkFlagsOneRequired("scenario", "recording")
	cmd.MarkFlagsMutuallyExclusive("scenario", "recording")
	root.AddCommand(cmd)
}

func (d *drillCommand) judgeSimulated(cmd *cobra.Command) error {
	chosen, err := d.scenario.load()
	if err != nil {
		return err
	}
	bar := newProgressBar("drilling", int64(chosen.DurationS*len(d.seeds)))
	var all drill.Result
	for _, seed := range d.seeds {
		simulator, err := simulate.New(chosen, simulate.Options{Seed: uint64(seed)})
		if err != nil {
			return err
		}
		result, err := drill.Simulated(cmd.Context(), simulator, func() { _ = bar.Add(1) })
		if err != nil {
			return err
		}
		all.Add(result)
	}
	bar.Finish()
	d.printAlerts(cmd.OutOrStdout(), slices.Concat(all.Needless, all.Doubtful, all.WidePasses))
	_, err = fmt.Fprint(cmd.OutOrStdout(), &all)
	return err
}

func (d *drillCommand) countRecorded(cmd *cobra.Command) error {
	for _, seed := range d.seeds {
		c, arrivals, err := recorded.AIS(cmd.Context(), d.recording, uint64(seed))
		if err != nil {
			return err
		}
		tally, err := drill.Recorded(c, arrivals)
		if err != nil {
			return err
		}
		d.printAlerts(cmd.OutOrStdout(), tally.Alerts)
		fmt.Fprintf(cmd.OutOrStdout(), "seed %d: %d alerts %s in %.0f minutes of %d vessels; %.1f are allowed\n",
			seed, len(tally.Alerts), drill.ByKind(tally.Alerts), tally.Minutes, tally.Vessels, tally.Allowed())
	}
	return nil
}

func (d *drillCommand) printAlerts(out io.Writer, alerts []api.Alert) {
	for _, a := range alerts {
		if d.list {
			fmt.Fprintf(out, "%d %.5f,%.5f %s %v %s\n", a.RaisedMs, a.Lat, a.Lon, a.Kind, a.Tracks, a.Reason)
		}
	}
}
