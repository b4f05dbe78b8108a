package replica

import (
	"context"
	"slices"
	"time"

	"coastpic/internal/coast"
	"coastpic/internal/directory"
	"coastpic/internal/sector"
)

// ownSites are a sector's sites as its replica has them.
type ownSites struct {
	sector.Sites
	divisions []coast.Division
}

// noteSites takes the sector's sites after each record.
func (f *follower) noteSites(sites sector.Sites) {
	if f.noteCopied(sites.Copied()); sites.Edition() == f.edition {
		return
	}
	f.edition = sites.Edition()
	f.own.Store(&ownSites{sites, f.state.Divisions()})
	_ = f.learnForks(nil) // a recovery may have found some
	f.tellForks(f.index)
	select {
	case f.sitesChanged <- struct{}{}:
	default:
	}
}

// listSites keeps the directory's list of the sector's sites true. It also looks now and then, since an admit may set either back.
func (f *follower) listSites(ctx context.Context) {
	const lookEvery = 2 * time.Second
	for f.Directory != nil {
		select {
		case <-f.sitesChanged:
		case <-time.After(lookEvery):
		case <-ctx.Done():
			return
		}
		if f.own.Load() == nil {
			continue
		}
		if known := f.Sites.known(); known.Fact(directory.Listing, f.id) == nil { // this node's scans must not wait for that
			f.Directory.Offer(directory.Of(f.unlisted()...))
		} else if f.isCourier() && len(f.unlisted()) > 0 {
			f.relist(ctx)
		}
	}
}

func (r *replica) unlisted() []*directory.Fact {
	own := r.own.Load()
	if origin, divided := r.Layout().Origin(r.id); divided && !slices.Contains(own.divisions, origin) {
		return nil // it is still replaying the log of the whole
	}
	return r.Sites.known().List(r.Layout(), r.index, own.Sites, own.divisions)
}

// relist first reads to the end of the log, so that a replica which replays it lists nothing old.
func (r *replica) relist(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, copiesWithin)
	defer cancel()
	if r.CatchUp(ctx, r.index) == nil {
		_, _ = r.Directory.Write(ctx, directory.Record{Facts: r.unlisted()}) // the next look tries again
	}
}

func (r *replica) isCourier() bool {
	return courierAmong(r.Statuses(r.index), r.placement(r.index).Leader) == r.Node
}
