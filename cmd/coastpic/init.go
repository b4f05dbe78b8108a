package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/cluster/setup"
)

func init() {
	var plan setup.Plan
	var nodes, witnesses, gatewayNodes []string
	var newAdminToken bool
	command := &cobra.Command{
		Use:   "init --coast COAST --dir DIR --node NAME=HOST ...",
		Short: "Write the configuration, certificates and credentials for a cluster of several machines",
		Long: "Write a folder for each node, to be copied to its machine, and the cluster's certificate authority and tokens,\n" +
			"which stay with you. A node serves HTTPS at its PORT (8401 unless given), and its peers at the next two.\n" +
			"If the nodes name their data centres, each log's replicas are spread over those.\n" +
			"Two centres fail over unaided only with a --witness in a third place.\n" +
			"Run again on the same DIR, it keeps the authority and the tokens, and renews the nodes' certificates.\n" +
			"A running node takes up a renewed node.pem and node.key by itself.",
		Example: "  coastpic init --coast coast.json --dir cluster --node n1=10.0.0.1 --node n2=10.0.0.2 --node n3=10.0.0.3",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if plan.Nodes, err = setup.ParseMembers(nodes, gatewayNodes); err != nil {
				return err
			}
			voting, err := setup.ParseWitnesses(witnesses)
			if err != nil {
				return err
			}
			plan.Nodes = append(plan.Nodes, voting...)
			if newAdminToken {
				plan.Renew = []credential.Role{credential.Admin}
			}
			if err := launch.Prepare(plan); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Copy each node's folder in %[1]s to its machine, and run there:\n  coastpic node --config FOLDER/node.yaml\n"+
				"If the cluster is new, found it. Then check on it:\n  coastpic found --cluster %[1]s\n  coastpic status --cluster %[1]s\n"+
				"Keep the rest of %[1]s secret: it holds the tokens and the authority's key.\n", plan.Dir)
			adviseOnCentres(cmd.OutOrStdout(), plan.Nodes)
			return proposeSectors(cmd.OutOrStdout(), plan.CoastFile)
		},
	}
	flags := command.Flags()
	flags.StringVar(&plan.CoastFile, "coast", "", "the coast file")
	flags.StringVar(&plan.Dir, "dir", "", "the folder to write")
	flags.StringSliceVar(&nodes, "node", nil, "a node that holds logs, as NAME=HOST[:PORT][@CENTRE]; give it once for each")
	flags.StringSliceVar(&witnesses, "witness", nil, "a node that logs and votes, and keeps no fusion or history, in the same form")
	flags.StringSliceVar(&gatewayNodes, "gateway-node", nil, "a node that only serves sites and consoles, in the same form")
	flags.IntVar(&plan.Replicas, "replicas", 0, "replicas of each sector: 1, 3 or 5 (default 3, or all the nodes if there are fewer)")
	// It lets a locked-out administrator back in; there is nothing to measure. Off, so that running init again replaces no token that is in use.
	// Turn it on only when none works (journal/bugs/A-18-locked-out-administrator.md).
	flags.BoolVar(&newAdminToken, "new-admin-token", false, "replace the administrator's token, if it has been revoked and no other works")
	flags.StringVar(&plan.LandFile, "land", "", "GeoJSON of the land, for consoles to draw")
	flags.StringVar(&plan.SettingsFile, "settings", "", settingsHelp)
	for _, name := range []string{"coast", "dir", "node"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	root.AddCommand(command)
}

// adviseOnCentres says what an administrator of two centres will have to do.
func adviseOnCentres(out io.Writer, members []settings.Member) {
	sizes := map[string]int{}
	for _, m := range members {
		if m.Witness {
			return
		} else if m.Log != "" {
			sizes[m.Centre]++
		}
	}
	if len(sizes) != 2 {
		return
	}
	fmt.Fprint(out, "\nWith two centres, a report is acknowledged only once both have it. If either is lost, the picture stops until you run\n"+
		"`coastpic admit --take-over` in the other. With a --witness in a third place, it would go on unaided.\n")
	for _, centre := range slices.Sorted(maps.Keys(sizes)) {
		if sizes[centre] == 1 {
			fmt.Fprintf(out, "WARNING: %s has one node, so the picture also stops whenever that restarts.\n", centre)
		}
	}
}

// proposeSectors says how a coast of several sectors will be cut, in a form that can be edited into its file.
func proposeSectors(out io.Writer, coastFile string) error {
	layout, err := readStoredLayout(coastFile)
	if err != nil || len(layout.Sectors) == 1 {
		return err
	}
	fmt.Fprintf(out, "\nThe coast has %d sectors. docs/sectors.md says how many nodes they need.\n", len(layout.Sectors))
	for index, s := range layout.Sectors {
		b := s.Bounds()
		fmt.Fprintf(out, "  %s: %d sites, from %.3f to %.3f east and %.3f to %.3f north\n", s.ID, len(layout.SitesOf(index)), b.West, b.East, b.South, b.North)
	}
	if len(layout.Coast.Traffic)+len(layout.Coast.Borders) == 0 {
		fmt.Fprintln(out, `They are cut by the count of sites. For even work, say under "traffic" in the coast file about how many vessels are where.`)
	}
	borders, err := json.Marshal(layout.Borders())
	fmt.Fprintf(out, "Borders are best in quiet water. To move them, put this in the coast file, edit it, and run init again before the first start:\n"+
		"  \"borders\": %s\n", borders)
	return err
}
