package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime/pprof"
	"slices"
	"time"

	processes "github.com/shirou/gopsutil/v4/process"
	"github.com/spf13/cobra"

	"coastpic/api"
	"coastpic/internal/cluster/process"
	"coastpic/internal/offline"
	"coastpic/internal/recording"
	"coastpic/internal/sector"
	"coastpic/internal/tracking/parallel"
)

// One goroutine admits the scans, and keeps about this many cores busy. More would finish hardly
// sooner, and by working in bursts they would crowd each other out of the caches.
const usefulCores = 6

// fuseCommand is the flags of `coastpic fuse`, and its tally.
const restlessHelp = "let no settled vessel rest: slower, and unlike a cluster, to compare the pictures"

type fuseCommand struct {
	restless                                     bool
	coast, in, out, verdicts, alerts, cpuProfile string
	workers                                      uint
	mail                                         map[string]string // files, by region

	counts             api.Counts
	pictures, unusable int
}

func init() {
	var f fuseCommand
	cmd := &cobra.Command{
		Use:   "fuse --coast COAST --in RECORDING --out PICTURES",
		Short: "Fuse a recording into pictures, as the cluster would have",
		Long: `Fuse a recording with the cluster's own code, without a clock or a network. It writes revision 0
and the final revision of every second from the first scan to the last, for each region with tracks.

` + formsHelp,
		Example: "  coastpic fuse --coast coast.json --in day.pb --out pictures.jsonl.gz --verdicts verdicts.jsonl",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.coast, "coast", "", "the coast `file`")
	flags.StringVar(&f.in, "in", "", "the recording: a `file` of scans in order of arrival")
	flags.StringVar(&f.out, "out", "", "the `file` of pictures to write")
	flags.StringVar(&f.verdicts, "verdicts", "", "also write this `file`, with an acknowledgement for each line")
	flags.StringVar(&f.alerts, "alerts", "", "also write this `file`, with a line each time that an alert is raised or ends")
	flags.StringToStringVar(&f.mail, "mail", nil, "`REGION=FILE`: its sector hears only this export of /v1/regions/REGION/mail, as it did in the cluster")
	flags.UintVar(&f.workers, "workers", 0, "the most cores to use, which changes no result (default all, up to 6)")
	flags.BoolVar(&f.restless, "restless", false, restlessHelp)
	flags.StringVar(&f.cpuProfile, "cpuprofile", "", "write a CPU profile, for go tool pprof, to this `file`")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("coast"), cmd.MarkFlagRequired("in"), cmd.MarkFlagRequired("out")))
	root.AddCommand(cmd)
}

func (f *fuseCommand) run(cmd *cobra.Command) error {
	process.UseCores(cmp.Or(int(f.workers), usefulCores))
	process.UseHugePages()
	go process.PaceCollector(cmd.Context(), process.Load{})
	if f.cpuProfile != "" {
		profile, err := os.Create(f.cpuProfile)
		if err != nil {
			return err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	start := time.Now()
	if err := f.fuse(cmd); err != nil {
		return err
	}
	c := f.counts
	cmd.PrintErrf("%d reports: %d accepted, %d duplicate, %d conflict, %d late, %d invalid; %d unusable lines\n",
		c.Total(), c.Accepted, c.Duplicate, c.Conflict, c.Late, c.Invalid, f.unusable)
	cmd.PrintErrf("%d pictures in %.1f s%s\n", f.pictures, time.Since(start).Seconds(), cost(c.Total()))
	return nil
}

func (f *fuseCommand) fuse(cmd *cobra.Command) (err error) {
	layout, err := readLayout(f.coast)
	if err != nil {
		return err
	}
	in, err := recording.Open[api.Arrival](f.in)
	if err != nil {
		return err
	}
	defer in.Close()
	mail, closeMail, err := openMail(layout, f.mail)
	defer closeMail()
	if err != nil {
		return err
	}
	inputs := append(slices.Collect(maps.Values(f.mail)), f.in, f.coast)
	pictures, err := createBeside(f.out, inputs...)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, pictures.Close()) }()
	var verdicts *recording.Writer
	if f.verdicts != "" {
		if verdicts, err = createBeside(f.verdicts, append(inputs, f.out)...); err != nil {
			return err
		}
		defer func() { err = cmp.Or(err, verdicts.Close()) }()
	}
	var tellAlert func(api.Alert, *sector.Cut) error
	if f.alerts != "" {
		var alerts *recording.Writer
		if alerts, err = createAlerts(f.alerts, append(inputs, f.out, f.verdicts)...); err != nil {
			return err
		}
		defer func() { err = cmp.Or(err, alerts.Close()) }()
		tellAlert = func(alert api.Alert, _ *sector.Cut) error { return alerts.Write(alertLine{alert}) }
	}
	return offline.Fuse(cmd.Context(), layout, withProgress("fusing", in), parallel.Cores, offline.Output{
		Alert:    tellAlert,
		Mail:     mail,
		Spent:    in.GiveBack,
		Restless: f.restless,
		Picture: func(p offline.Sealed) error {
			f.pictures++
			return pictures.Write(p)
		},
		Acknowledgement: func(number int, ack *api.Acknowledgement) error {
			if f.counts.Add(ack.Counts); ack.Error != "" {
				f.unusable++
				cmd.PrintErrln(&recording.BadEntryError{Path: f.in, Number: number, Err: errors.New(ack.Error)})
			}
			if verdicts == nil {
				return nil
			}
			return verdicts.Write(ack)
		},
	})
}

// cost puts in words the processor time used so far, if the system tells it.
func cost(reports int) string {
	times, err := (&processes.Process{Pid: int32(os.Getpid())}).Times()
	if err != nil || times.User+times.System == 0 {
		return ""
	}
	coreS := times.User + times.System
	return fmt.Sprintf(", %.1f core-seconds, %.0f reports per core-second", coreS, float64(reports)/coreS)
}
