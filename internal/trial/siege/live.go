package siege

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// Send attacks a running cluster until ctx ends. Its site must have been added. Each second it tells how many tracks have
// an honest source, which it learns as a console, and the verdicts so far.
func Send(ctx context.Context, a Attack, site, console *client.Client, tell func(honest, all int, verdicts api.Counts)) error {
	regions, err := console.Regions(ctx)
	if err != nil {
		return err
	}
	var posts sync.WaitGroup
	defer posts.Wait()
	var mutex sync.Mutex
	var verdicts api.Counts
	for timeMs := time.Now().Unix()*1000 + 1000; sleep.Until(ctx, timeMs); timeMs = max(timeMs+1000, time.Now().Unix()*1000) {
		vessels, all := honestTracks(ctx, console, regions)
		for _, scan := range a.Second(timeMs, vessels) {
			for reports := range slices.Chunk(scan.Tracks, reportsPerPost) {
				posts.Go(func() {
					timely, cancel := context.WithDeadline(ctx, time.UnixMilli(scan.TimeMs+sector.LateAfterMs))
					defer cancel()
					if ack, _ := site.Post(timely, &api.Scan{Site: SiteID, TimeMs: scan.TimeMs, Tracks: reports}); ack != nil {
						mutex.Lock()
						defer mutex.Unlock()
						verdicts.Add(ack.Counts)
					}
				})
			}
		}
		mutex.Lock()
		tell(len(vessels), all, verdicts)
		mutex.Unlock()
	}
	return nil
}

// reportsPerPost is well within what a gateway takes in one body.
const reportsPerPost = 12_000

func honestTracks(ctx context.Context, console *client.Client, regions []client.Region) (honest []api.Track, all int) {
	for _, region := range regions {
		picture, err := console.Picture(ctx, region.ID, client.Latest, client.Newest)
		if err != nil {
			continue
		}
		all += len(picture.Tracks)
		honest = append(honest, slices.DeleteFunc(picture.Tracks, func(t api.Track) bool {
			return !slices.ContainsFunc(t.Sources, func(s api.Source) bool { return s.Site != SiteID })
		})...)
	}
	slices.SortFunc(honest, func(a, b api.Track) int { return strings.Compare(a.ID, b.ID) })
	return honest, all
}
