package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"

	"github.com/spf13/cobra"

	"coastpic/client"
	"coastpic/internal/trial/promises"
)

func init() {
	var f loadFlags
	var options promises.Options
	var clusterFile string
	cmd := &cobra.Command{
		Use:   "check --cluster CLUSTER.JSON --scenario NAME",
		Short: "Load a fresh cluster while you break it, and hold all that happens against the promises",
		Long: `Drive a cluster as load does, record what its sites and consoles send and get, and hold the record
against each promise in docs/promises.md. The cluster must have had no reports before. Make whatever
faults you like meanwhile, and bring every node back before the end. An interrupt ends the load early.`,
		Example: `  coastpic check --cluster cluster.json --scenario coast --seconds 300 --one-export --out result.json
  coastpic check explain result.json faults.json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if f.options.Cluster, err = client.ReadCluster(clusterFile); err != nil {
				return err
			}
			if err := f.resolve(); err != nil {
				return err
			}
			if options.Sharing {
				if options.Admin, err = (&clusterFlags{manifest: clusterFile}).client(); err != nil {
					return err
				}
			}
			options.Load = f.options
			options.Load.Progress = func(seconds int, line string) {
				if seconds%10 == 0 {
					fmt.Fprintf(cmd.ErrOrStderr(), "%d s: %s\n", seconds, line)
				}
			}
			// The first interrupt ends the load, and what was recorded is still checked. The second ends the program.
			options.Enough = cmd.Context().Done()
			context.AfterFunc(cmd.Context(), func() { signal.Reset() })
			result, err := promises.Check(context.WithoutCancel(cmd.Context()), options)
			if err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), result.Load)
			return errors.Join(saveFindings(f.out, result), showFindings(cmd, result))
		},
	}
	f.addTo(cmd)
	flags := cmd.Flags()
	flags.StringVar(&clusterFile, "cluster", "", "the cluster.json `file` that up or init wrote")
	// It reads a tenth of the other nodes' exports. The time saved was not measured; exports are most of an audit of 6 to 9 minutes. Off, since a
	// replica that differs can go unseen. Turn it on when a run is too large to read from each node (journal/fault-checking.md).
	flags.BoolVar(&options.OneExport, "one-export", false, "read each stretch of reports from one node in turn, and only a sample from the others")
	addSharingFlag(cmd, &options.Sharing)
	flags.Int64Var(&f.options.Simulation.StartMs, "start-ms", 0, "when the sites start, in Unix milliseconds (default: as soon as possible)")
	cobra.CheckErr(cmd.MarkFlagRequired("cluster"))
	cmd.AddCommand(explainCommand(), checkHistoryCommand())
	root.AddCommand(cmd)
}

// Three rows of the checker examine nothing without it. Off, so that the load compares with earlier runs. Turn it on after a change to
// marks, scopes or passages (journal/promise-runs.md).
func addSharingFlag(cmd *cobra.Command, sharing *bool) {
	cmd.Flags().BoolVar(sharing, "sharing", false, "also class vessels, enter tracks, ask for passages, and read with a scoped token")
}

func explainCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "explain RESULT FAULTS",
		Short: "Show what each kind of fault cost, given a list of when they struck",
		Long: `FAULTS is a JSON list such as [{"kind": "power loss", "from_ms": 1798761600000, "until_ms": 1798761605000}].
Add "no_majority": true to one that should have stopped all acknowledgements, and that is checked too.
That, or "not_alone": true on one that struck while another node was away, excuses the seconds with no revision 0 that follow.`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, paths []string) error {
			var result promises.Result
			var faults []promises.Fault
			if err := errors.Join(readJSON(paths[0], &result), readJSON(paths[1], &faults)); err != nil {
				return err
			}
			if len(result.Findings) == 0 {
				return fmt.Errorf("%s has no findings: give what check --out wrote", paths[0])
			}
			result.AddFaults(faults)
			return showFindings(cmd, &result)
		},
	}
}

func readJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	if err = cmp.Or(err, json.Unmarshal(text, into)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func saveFindings(path string, result *promises.Result) error {
	if path == "" {
		return nil
	}
	text, err := json.Marshal(result)
	return cmp.Or(err, os.WriteFile(path, append(text, '\n'), 0o644))
}

// showFindings fails if a promise of safety was broken, or anything else that is owed. A missed deadline is only shown.
func showFindings(cmd *cobra.Command, results ...*promises.Result) error {
	fmt.Fprint(cmd.OutOrStdout(), promises.Text(results...))
	for _, result := range results {
		if !result.Passed() {
			return errors.New("a promise was not kept")
		}
	}
	return nil
}
