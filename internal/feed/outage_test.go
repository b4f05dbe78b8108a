package feed

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"coastpic/client"
)

func TestAFeedThatHasNeverReachedANodeWarnsEachSecond(t *testing.T) {
	defer func(usual http.RoundTripper) { http.DefaultTransport = usual }(http.DefaultTransport)
	http.DefaultTransport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }}
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 15*time.Second)
		defer stop()
		console, _ := client.New(client.Config{URLs: []string{"http://node.invalid"}})
		f := &feed{logger: slog.New(slog.DiscardHandler), metrics: newMetrics(), scenes: newLatest[*scene]()}
		f.scenes.set(&scene{blind: true})
		scenes, plotter, warnings := f.scenes.follow(ctx), newPlotter(f.metrics.meter("")), 0
		go func() { _ = f.watch(ctx, console) }()
		for s := range scenes {
			warnings += bytes.Count(plotter.sentences(s).bytes, []byte("NO PICTURE"))
		}
		if missing := testutil.ToFloat64(f.metrics.missingRegions); warnings < 14 || missing == 0 {
			t.Errorf("in 15 s it warns %d times, and counts %v missing regions", warnings, missing)
		}
	})
}
