// Package feed sends the live picture to displays that do not speak our interface.
//
// It watches the cluster as any console does, so it fails over between nodes, and nothing that a
// display does can reach a node. A scoped token narrows all that it sends.
package feed

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/feed/webhook"
	"coastpic/internal/formats/asterix"
	"coastpic/internal/sleep"
)

const listEvery = 3 * time.Second

// Config says what to send, and where. An output with no address is off.
type Config struct {
	Box *coast.Bounds // nil for the whole coast

	CAT062To  []string // UDP receivers
	Identity  asterix.Identity
	CoTTo     []string // UDP receivers
	Multicast Multicast

	IVEF    IVEF
	Webhook webhook.Config
	Readers Readers

	// Addresses to listen at.
	NMEAAt, CoTAt, GeoJSONAt, MetricsAt string
}

// Check says what is wrong with the configuration, if anything.
func (c Config) Check() error {
	if !c.sendsPicture() && c.Webhook.URL == "" {
		return errors.New("every output is off: give at least one an address")
	}
	if c.Box != nil {
		return c.Box.Check()
	}
	return nil
}

func (c Config) sendsPicture() bool {
	return len(c.CAT062To)+len(c.CoTTo) > 0 || c.IVEF.At != "" || c.listensWithoutLogin()
}

func (c Config) listensWithoutLogin() bool { return cmp.Or(c.NMEAAt, c.CoTAt, c.GeoJSONAt) != "" }

type feed struct {
	Config
	logger  *slog.Logger
	metrics metrics
	scenes  *latest[*scene]
	tasks   sync.WaitGroup

	tls *tls.Config // nil if the outputs that listen are open to all

	scoped     bool // its token is not told of the sites
	knownSites []client.SiteState
}

// Run sends the cluster's picture until its context ends, or the cluster refuses its token.
func Run(ctx context.Context, console *client.Client, config Config, logger *slog.Logger) error {
	if err := config.Check(); err != nil {
		return err
	}
	secured, err := config.Readers.load(config.IVEF.At != "" && !config.listensWithoutLogin())
	if err != nil {
		return err
	}
	f := &feed{Config: config, tls: secured, logger: logger, metrics: newMetrics(), scenes: newLatest[*scene]()}
	f.scenes.set(&scene{blind: true})
	defer f.tasks.Wait()
	running, stop := context.WithCancel(ctx)
	defer stop()
	if err := f.startOutputs(running); err != nil {
		return err
	}
	if err := f.startWebhook(running, console); err != nil {
		return err
	}
	follow := f.watch
	if !f.sendsPicture() {
		follow = f.awaitRefusal
	}
	if err := follow(running, console); ctx.Err() == nil {
		return fmt.Errorf("watching the cluster: %w", err)
	}
	return nil
}

// watch takes whole pictures. The compact stream lacks the uncertainty of speed, former ids and names.
func (f *feed) watch(ctx context.Context, console *client.Client) error {
	pictures, lists := make(chan *api.Picture), make(chan list, 1)
	f.metrics.missingRegions.Set(1)
	f.tasks.Go(func() { newStage([]string{"unknown"}, f.Box).run(ctx, pictures, lists, f.show) }) // so that displays are warned until a node answers
	scope, err := console.Scope(ctx)
	if err != nil {
		return err
	}
	f.scoped = scope != nil
	regions, err := f.regions(ctx, console)
	if err != nil {
		return err
	}
	if err := f.checkNeighbour(); err != nil {
		return err
	}
	f.logger.Info("watching", "regions", regions.all())
	lists <- regions
	f.tasks.Go(func() { f.followRegions(ctx, console, lists) })
	return console.Watch(ctx, client.Selection{Box: (*client.Box)(f.Box)}, false, func(e client.Event) {
		picture, err := e.Picture()
		if err != nil {
			f.logger.Error("a picture cannot be read", "region", e.Region, "version", e.Version, "error", err)
			return
		}
		select {
		case pictures <- picture:
		case <-ctx.Done():
		}
	})
}

// awaitRefusal ends a feed that watches no pictures, once its token is revoked.
func (f *feed) awaitRefusal(ctx context.Context, console *client.Client) error {
	for {
		_, err := console.Scope(ctx)
		if err != nil || !sleep.For(ctx, listEvery) {
			return err
		}
	}
}

// followRegions keeps listing the box's regions, since a split can add one, or take the box from one.
func (f *feed) followRegions(ctx context.Context, console *client.Client, lists chan<- list) {
	for ticks := time.Tick(listEvery); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		if regions, err := f.regions(ctx, console); err == nil {
			select {
			case lists <- regions:
			case <-ctx.Done():
			}
		}
	}
}

func (f *feed) regions(ctx context.Context, console *client.Client) (ids list, err error) {
	regions, err := console.Regions(ctx)
	if ids = listOf(regions, f.Box); err == nil && ids.within == nil {
		err = errors.New("the box is off the coast: give it as west,south,east,north")
	}
	if err == nil && !f.scoped {
		ids.silent = silentRegions(regions, f.sites(ctx, console), f.Box)
	}
	return ids, err
}

// sites returns the last list that came. The pictures must not wait long for a new one.
func (f *feed) sites(ctx context.Context, console *client.Client) []client.SiteState {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if sites, err := console.Sites(ctx); err == nil {
		f.knownSites = sites
	}
	return f.knownSites
}

func (f *feed) show(s *scene) {
	if before, _ := f.scenes.get(); !slices.Equal(before.missing, s.missing) {
		if len(s.missing) == 0 {
			f.logger.Info("every region has a current picture")
		} else {
			f.logger.Warn("regions have no current picture, so their tracks are not sent: check the cluster, and this machine's clock", "regions", s.missing)
		}
	}
	f.metrics.tracks.Set(float64(len(s.sightings)))
	f.metrics.missingRegions.Set(float64(len(s.missing)))
	f.metrics.unwatchedRegions.Set(float64(len(s.unwatched)))
	f.scenes.set(s)
}
