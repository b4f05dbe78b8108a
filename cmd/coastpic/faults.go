package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"coastpic/internal/trial/faults"
	"coastpic/internal/trial/promises"
)

func init() {
	var o faults.Options
	var chosen scenarioFlags
	var clusters int
	cmd := &cobra.Command{
		Use:   "faults --dir DIR",
		Short: "Break clusters on this machine in every way, under load, and check the promises",
		Long: `Run clusters side by side, each with its own seed, and strike them with every kind of
fault in docs/promises.md. A cluster that breaks a promise leaves its nodes' disks and logs in DIR.
Power loss and slow or full disks need the right to mount a loop device, and are left out without it.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if clusters < 1 || o.Faults < 1 || o.Nodes < max(3, o.Replicas) {
				return errors.New("give at least one cluster, one fault, three nodes, and a node for each replica")
			}
			if o.Centres && len(o.CentreOf) != o.Nodes {
				return errors.New("--lose-centres needs --centres to name one for each node")
			}
			if o.Scenario, err = chosen.load(); err != nil {
				return err
			}
			if o.Program, err = os.Executable(); err != nil {
				return err
			}
			if err := os.MkdirAll(o.Dir, 0o700); err != nil {
				return err
			}
			if err := faults.CanMount(o.Dir); err != nil {
				fmt.Fprintf(cmd.OutOrStdout(), "LEFT OUT: power loss, slow disks and full disks, for %v\n", err)
			} else {
				o.Volumes = true
			}
			return runFaults(cmd, o, clusters)
		},
	}
	chosen.addTo(cmd, "faults")
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "dir", "", "the `folder` to work in")
	flags.Uint64Var(&o.Seed, "seed", 1, "the first cluster's; the others take the next ones")
	flags.IntVar(&clusters, "clusters", 6, "how many run side by side")
	flags.IntVar(&o.Faults, "faults", 40, "how many strike each cluster")
	flags.IntVar(&o.Nodes, "nodes", 3, "in each cluster; with more than replicas, single sectors fail too, and replicas move")
	flags.IntVar(&o.Replicas, "replicas", 3, "of each sector; with five, two nodes also fail at once, disks included")
	flags.StringSliceVar(&o.CentreOf, "centres", nil, "each node's data centre, such as north,north,south,south")
	flags.IntVar(&o.Witnesses, "witnesses", 0, "how many of the last nodes are witnesses")
	flags.DurationVar(&o.RoundTrip, "round-trip", 0, "between any two nodes that are not in one centre, such as 50ms")
	flags.StringToIntVar(&o.Settings, "set", nil, "numbers for every node's configuration, such as move_above_bytes_per_second=-1")
	// It tries clients that never back off; no gain was measured. Off, since our own client does. Turn it on after a change to admission
	// (journal/overload.md).
	flags.DurationVar(&o.PlainTimeout, "plain-clients", 0, "sites and consoles use only JSON, and sites resend a scan at once after this `timeout`, such as 2s")
	// The next seven each give up the mix of faults for one kind. They are off, since only the mix tries every kind; how much sooner they find a
	// bug was not measured. journal/fault-checking.md has the runs. This one is for changes to recovery or to ids.
	flags.BoolVar(&o.Outages, "outages", false, "make every fault a loss of the majority for 8 to 35 s")
	// This one is for changes to elections or to finals: it hits an instant that the mix seldom does.
	flags.BoolVar(&o.Leaders, "leaders", false, "make every fault strike a leader just as it cuts a final")
	// This one is for changes to mail or to borders, and needs several sectors (journal/bugs/P-8-timeouts-shorter-than-the-links.md).
	flags.BoolVar(&o.Sectors, "sectors", false, "make every fault a loss of all one sector's nodes; try --scenario borders --nodes 9")
	// This one is for changes to division.
	flags.BoolVar(&o.Divide, "divide", false, "divide a sector, and then others while nodes fail; each division counts as a fault")
	// This one is for changes to witnesses or takeovers.
	flags.BoolVar(&o.Centres, "lose-centres", false, "make every fault the loss of a data centre; of two alone, the other takes over")
	// This one is for changes to recorders. The mix seldom meets one, since a replica that was needed computes for 30 s more.
	flags.BoolVar(&o.Roles, "recorders", false, "before each fault, wait until a replica records, and strike that or those that compute")
	// This one tells what the checking costs from what the faults do: half a core and 1.5 GiB a node, under the hard load.
	flags.BoolVar(&o.Calm, "calm", false, "wait 30 s in place of each fault, for the figures without any")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	root.AddCommand(cmd)
}

func runFaults(cmd *cobra.Command, o faults.Options, clusters int) error {
	bar := newProgressBar("faults", int64(clusters*o.Faults))
	o.Progress = func(faults int) { _ = bar.Add(faults) } // the last episodes may overshoot
	results, failures := make([]*promises.Result, clusters), make([]error, clusters)
	var tasks sync.WaitGroup
	for i := range clusters {
		tasks.Go(func() {
			own := o
			own.Seed += uint64(i)
			if results[i], failures[i] = runOneCluster(cmd, own); failures[i] != nil {
				failures[i] = fmt.Errorf("seed %d: %w", own.Seed, failures[i])
			}
		})
	}
	tasks.Wait()
	bar.Finish()
	results = slices.DeleteFunc(results, func(r *promises.Result) bool { return r == nil })
	return errors.Join(append(failures, showFindings(cmd, results...))...)
}

func runOneCluster(cmd *cobra.Command, o faults.Options) (_ *promises.Result, err error) {
	if o.Dir, err = os.MkdirTemp(o.Dir, fmt.Sprintf("seed-%d-", o.Seed)); err != nil {
		return nil, err
	}
	result, err := faults.Run(cmd.Context(), o)
	if err != nil {
		return nil, err
	}
	if result.Notes = slices.Insert(result.Notes, 0, fmt.Sprintf("seed %d", o.Seed)); result.Passed() {
		err = os.RemoveAll(o.Dir)
	}
	return result, errors.Join(err, saveFindings(filepath.Clean(o.Dir)+".json", result))
}
