package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/coast"
	"coastpic/internal/trial/siege"
	"coastpic/internal/trial/simulate"
)

// siegeCommand is the flags of `coastpic siege`.
type siegeCommand struct {
	scenario    scenarioFlags
	cluster     clusterFlags
	attack, aim string
	seconds     int
	search      time.Duration
	seed        uint64
}

func init() {
	var s siegeCommand
	cmd := &cobra.Command{
		Use:   "siege [--attack ATTACK] [--search TIME | --cluster DIR]",
		Short: "Measure what one hostile site can cost, search for worse, or attack a cluster of your own",
		Long: `Measure what the known attacks, or one, add to a sector's processor time and memory, and how many honest vessels
they hide. With --search, go on from them to find worse. Each result is a line of JSON, and the last is the worst.
With --cluster, add the site "` + siege.SiteID + `" to a running cluster and send the attack, beside coastpic load.`,
		Example: "  coastpic siege --search 10m --aim memory\n  coastpic siege --attack time --cluster cluster --for 60",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return s.run(cmd) },
	}
	s.scenario.addTo(cmd, "bay")
	s.cluster.addTo(cmd.Flags())
	cmd.Flags().StringVar(&s.attack, "attack", "", "an attack in JSON, or one of "+strings.Join(slices.Sorted(maps.Keys(siege.Known())), ", "))
	cmd.Flags().StringVar(&s.aim, "aim", "time", "what a search makes greatest: time, memory or hidden")
	cmd.Flags().IntVar(&s.seconds, "for", 14, "how many `seconds` each attack lasts")
	cmd.Flags().DurationVar(&s.search, "search", 0, "how long to search")
	cmd.Flags().Uint64Var(&s.seed, "seed", 1, "of the traffic and the search")
	root.AddCommand(cmd)
}

func (s *siegeCommand) attacks() (attacks []siege.Attack, err error) {
	known := siege.Known()
	for _, name := range slices.Sorted(maps.Keys(known)) {
		if s.attack == "" || s.attack == name {
			attacks = append(attacks, known[name])
		}
	}
	if attacks != nil {
		return attacks, nil
	}
	given := known["plain"]
	if err := json.Unmarshal([]byte(s.attack), &given); err != nil {
		return nil, fmt.Errorf("--attack is neither a known one nor JSON: %w", err)
	}
	return []siege.Attack{given}, nil
}

func (s *siegeCommand) run(cmd *cobra.Command) error {
	attacks, err := s.attacks()
	if err != nil {
		return err
	}
	if s.cluster.manifest != "" {
		return s.send(cmd, attacks[0])
	}
	if siege.Aims[s.aim] == nil {
		return errors.New("--aim is time, memory or hidden")
	}
	chosen, err := s.scenario.load()
	if err != nil {
		return err
	}
	simulator, err := simulate.New(chosen, simulate.Options{Seed: s.seed, Endless: true, NoTruth: true})
	if err != nil {
		return err
	}
	ground, err := siege.NewGround(simulator, s.seconds)
	if err != nil {
		return err
	}
	tell := func(found siege.Finding) { _ = json.NewEncoder(cmd.OutOrStdout()).Encode(found) } // there is nobody else to tell
	if s.search == 0 {
		for _, attack := range attacks {
			tell(ground.Try(attack))
		}
		return nil
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), s.search)
	defer cancel()
	tell(ground.Search(ctx, siege.Aims[s.aim], attacks, rand.New(rand.NewPCG(s.seed, 0)), tell))
	return nil
}

func (s *siegeCommand) send(cmd *cobra.Command, attack siege.Attack) error {
	var running coast.Coast
	var issued credential.Issued
	if err := s.cluster.ask(cmd.Context(), http.MethodGet, "/v1/coast", nil, &running); err != nil {
		return err
	}
	if err := errors.Join(
		s.cluster.ask(cmd.Context(), http.MethodPut, "/v1/sites/"+siege.SiteID, attack.Site(running.Bounds), new(any)),
		s.cluster.ask(cmd.Context(), http.MethodPost, "/v1/credentials", credential.Credential{Role: credential.Site, Site: siege.SiteID}, &issued),
	); err != nil {
		return err
	}
	config, err := s.cluster.connection(func(m launch.Manifest) string { return m.ConsoleToken })
	if err != nil {
		return err
	}
	console, err := client.New(config)
	if err != nil {
		return err
	}
	config.Token = issued.Token
	site, err := client.New(config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), time.Duration(s.seconds)*time.Second)
	defer cancel()
	return siege.Send(ctx, attack, site, console, func(honest, all int, verdicts api.Counts) {
		fmt.Fprintf(cmd.OutOrStdout(), "%d of %d tracks have an honest source; the attack has had %+v\n", honest, all, verdicts)
	})
}
