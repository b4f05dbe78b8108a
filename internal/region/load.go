package region

import (
	"fmt"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
)

const (
	// warmUpMs gives a new region 30 final seconds, for several handovers and for its audit of the sites.
	warmUpMs = 40_000
	// A moored vessel's transponder sends every 3 minutes, and some receivers pass on nothing between.
	// The new region waits for those reports only if there may be too many to hand over.
	slowWarmUpMs = warmUpMs + 180_000
)

// Load returns the places of the reports that a picture's last second brought.
func Load(picture *api.Picture) (reports []coast.Point) {
	for i := range picture.Tracks {
		track := &picture.Tracks[i]
		for _, source := range track.Sources {
			if source.TimeMs > picture.TimeMs-1000 {
				reports = append(reports, coast.Point{Lat: track.Lat, Lon: track.Lon})
			}
		}
	}
	return reports
}

// SharedLoad counts the reports that a picture's last second brought, without those of the busiest site.
// One site's flood, however large, adds no more to it than that site's ordinary load.
func SharedLoad(picture *api.Picture) int {
	all, busiest, bySite := 0, 0, map[string]int{}
	for i := range picture.Tracks {
		for _, source := range picture.Tracks[i].Sources {
			if source.TimeMs > picture.TimeMs-1000 {
				bySite[source.Site]++
				all, busiest = all+1, max(busiest, bySite[source.Site])
			}
		}
	}
	return all - busiest
}

// PlanSplit returns the split that best shares the load of a region's picture, and the busier half's share.
func PlanSplit(layout *coast.Layout, region int, picture *api.Picture) (split coast.Split, share float64, err error) {
	seam, share, found := layout.LoadSeam(region, Load(picture))
	if !found {
		return split, 0, fmt.Errorf("region %s is too small to split: its halves would be mostly margin", picture.Region)
	}
	split = coast.Split{Parent: region, Seam: seam, WarmUpMs: warmUpMs}
	if !tracking.CanHandOver(picture) {
		split.WarmUpMs = slowWarmUpMs
	}
	return split, share, nil
}
