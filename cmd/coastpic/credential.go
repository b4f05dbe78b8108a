package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"coastpic/api"
	"coastpic/internal/cluster/admin"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/node"
)

func init() {
	var cluster clusterFlags
	command := &cobra.Command{Use: "credential", Short: "List, issue and revoke a running cluster's credentials"}
	cluster.addTo(command.PersistentFlags())
	command.AddCommand(listCredentials(&cluster), issueCredential(&cluster), revokeCredential(&cluster))
	root.AddCommand(command)
}

func listCredentials(cluster *clusterFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the credentials",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var all node.Credentials
			if err := cluster.ask(cmd.Context(), http.MethodGet, "/v1/credentials", nil, &all); err != nil {
				return err
			}
			admin.PrintCredentials(cmd.OutOrStdout(), all.Credentials, time.Now().UnixMilli())
			return nil
		},
	}
}

func issueCredential(cluster *clusterFlags) *cobra.Command {
	var wanted credential.Credential
	var days int
	var scope api.Scope
	var hide []string
	command := &cobra.Command{
		Use:   "issue (site SITE | console | operator | admin)",
		Short: "Issue a credential and print its token, which cannot be shown again",
		Args:  cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			wanted.Role = credential.Role(args[0])
			if len(args) == 2 {
				wanted.Site = args[1]
			}
			wanted.ExpiresMs = time.Now().AddDate(0, 0, days).UnixMilli()
			for _, class := range hide {
				scope.Hide = append(scope.Hide, api.Class(class))
			}
			if slices.ContainsFunc([]string{"zone", "hide", "sources"}, cmd.Flags().Changed) {
				wanted.Scope = &scope
			}
			issued, err := issueOnce(cmd.Context(), cluster, wanted)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "Issued credential %s. Its token:\n", issued.ID)
			fmt.Fprintln(cmd.OutOrStdout(), issued.Token)
			return nil
		},
	}
	command.Flags().StringVar(&wanted.Name, "name", "", "the holder's name, which is shown beside what the holder does")
	command.Flags().StringVar(&wanted.Note, "note", "", "what it is for")
	command.Flags().StringArrayVar(&scope.Zones, "zone", nil, "scope a console to this zone's waters; may be repeated")
	command.Flags().StringArrayVar(&hide, "hide", nil, "scope a console to vessels that are not of this class, such as own; may be repeated")
	// It lets a partner judge a track by its reports; there is nothing to measure. Off, since it shows what each sensor covers. Turn it on
	// for a partner who may know that (journal/scoped-tokens.md).
	command.Flags().BoolVar(&scope.Sources, "sources", false, "let a scoped console see which sites report a track")
	command.Flags().IntVar(&days, "days", int(credential.Lifetime.Hours()/24), "how long it lasts")
	return command
}

// issueOnce finds a node that can reach the directory, and asks only that. No key could make a retry safe, since no node keeps the token.
func issueOnce(ctx context.Context, cluster *clusterFlags, wanted credential.Credential) (issued credential.Issued, _ error) {
	client, err := cluster.client()
	if err != nil {
		return issued, err
	}
	if err := client.Ask(ctx, http.MethodGet, "/v1/credentials", nil, new(node.Credentials)); err != nil {
		return issued, err
	}
	if err := client.Pinned().Ask(ctx, http.MethodPost, "/v1/credentials", wanted, &issued); errors.Is(err, admin.ErrNoAnswer) {
		return issued, fmt.Errorf("%w\nIt may have been issued all the same: if `coastpic credential list` shows it, revoke it", err)
	} else if err != nil {
		return issued, err
	}
	return issued, nil
}

func revokeCredential(cluster *clusterFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "revoke ID|TOKEN",
		Short: "Revoke a credential on every node, and end its streams",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			id := args[0]
			if strings.HasPrefix(id, "cp_") { // a path goes into the logbook
				id = credential.Of(id, credential.Credential{}).ID
			}
			var revoked credential.Credential
			if err := cluster.ask(cmd.Context(), http.MethodDelete, "/v1/credentials/"+url.PathEscape(id), nil, &revoked); err != nil {
				return err
			}
			admin.PrintCredentials(cmd.OutOrStdout(), []credential.Credential{revoked}, time.Now().UnixMilli())
			return nil
		},
	}
}
