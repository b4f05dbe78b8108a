package main

import (
	"cmp"
	"strings"

	"github.com/spf13/cobra"

	"coastpic/internal/trial/scenario"
)

// scenarioFlags are the flags of every command that runs a scenario.
type scenarioFlags struct {
	name, aisPath            string
	durationS, straitVessels int
}

func (f *scenarioFlags) addTo(cmd *cobra.Command, usual string) {
	flags := cmd.Flags()
	flags.StringVar(&f.name, "scenario", usual, "a scenario's `name` or path; built in: "+strings.Join(scenario.Names(), ", ")+
		". To vary it, add any of +"+strings.Join(scenario.Variants(), ", +"))
	flags.IntVar(&f.durationS, "seconds", 0, "how long the sites scan for (default: the scenario's)")
	flags.IntVar(&f.straitVessels, "strait-vessels", 0, "how many vessels are in the strait (default: the scenario's)")
	flags.StringVar(&f.aisPath, "ais", "", "the CSV `file` of AIS fixes that a recorded scenario, such as solent, follows")
}

func (f *scenarioFlags) load() (scenario.Scenario, error) {
	s, err := scenario.Load(f.name)
	s.DurationS = cmp.Or(f.durationS, s.DurationS)
	s.Strait.Vessels = cmp.Or(f.straitVessels, s.Strait.Vessels)
	s.Recorded.File = cmp.Or(f.aisPath, s.Recorded.File)
	return s, err
}
