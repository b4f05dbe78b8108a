package main

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"coastpic/api"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/formats/asterix"
	"coastpic/internal/formats/finder"
	"coastpic/internal/formats/ivef"
	"coastpic/internal/formats/radar"
	"coastpic/internal/site"
)

type siteFlags struct {
	site.Config
	cluster        clusterFlags
	sensor         sensorFlags
	spoolMiB       int64
	metricsAddress string
	feedCA         string
	patience       time.Duration
}

func init() {
	var f siteFlags
	command := &cobra.Command{
		Use:   "site --site ID --format FORMAT --from FEED --dir DIR",
		Short: "Send a sensor's AIS, radar targets, ASTERIX or IVEF to a cluster",
		Long: "Read a sensor's feed, make a scan of it every second, and keep each scan on disk until it has its verdicts.\n" +
			"A file is replayed at its own pace, with its times shifted to now. docs/site-agent.md says more.",
		Example: "  coastpic site --site ais-003 --format ais --from tcp://10.0.0.7:10110 --dir spool --cluster cluster.json\n" +
			"  " + tokenVariable + "=… coastpic site --site radar-017 --format radar --antenna 50.77,-1.30 --from udp://:10110 \\\n" +
			"    --dir spool --url https://n1:8401,https://n2:8401,https://n3:8401 --ca ca.pem",
		Args: cobra.NoArgs,
		RunE: f.run,
	}
	flags := command.Flags()
	flags.StringVar(&f.Site, "site", "", "the site's id in the coast file")
	flags.StringVar(&f.From, "from", "", "tcp://HOST:PORT, tls://HOST:PORT, udp://[ADDRESS]:PORT, a serial device, - for standard input, or a recording")
	flags.StringVar(&f.feedCA, "feed-ca", "", "the PEM `file` of the authority that signs a tls:// feed's certificate (default the machine's)")
	flags.StringVar(&f.Interface, "interface", "", "the network interface on which to join a multicast group (default the one that the routes give)")
	flags.StringVar(&f.Dir, "dir", "", "the folder in which scans wait for their verdicts")
	flags.Int64Var(&f.spoolMiB, "spool-mib", 1024, "the most that they may take; beyond it the oldest are dropped")
	// It saves a feed whose reports would be refused or misplaced; the gain was not measured. Off, since it adds 3 s of doubt to each time of
	// radar and ASTERIX. Turn it on until the sensor's clock is mended (journal/bugs/E-12-agents-clock.md).
	flags.BoolVar(&f.OwnClock, "own-clock", false, "time a live feed by its arrival, because its own clock is wrong")
	flags.DurationVar(&f.ClockBehind, "clock-behind", 0, "ais, csv: how slow the feed's clock is, if --own-clock cannot tell that from a delay; implies it")
	flags.TimeVar(&f.Start, "start", time.Time{}, []string{time.RFC3339}, "when a recording begins, as 2027-01-31T12:00:00Z, so that agents agree (default now)")
	flags.DurationVar(&f.patience, "patience", 2*time.Second, "how long a node may take over a scan before the next is tried; time on the link does not count")
	// It lets a monitor see the backlog; no gain was measured. Off, since it opens a port that asks for no credential. Set it on a trusted network
	// (journal/agent-outages.md).
	flags.StringVar(&f.metricsAddress, "metrics", "", "HOST:PORT at which to serve /metrics, without a credential")
	f.cluster.addTo(flags)
	f.sensor.addTo(flags)
	for _, name := range []string{"site", "format", "from", "dir"} {
		_ = command.MarkFlagRequired(name) // each is defined above
	}
	root.AddCommand(command)
}

func (f *siteFlags) run(cmd *cobra.Command, _ []string) (err error) {
	if f.spoolMiB <= 0 || f.patience <= 0 {
		return errors.New("--spool-mib and --patience must be above zero")
	}
	if f.ClockBehind < 0 {
		return errors.New("--clock-behind cannot be negative: for a clock that is fast, give only --own-clock")
	}
	f.OwnClock = f.OwnClock || f.ClockBehind > 0
	if f.sensor.remote && (f.OwnClock || !f.Start.IsZero()) {
		return errors.New("a remote feed's times are taken as they are: leave out --own-clock, --clock-behind and --start")
	}
	if err := f.readFeedCredentials(); err != nil {
		return err
	}
	if f.Format, err = f.sensor.format(); err != nil {
		return err
	}
	if f.Cluster, err = f.cluster.connection(func(m launch.Manifest) string { return m.SiteTokens[f.Site] }); err != nil {
		return fmt.Errorf("site %s: %w", f.Site, err)
	}
	f.Cluster.Patience, f.Cluster.First = f.patience, os.Getpid() // sites spread themselves over the nodes
	f.LimitBytes, f.Start = f.spoolMiB<<20, cmp.Or(f.Start, time.Now())
	registry := prometheus.NewRegistry()
	f.Metrics, f.Logger = registry, slog.New(slog.NewJSONHandler(os.Stderr, nil))
	if f.metricsAddress != "" {
		listener, err := net.Listen("tcp", f.metricsAddress)
		if err != nil {
			return fmt.Errorf("--metrics: %w", err)
		}
		server := &http.Server{Handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), ReadHeaderTimeout: 5 * time.Second}
		defer server.Close()
		go func() { _ = server.Serve(listener) }() // it ends when it is closed
	}
	return site.Run(cmd.Context(), f.Config)
}

func (f *siteFlags) readFeedCredentials() (err error) {
	secure := strings.HasPrefix(f.From, "tls://")
	if f.sensor.name == "ivef" && (secure || strings.HasPrefix(f.From, "tcp://")) {
		f.sensor.login, err = ivefLogin()
	}
	if err != nil || f.feedCA == "" {
		return err
	}
	if !secure {
		return errors.New("--feed-ca is for a feed over TLS: give --from tls://HOST:PORT")
	}
	text, err := os.ReadFile(f.feedCA)
	if f.FeedAuthorities = x509.NewCertPool(); err != nil || !f.FeedAuthorities.AppendCertsFromPEM(text) {
		return fmt.Errorf("--feed-ca: %w", cmp.Or(err, errors.New("the file has no certificate in PEM")))
	}
	return nil
}

// sensorFlags say what a feed's own format does not.
type sensorFlags struct {
	name        string
	aids        bool
	remote      bool
	antenna     []float64
	radar       radar.Sensor
	asterix     asterix.Sensor
	speedSigma  float64
	finderSigma float64
	login       ivef.Login
}

func (s *sensorFlags) addTo(flags *pflag.FlagSet) {
	flags.StringVar(&s.name, "format", "", "ais, csv (a table of AIS), radar (TTM, TTD and TLL), asterix (categories 010, 048 and 062), ivef or df (bearings)")
	flags.BoolVar(&s.aids, "aids", true, "ais: report buoys and other real aids to navigation, so that their echoes are not taken for dark vessels")
	// It sends each fix once, and not every 5 s for minutes. Off, since no fix then moves a live track. Turn it on for a site
	// of the kind remote (journal/late-fixes.md).
	flags.BoolVar(&s.remote, "remote", false, "ais, csv: the feed is of satellites, LRIT or VMS; a file is then read at once, and keeps its times")
	flags.Float64SliceVar(&s.antenna, "antenna", nil, "radar, asterix 010 and 048: its LAT,LON")
	// It shows a patrol boat's targets, which are otherwise refused. Off, since a spoofed receiver beside a shore radar would then move all its
	// targets. Turn it on for a site that is "moving" (journal/moving-sensors.md).
	flags.BoolVar(&s.radar.Moving, "moving", false, "radar: it is on a ship, whose GLL, GGA, GNS or RMC on the same feed take the place of --antenna")
	flags.Float64Var(&s.radar.PlaceSigmaM, "place-sigma", radar.Typical.PlaceSigmaM, "with --moving: the error of the ship's position, in metres")
	flags.Float64Var(&s.radar.HeadingSigmaDegrees, "heading-sigma", radar.Typical.HeadingSigmaDegrees, "with --moving: the error of its compass, in degrees")
	flags.StringVar(&s.radar.Source, "source", "", "radar: its tag s, such as RA0001, if other radars share the feed")
	flags.Float64Var(&s.radar.Heading, "heading", radar.Typical.Heading, "radar: the true bearing from which relative ones count")
	flags.Float64Var(&s.radar.RangeSigmaM, "range-sigma", radar.Typical.RangeSigmaM, "radar, asterix 010 and 048: its error in range, in metres")
	flags.Float64Var(&s.radar.BearingSigmaDegrees, "bearing-sigma", radar.Typical.BearingSigmaDegrees, "radar, asterix 010 and 048: its error in bearing, in degrees")
	flags.Float64Var(&s.asterix.PositionSigmaM, "position-sigma", asterix.Typical.PositionSigmaM, "asterix, ivef: the error of a track that states none, in metres")
	flags.Float64Var(&s.finderSigma, "df-sigma", finder.TypicalSigmaDeg, "df: the error of a bearing that states none, in degrees")
	flags.Float64Var(&s.speedSigma, "speed-sigma", 0,
		fmt.Sprintf("the error in speed, in m/s (default %g for radar, %g for asterix)", radar.Typical.SpeedSigma, asterix.Typical.SpeedSigma))
}

func (s *sensorFlags) format() (site.Format, error) {
	s.radar.SpeedSigma, s.asterix.SpeedSigma = cmp.Or(s.speedSigma, radar.Typical.SpeedSigma), cmp.Or(s.speedSigma, asterix.Typical.SpeedSigma)
	if !(min(s.radar.RangeSigmaM, s.radar.BearingSigmaDegrees, s.radar.SpeedSigma, s.radar.PlaceSigmaM, s.radar.HeadingSigmaDegrees, s.asterix.PositionSigmaM) > 0) {
		return site.Format{}, errors.New("no sensor is exact: each sigma must be above zero")
	}
	if s.radar.Moving && (s.name != "radar" || s.radar.PlaceSigmaM > api.MostOriginSigmaM || s.radar.HeadingSigmaDegrees > api.MostHeadingSigmaDeg) {
		return site.Format{}, fmt.Errorf("--moving needs --format radar, a --place-sigma up to %d and a --heading-sigma up to %d", api.MostOriginSigmaM, api.MostHeadingSigmaDeg)
	}
	s.radar.Lat, s.radar.Lon = radar.Typical.Lat, radar.Typical.Lon
	if len(s.antenna) == 2 && math.Abs(s.antenna[0]) <= 90 && math.Abs(s.antenna[1]) <= 180 {
		s.radar.Lat, s.radar.Lon = s.antenna[0], s.antenna[1]
	} else if len(s.antenna) > 0 || s.name == "radar" && !s.radar.Moving {
		return site.Format{}, errors.New("a radar's targets are measured from its antenna: give --antenna LAT,LON, or --moving")
	}
	if s.remote && s.name != "ais" && s.name != "csv" {
		return site.Format{}, errors.New("--remote is for a vessel's own reports: give --format ais or csv")
	}
	switch s.asterix.Radar = s.radar; s.name {
	case "ais", "csv":
		if s.remote {
			return site.Remote(s.aids), nil
		}
		return site.AIS(s.aids), nil
	case "asterix":
		return site.ASTERIX(s.asterix), nil
	case "ivef":
		return site.IVEF(s.login, s.asterix.PositionSigmaM, s.asterix.SpeedSigma), nil
	case "radar":
		return site.Radar(s.radar), nil
	case "df":
		if !(s.finderSigma >= api.LeastBearingSigmaDeg && s.finderSigma <= api.MostBearingSigmaDeg) {
			return site.Format{}, fmt.Errorf("--df-sigma must be from %g to %d", api.LeastBearingSigmaDeg, api.MostBearingSigmaDeg)
		}
		return site.Bearings(s.finderSigma), nil
	}
	return site.Format{}, fmt.Errorf("the format is %q: use ais, csv, radar, asterix, ivef or df", s.name)
}
