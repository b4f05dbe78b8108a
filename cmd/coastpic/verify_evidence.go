package main

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/admin"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/evidence"
)

func verifyEvidence(cmd *cobra.Command, path string, cluster *clusterFlags) error {
	file, err := zip.OpenReader(path)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	defer file.Close()
	v, err := evidence.Verify(file)
	if err != nil {
		return fmt.Errorf("%s: %s", path, admin.Printable(err.Error())) // it quotes the file
	}
	out := cmd.OutOrStdout()
	fmt.Fprintf(out, "It has %d pictures, for %d of the %d seconds from %s. Every checksum and digest holds.\n",
		v.Pictures, v.Seconds, v.ToMs/1000-(v.FromMs-1)/1000, time.UnixMilli(v.FromMs).UTC().Format(time.RFC3339))
	if cluster.manifest == "" && len(cluster.urls) == 0 {
		_, err := fmt.Fprintln(out, "That does not rule out a forgery. To do so, name the cluster with --cluster or --url.")
		return err
	}
	source, err := evidenceSource(cluster)
	if err != nil {
		return err
	}
	key, err := v.Origin(cmd.Context(), source)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	fmt.Fprintln(out, describeOrigin(v, key))
	err = v.Compare(cmd.Context(), source)
	if (errors.Is(err, evidence.ErrUpgraded) || errors.Is(err, evidence.ErrExpired)) && key.Node != "" && !key.Revoked {
		_, err = fmt.Fprintf(out, "Its signature shows it to be genuine, though %v.\n", err)
		return err
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	_, err = fmt.Fprintln(out, "The cluster makes the same files again, byte for byte.")
	return err
}

func describeOrigin(v evidence.Verified, key evidence.Key) string {
	if key.Node == "" {
		return "It is not signed, so nothing shows who exported it, or when. What became of its alerts later may be missing."
	}
	origin := fmt.Sprintf("Exported by %s at %s, and signed by node %s.", admin.Printable(v.By), time.UnixMilli(v.AsOfMs).UTC().Format(time.RFC3339), key.Node)
	if key.Revoked {
		origin += " That key has since been revoked: if it was stolen, the thief could have chosen the name and the time."
	}
	return origin
}

// evidenceSource reads from the first node that answers, and is not unavailable.
func evidenceSource(cluster *clusterFlags) (evidence.Source, error) {
	config, err := cluster.connection(func(m launch.Manifest) string { return m.ConsoleToken })
	if err != nil {
		return nil, err
	}
	transport, err := config.Transport()
	return func(ctx context.Context, path string) (response *http.Response, err error) {
		for i, node := range config.URLs {
			var request *http.Request
			if request, err = http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(node, "/")+path, nil); err != nil {
				return nil, err
			}
			request.Header.Set("Authorization", "Bearer "+config.Token)
			given, failure := transport.RoundTrip(request)
			if err = failure; err != nil {
				continue
			}
			if response != nil {
				response.Body.Close()
			}
			if response = given; given.StatusCode != http.StatusServiceUnavailable {
				config.URLs[0], config.URLs[i] = node, config.URLs[0]
				break
			}
		}
		if response != nil {
			return response, nil
		}
		return nil, err
	}, err
}
