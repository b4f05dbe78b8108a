package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/load"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
	"coastpic/internal/trial/tally"
)

// loadFlags are the flags of every command that measures a cluster under load.
type loadFlags struct {
	scenario scenarioFlags
	options  load.Options
	consoles []int
	hard     bool
	apart    bool // each site is a process
	out      string
}

func (f *loadFlags) addTo(cmd *cobra.Command) {
	f.scenario.addTo(cmd, "coast")
	flags := cmd.Flags()
	flags.Uint64Var(&f.options.Simulation.Seed, "seed", 1, "picks one run of the scenario")
	flags.IntVar(&f.options.WarmUpS, "warm-up", 15, "how many of the first `seconds` are not measured")
	flags.IntSliceVar(&f.consoles, "consoles", []int{10, 100, 290}, "how many consoles watch 12,000 vessels, the strait, and about 500 vessels")
	flags.IntVar(&f.options.Consoles.Revisions, "revision-consoles", 0, "how many more consoles read every revision of the strait, as whole pictures")
	// It measures sites that do not use our client. Off, since JSON is dearer: both ways, a node took 1.9 to 2.0 cores, and 1.5 without. Turn it
	// on to size a cluster for such sites (journal/speed-results.md).
	flags.BoolVar(&f.options.JSONSites, "json-sites", false, "sites send JSON in place of Protocol Buffers")
	// It shows whether repeats can keep a cluster down; no gain was measured. Off, since our own client backs off. Turn it on to try recovery
	// (journal/overload.md).
	flags.DurationVar(&f.options.PlainTimeout, "plain-sites", 0, "sites are plain JSON clients with this `timeout`, such as 2s, that resend every failed scan at once")
	// It meets the limits for each address as real sites do: with it and without, recovery took 26 to 39 s and 29 to 64 s. Off, since it works
	// only over loopback. Turn it on for outages on one machine (journal/bugs/P-2-repeats.md).
	flags.BoolVar(&f.options.OwnAddresses, "own-addresses", false, "each plain site sends from a loopback address of its own, to nodes on this machine")
	// It measures the contract's stream. Off, since 400 such consoles read 1,255 MB a second, and compact ones 20. Turn it on to size a cluster
	// for other people's consoles (journal/pictures-to-consoles.md).
	flags.BoolVar(&f.options.JSONViews, "json-consoles", false, "consoles watch whole pictures in JSON in place of the compact stream")
	// It shows how much slack there is: three nodes took 6.8 to 7.8 cores, and 4.7 to 5.6 without. Off, since it is over the rated load. Turn it
	// on to try overload and recovery (journal/speed-steady.md).
	flags.BoolVar(&f.hard, "hard", false, "the hard load: a tenth more vessels, plain sites of which a tenth are far, and six more consoles that read JSON")
	// It checks a live cluster's honesty. Off, since the truth and a whole picture take cores from the run, by an amount not measured. Turn it on
	// when accuracy matters more than the delays (journal/scoring.md).
	flags.BoolVar(&f.options.Score, "score", false, "score the pictures received against the truth, with one more console that reads them whole")
	// It shows what a thousand separate sites on bad links do to a cluster. Off, since the processes and their links add to the delays and to the
	// load's own cost. Turn it on to test at scale (journal/site-processes.md).
	flags.BoolVar(&f.apart, "site-processes", false, "each site sends from a process of its own, over its own late and lossy link")
	cmd.MarkFlagsMutuallyExclusive("site-processes", "plain-sites")
	cmd.MarkFlagsMutuallyExclusive("site-processes", "hard")
	flags.StringVar(&f.out, "out", "", "also write the result, as JSON, to this `file`, and a long run's plots beside it")
}

func (f *loadFlags) resolve() (err error) {
	mix := &f.options.Consoles
	counts := slices.Concat(f.consoles, []int{0, 0, 0})
	if mix.Coast, mix.Strait, mix.Local = counts[0], counts[1], counts[2]; len(f.consoles) > 3 || slices.Min(counts) < 0 || mix.Revisions < 0 {
		return errors.New("--consoles takes up to three counts, such as 10,100,290, and no count may be negative")
	}
	if f.apart {
		program, err := os.Executable()
		if err != nil {
			return err
		}
		f.options.SiteCommand = []string{program, "load", "site"}
	}
	if f.options.Scenario, err = f.scenario.load(); f.hard {
		f.options.Harden()
	}
	return err
}

func (f *loadFlags) run(cmd *cobra.Command, clusterFile string) (err error) {
	if f.options.Cluster, err = client.ReadCluster(clusterFile); err != nil {
		return err
	}
	f.options.Administer = (&clusterFlags{manifest: clusterFile}).setLimits
	totalS := int64(f.options.Scenario.DurationS)
	bar := newProgressBar("starting", totalS)
	f.options.Progress = func(seconds int, line string) {
		bar.Describe(line)
		_ = bar.Set64(min(int64(seconds), totalS-1)) // it stays up while the last seconds settle
	}
	result, err := load.Run(cmd.Context(), f.options)
	if bar.Finish(); err != nil {
		return err
	}
	return showLoad(cmd, result, f.out)
}

// setLimits returns once a site's new limits hold.
func (c *clusterFlags) setLimits(ctx context.Context, wanted api.Act) error {
	var act api.Act
	if err := c.ask(ctx, http.MethodPut, "/v1/sites/"+url.PathEscape(wanted.SiteID)+"/limits", wanted.Limits, &act); err != nil {
		return err
	}
	sleep.Until(ctx, act.EffectMs)
	return nil
}

func showLoad(cmd *cobra.Command, result *load.Result, out string) error {
	if fmt.Fprint(cmd.OutOrStdout(), result); out == "" {
		return nil
	}
	text, err := json.Marshal(result)
	if err = cmp.Or(err, os.WriteFile(out, append(text, '\n'), 0o644)); len(result.Trend) == 0 {
		return err
	}
	for name, chart := range result.Trend.Charts() {
		err = errors.Join(err, os.WriteFile(strings.TrimSuffix(out, ".json")+"-"+name+".svg", []byte(chart.SVG()), 0o644))
	}
	return err
}

func init() {
	var f loadFlags
	var clusterFile, site, tallyFile string
	share := &f.options.Simulation
	cmd := &cobra.Command{
		Use:   "load --cluster CLUSTER.JSON --scenario NAME",
		Short: "Drive a running cluster with simulated sites and consoles, and measure it",
		Long: `Drive a running cluster with a scenario's sites and with consoles, and measure what they get.
The cluster must have been started on the coast.json that coastpic simulate writes for that scenario.
internal/trial/README.md defines each figure.`,
		Example: `  coastpic load --cluster dir/cluster.json --scenario coast --seconds 75 --score
  coastpic load --cluster cluster.json --share 3 --shares 8 --start-ms 1798761600000 --out 3.json
  coastpic load merge ?.json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.resolve(); err != nil {
				return err
			}
			if site != "" {
				if err := f.chooseSite(site); err != nil {
					return err
				}
			}
			if tallyFile == "" {
				return f.run(cmd, clusterFile)
			}
			var book tally.Book
			f.options.Witness = &book
			return errors.Join(f.run(cmd, clusterFile), writeTally(tallyFile, book.Tally()))
		},
	}
	f.addTo(cmd)
	flags := cmd.Flags()
	flags.StringVar(&clusterFile, "cluster", "", "the cluster.json `file` that up or init wrote")
	flags.IntVar(&share.Shares, "shares", 1, "how many processes share the sites and consoles")
	flags.IntVar(&share.Share, "share", 0, "which of them this is, from 0")
	flags.StringVar(&site, "site", "", "be the share of the site with this `id`, where each site is a share")
	flags.Int64Var(&share.StartMs, "start-ms", 0, "when all shares start, in Unix milliseconds (default: as soon as possible)")
	flags.StringVar(&tallyFile, "tally", "", "sum up what the sites were told is saved in this `file`, for coastpic tally")
	// It keeps the consoles' work from delaying the sites; the gain was not measured. Off, since one process runs both on one machine. Turn it on
	// when the load is spread over machines (journal/scale.md).
	flags.BoolVar(&f.options.NoSites, "no-sites", false, "run only the consoles, while other processes run the sites with --consoles 0")
	cmd.MarkFlagsMutuallyExclusive("site", "no-sites")
	cmd.MarkFlagsMutuallyExclusive("site", "shares")
	cobra.CheckErr(cmd.MarkFlagRequired("cluster"))
	cmd.AddCommand(mergeCommand(), &cobra.Command{
		Use: "site", Short: "Be one site of a load with --site-processes", Args: cobra.NoArgs, Hidden: true,
		RunE: func(*cobra.Command, []string) error { return load.ServeSite(os.Stdin, os.Stdout) },
	})
	root.AddCommand(cmd)
}

func (f *loadFlags) chooseSite(id string) error {
	described, err := describe(f.options.Scenario)
	if err != nil {
		return err
	}
	sites := described.Coast().Sites
	share := &f.options.Simulation
	share.Share, share.Shares = slices.IndexFunc(sites, func(s coast.Site) bool { return s.ID == id }), len(sites)
	if share.Share < 0 {
		return fmt.Errorf("the scenario has no site %q: its first is %s", id, sites[0].ID)
	}
	return nil
}

// describe returns a simulator that runs one site at most, and so is quick to tell of the coast and its land.
func describe(s scenario.Scenario) (*simulate.Simulator, error) {
	return simulate.New(s, simulate.Options{Shares: math.MaxInt})
}

func mergeCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "merge RESULT...",
		Short: "Put together the results of a run's shares",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			results := make([]load.Result, len(paths))
			for i, path := range paths {
				text, err := os.ReadFile(path)
				if err = cmp.Or(err, json.Unmarshal(text, &results[i])); err == nil && i > 0 {
					err = results[0].Merge(&results[i])
				}
				if err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			return showLoad(cmd, &results[0], out)
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "also write the result, as JSON, to this `file`")
	return cmd
}
