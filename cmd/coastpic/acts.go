package main

import (
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"coastpic/api"
)

func init() {
	root.AddCommand(
		actCommand("quarantine --cluster DIR SITE", "Refuse a site's reports, and take it out of the picture", http.MethodPost, "/v1/sites/%s/quarantine"),
		actCommand("release --cluster DIR SITE", "End a site's quarantine", http.MethodPost, "/v1/sites/%s/release"),
		actCommand("remove-site --cluster DIR SITE", "Remove a site from the running coast", http.MethodDelete, "/v1/sites/%s"),
		limitsCommand(),
		skipCommand(),
	)
}

// actCommand returns a command that logs an act about the one thing that it names.
func actCommand(use, short, method, pathFormat string) *cobra.Command {
	var cluster clusterFlags
	command := &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return cluster.act(cmd, method, fmt.Sprintf(pathFormat, url.PathEscape(args[0])), nil)
		},
	}
	cluster.addTo(command.Flags())
	return command
}

func skipCommand() *cobra.Command {
	command := actCommand("skip --cluster DIR SECTOR", "Start a sector's fusion again, past a step that has panicked", http.MethodPost, "/v1/sectors/%s/skip")
	command.Long = `Start a sector's fusion again, past a step that has panicked. Reports are saved all the while, and vessels
keep their ids, notes and open alerts. Sites that were found wrong stay corrected.

The last 11 s of reports are fused again. So if a site's reports cause the panic, quarantine it, wait 15 s, and then skip.
It does no harm to skip twice. Please report the panic, with the stack that each node has logged.`
	return command
}

func limitsCommand() *cobra.Command {
	var cluster clusterFlags
	var limits api.Limits
	command := &cobra.Command{
		Use:   "limits --cluster DIR [SITE]",
		Short: "Set what is accepted for each second from one site, or from every site",
		Long: "Set what is accepted for each second from one site, or from every site. These limits replace the last ones:\n" +
			"one that is 0 or left out goes back to that of every site, or to the default. `coastpic status --json` shows each site's.",
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return cluster.act(cmd, http.MethodPut, "/v1/limits", limits)
			}
			return cluster.act(cmd, http.MethodPut, "/v1/sites/"+url.PathEscape(args[0])+"/limits", limits)
		},
	}
	cluster.addTo(command.Flags())
	command.Flags().IntVar(&limits.Reports, "reports", 0, "the most reports")
	command.Flags().IntVar(&limits.Crowd, "crowd", 0, "the most reports in one place")
	command.Flags().IntVar(&limits.TextBytes, "text-bytes", 0, "the most bytes of labels and particulars")
	command.Flags().IntVar(&limits.Vessels, "vessels", 0, "the most different MMSIs from a receiver in six minutes")
	command.MarkFlagsOneRequired("reports", "crowd", "text-bytes", "vessels") // with none it looks like a question, but would reset them all
	return command
}

// act asks for an act, and says when it takes effect.
func (c *clusterFlags) act(cmd *cobra.Command, method, path string, body any) error {
	var act api.Act
	if err := c.ask(cmd.Context(), method, path, body, &act); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Logged. It takes effect at %s.\n", time.UnixMilli(act.EffectMs).UTC().Format(time.RFC3339))
	return nil
}
