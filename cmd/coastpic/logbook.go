package main

import (
	"encoding/json"
	"math"
	"net/url"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/admin"
)

func init() {
	var cluster clusterFlags
	var from, to time.Time
	var who, kind string
	var limit int
	var asJSON bool
	command := &cobra.Command{
		Use:     "logbook --cluster DIR",
		Short:   "List who signed in, was refused, exported, or changed anything",
		Example: "  coastpic logbook --cluster cluster --who jsmith --from 2027-01-05",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			query := url.Values{"who": {who}, "kind": {kind}}
			for name, at := range map[string]time.Time{"from_ms": from, "to_ms": to} {
				if !at.IsZero() {
					query.Set(name, strconv.FormatInt(at.UnixMilli(), 10))
				}
			}
			if asJSON && !cmd.Flags().Changed("limit") {
				limit = math.MaxInt
			}
			client, err := cluster.client()
			if err != nil {
				return err
			}
			page, err := client.Logbook(cmd.Context(), query, limit)
			if err != nil {
				return err
			}
			if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(page)
			}
			admin.PrintLogbook(cmd.OutOrStdout(), page)
			return nil
		},
	}
	flags, layouts := command.Flags(), []string{time.RFC3339, time.DateOnly}
	cluster.addTo(flags)
	flags.TimeVar(&from, "from", time.Time{}, layouts, "the earliest, as 2027-01-05 or 2027-01-05T06:00:00Z")
	flags.TimeVar(&to, "to", time.Time{}, layouts, "the latest, in the same form")
	flags.StringVar(&who, "who", "", "a holder's name, or a credential's id")
	flags.StringVar(&kind, "kind", "", "sign-in, refusal, export or change")
	flags.IntVar(&limit, "limit", 100, "how many of the newest to list; --json lists all unless this is given")
	// It gains a form for programs, and nothing to measure. Off, since people read tables. Turn it on in scripts (journal/logbook.md).
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	root.AddCommand(command)
}
