package main

import (
	"errors"
	"log/slog"

	"github.com/spf13/cobra"

	"coastpic/client"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/coast"
	"coastpic/internal/feed"
)

func init() {
	var cluster clusterFlags
	var config feed.Config
	var box []float64
	command := &cobra.Command{
		Use:   "feed (--cluster DIR | --url URL,...) OUTPUT...",
		Short: "Send the live picture to other displays, as CAT062, IVEF, NMEA, GeoJSON or Cursor-on-Target, and alerts to a webhook",
		Long: "Send the live picture to other displays. It watches the cluster as a console, and fails over between its nodes.\n" +
			"Each output is off until it is given an address. A scoped token narrows them all.\n" +
			"IVEF has a login. Without --reader-ca no other output of the picture asks for credentials or encrypts, and UDP never does: keep those on a trusted network.",
		Example: "  coastpic feed --cluster cluster --nmea 127.0.0.1:10110 --cat062-to 10.1.0.7:8600 --sac 52 --sic 9",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(box) == 4 {
				config.Box = &coast.Bounds{West: box[0], South: box[1], East: box[2], North: box[3]}
			} else if len(box) > 0 {
				return errors.New("give --bbox as west,south,east,north")
			}
			if config.IVEF.At != "" {
				var err error
				if config.IVEF.Login, err = ivefLogin(); err != nil {
					return err
				}
			}
			connection, err := cluster.connection(func(m launch.Manifest) string { return m.ConsoleToken })
			if err != nil {
				return err
			}
			logger := slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), nil))
			connection.OnFailure = func(err error) { logger.Warn("trying the next node", "error", err) }
			console, err := client.New(connection)
			if err != nil {
				return err
			}
			ctx, cancel := launch.Tether(cmd.Context())
			defer cancel()
			return feed.Run(ctx, console, config, logger)
		},
	}
	flags := command.Flags()
	cluster.addTo(flags)
	flags.Float64SliceVar(&box, "bbox", nil, "send only the tracks within `west,south,east,north`")
	flags.StringSliceVar(&config.CAT062To, "cat062-to", nil, "send ASTERIX CAT062 over UDP to `HOST:PORT`, which may be a multicast group")
	flags.Uint8Var(&config.Identity.Area, "sac", 0, "CAT062's system area code")
	flags.Uint8Var(&config.Identity.System, "sic", 1, "CAT062's system identification code")
	flags.StringVar(&config.IVEF.At, "ivef", "", "serve IVEF at `HOST:PORT`, to the NAME:PASSWORD in $"+ivefVariable)
	flags.StringVar(&config.IVEF.Site, "ivef-site", "", "the `site` by which that reader's own picture comes in, so that it is not sent back")
	flags.StringVar(&config.NMEAAt, "nmea", "", "serve NMEA for chart plotters over TCP at `HOST:PORT`")
	flags.StringVar(&config.GeoJSONAt, "geojson", "", "serve GeoJSON over HTTP at `HOST:PORT`")
	flags.StringVar(&config.CoTAt, "cot", "", "serve Cursor-on-Target over TCP at `HOST:PORT`")
	flags.StringSliceVar(&config.CoTTo, "cot-to", nil, "send Cursor-on-Target over UDP to `HOST:PORT`, which may be a multicast group")
	flags.StringVar(&config.Multicast.Interface, "interface", "", "the network interface on which to send to multicast groups (default the one that the routes give)")
	flags.Uint8Var(&config.Multicast.TTL, "multicast-ttl", 0, "one more than the routers that multicast may cross (default 1)")
	flags.StringVar(&config.Webhook.URL, "webhook", "", "post each alert to this `URL` when it is raised, acknowledged and ended")
	flags.StringSliceVar(&config.Webhook.Kinds, "webhook-kinds", nil, "post only the alerts of these `kinds` (default all)")
	flags.StringVar(&config.Webhook.StateDir, "webhook-state", "", "record what was posted in this `folder` (default in the working directory)")
	// They keep strangers out. Off, since most plotters have no TLS. Give them on any network that is not trusted (journal/scoped-tokens.md).
	flags.StringVar(&config.Readers.Authority, "reader-ca", "", "serve only over TLS, and only readers whose certificates this PEM `file` signs")
	flags.StringVar(&config.Readers.Certificate, "tls-cert", "", "the feed's own certificate, a PEM `file`, with --reader-ca, or alone for IVEF")
	flags.StringVar(&config.Readers.Key, "tls-key", "", "its key, a PEM `file`")
	// It lets a monitor see a stale feed; no gain was measured. Off, since it opens a port. Set it on a trusted network (journal/feeds.md).
	flags.StringVar(&config.MetricsAt, "metrics", "", "serve Prometheus metrics at `HOST:PORT`")
	root.AddCommand(command)
}
