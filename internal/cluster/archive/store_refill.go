package archive

import (
	"context"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"coastpic/internal/catalogue"
)

// A disk that lacks only what the store has is whole: nothing would be lost with another. So an emptied node is ready once it has the
// last minutes, and the store's lists. It then goes on copying, and takes at once whatever is asked for.

// inStore is what the repair has found in the store's lists.
type inStore struct {
	asked  map[catalogue.Stretch]bool // whether the store has it
	failed time.Time
}

// lacksUnstored reports whether some stretch that this disk lacks may be on disks alone.
func (r *repair) lacksUnstored() bool {
	return slices.ContainsFunc(r.lacking, func(s catalogue.Stretch) bool { return !r.inStore.asked[s] })
}

// lookInStore asks about each lacking stretch once. While the store fails, they are all left to be copied.
func (r *repair) lookInStore(ctx context.Context) {
	const hoursAtOnce, answerWithin, askAgainAfter = 16, 5 * time.Second, 30 * time.Second
	folder, err := r.storeFolder()
	if r.config.Store == nil || err != nil || time.Since(r.inStore.failed) < askAgainAfter {
		return
	}
	if r.inStore.asked == nil {
		r.inStore.asked = map[catalogue.Stretch]bool{}
	}
	byFolder := map[string]map[string]catalogue.Stretch{}
	for _, s := range r.lacking {
		if _, asked := r.inStore.asked[s]; asked || !r.mayBeStored(s) {
			continue
		}
		hour, name := path.Split(sealObject(folder, r.authorOf(s.StartMs), s))
		if byFolder[hour] == nil {
			byFolder[hour] = map[string]catalogue.Stretch{}
		}
		byFolder[hour][name] = s
	}
	var noting sync.Mutex
	listing, ctx := errgroup.WithContext(ctx)
	listing.SetLimit(hoursAtOnce)
	for hour, stretches := range byFolder {
		listing.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, answerWithin)
			defer cancel()
			entries, err := r.config.Store.List(ctx, hour)
			if err != nil {
				return err
			}
			there := map[string]bool{}
			for _, e := range entries {
				there[e.Name] = true
			}
			noting.Lock()
			defer noting.Unlock()
			for name, s := range stretches {
				r.inStore.asked[s] = there[name]
			}
			return nil
		})
	}
	if listing.Wait() != nil {
		r.inStore.failed = time.Now()
	}
}
