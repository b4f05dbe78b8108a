package feed

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"coastpic/internal/feed/webhook"
	"coastpic/internal/formats/asterix"
	"coastpic/internal/formats/cot"
)

// startOutputs starts each output on goroutines of its own, so that none waits for another.
func (f *feed) startOutputs(ctx context.Context) error {
	cat062, nmea, events := f.metrics.meter("cat062"), f.metrics.meter("nmea"), f.metrics.meter("cot")
	metricsPage := promhttp.HandlerFor(f.metrics.registry, promhttp.HandlerOpts{})
	return cmp.Or(
		f.sendTo(ctx, "CAT062", f.CAT062To, cat062, systemTracks(f.Identity, cat062)),
		f.sendTo(ctx, "Cursor-on-Target", f.CoTTo, events, cotEvents),
		f.streamAt(ctx, "NMEA", f.NMEAAt, nmea, anybody, newPlotter(nmea).sentences),
		f.streamAt(ctx, "Cursor-on-Target", f.CoTAt, events, anybody, func(s *scene) batch { return batch{bytes: slices.Concat(cotEvents(s)...)} }),
		f.streamAt(ctx, "IVEF", f.IVEF.At, f.metrics.meter("ivef"), f.logIn, newExchange(f.IVEF.Site).messages),
		f.serveAt(ctx, "GeoJSON", f.GeoJSONAt, &mapLayer{scenes: f.scenes, meter: f.metrics.meter("geojson")}),
		f.serveAt(ctx, "metrics", f.MetricsAt, metricsPage),
	)
}

func (f *feed) startWebhook(ctx context.Context, cluster webhook.Cluster) error {
	if f.Webhook.URL == "" {
		return nil
	}
	f.Webhook.Box = f.Box
	hook, err := webhook.Open(f.Webhook, f.logger)
	if err != nil {
		return err
	}
	options := prometheus.GaugeOpts{Name: "coastpic_feed_undelivered_alerts", Help: "Alerts with an event that the webhook has not taken."}
	f.metrics.registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(hook.Undelivered()) }))
	options = prometheus.GaugeOpts{Name: "coastpic_feed_unlisted_sectors", Help: "Sectors whose alerts no node has listed for the webhook."}
	f.metrics.registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(hook.Unlisted()) }))
	f.logger.Info("sending alerts to the webhook", "state", hook.StateDir)
	f.tasks.Go(func() { hook.Run(ctx, cluster) })
	return nil
}

func systemTracks(identity asterix.Identity, m meter) func(*scene) [][]byte {
	numbers := newNumbering(asterix.TrackNumbers)
	return func(s *scene) [][]byte {
		news, unnumbered := numbers.update(s.sightings, time.Now().UnixMilli())
		m.unnumbered.Set(float64(unnumbered))
		updates := make([]asterix.Update, len(news))
		for i, t := range news {
			updates[i] = asterix.Update{Track: t.Track, TimeMs: t.timeMs, Number: uint16(t.number), First: t.begun, Last: t.ended}
		}
		return asterix.Blocks(identity, updates, datagramBytes)
	}
}

func cotEvents(s *scene) [][]byte {
	events := make([][]byte, len(s.sightings))
	for i, t := range s.sightings {
		events[i] = cot.AppendEvent(nil, t.Track, t.timeMs)
	}
	return events
}

func (f *feed) sendTo(ctx context.Context, format string, receivers []string, m meter, encode func(*scene) [][]byte) error {
	if len(receivers) == 0 {
		return nil
	}
	s, err := newSender(receivers, f.Multicast, m)
	if err != nil {
		return fmt.Errorf("%s: %w", format, err)
	}
	f.logger.Info("sending", "format", format, "to", receivers)
	scenes := f.scenes.follow(ctx)
	f.tasks.Go(func() {
		defer s.conn.Close()
		for scene := range scenes {
			s.send(encode(scene))
		}
	})
	return nil
}

func (f *feed) streamAt(ctx context.Context, format, address string, m meter, greet greeting, encode func(*scene) batch) error {
	return f.listenAt(format, address, func(listener net.Listener) {
		batches := newLatest[batch]()
		f.tasks.Go(func() { serveStreams(ctx, listener, greet, batches, m) })
		for scene := range f.scenes.follow(ctx) {
			batches.set(encode(scene))
		}
	})
}

func (f *feed) serveAt(ctx context.Context, format, address string, handler http.Handler) error {
	return f.listenAt(format, address, func(listener net.Listener) {
		server := &http.Server{Handler: handler, ReadTimeout: writeTimeout, WriteTimeout: writeTimeout}
		defer context.AfterFunc(ctx, func() { server.Close() })()
		_ = server.Serve(listener) // it outlasts passing errors, and ends when it is closed
	})
}

func (f *feed) listenAt(format, address string, serve func(net.Listener)) error {
	if address == "" {
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("%s needs a free HOST:PORT of this machine: %w", format, err)
	}
	f.logger.Info("listening", "format", format, "at", listener.Addr().String())
	if f.tls != nil {
		listener = tls.NewListener(listener, f.tls)
	} else if !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		f.logger.Warn("this output is not encrypted, and anybody who can reach its port can read it unless it is IVEF: give --tls-cert, --tls-key and --reader-ca", "format", format)
	}
	f.tasks.Go(func() { serve(listener) })
	return nil
}
