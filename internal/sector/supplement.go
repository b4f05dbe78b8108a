package sector

import (
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/tracking"
)

// Supplement is what a handover lacks of some later seconds. It is small, so a replica can keep it for every second. Like the
// handover's, its form is JSON that any version can read.
type Supplement struct {
	alerts.News
	// Vessels are those of the alerts that were raised. Under another id, each would raise its alert a second time.
	Vessels []namedVessel `json:"vessels,omitempty"`
}

// SupplementAfter returns that of the seconds after a time, up to a cut that is Watched and has pictures.
func (c *Cut) SupplementAfter(timeMs int64) Supplement {
	return withVessels(c.watch().memory.NewsAfter(timeMs), c.tracks())
}

func withVessels(told alerts.News, tracks []api.Track) Supplement {
	news := Supplement{News: told}
	for _, open := range told.Open {
		for _, id := range open.Tracks {
			if i, shown := slices.BinarySearchFunc(tracks, id, func(t api.Track, id string) int { return strings.Compare(t.ID, id) }); shown {
				news.Vessels = append(news.Vessels, nameOf(&tracks[i], told.ThroughMs))
			}
		}
	}
	return news
}

func nameOf(t *api.Track, timeMs int64) namedVessel {
	vessel := namedVessel{ID: t.ID, Sender: t.MMSI, Last: tracking.PlaceOf(&t.State, timeMs)}
	for _, source := range t.Sources[:min(len(t.Sources), labelsHandedOver)] {
		vessel.Labels = append(vessel.Labels, [2]string{source.Site, source.Label})
	}
	return vessel
}

// with returns the handover after some news, which is oldest first.
func (h handover) with(news ...Supplement) handover {
	var told []alerts.News
	named := make(map[string]bool, len(h.Vessels))
	for _, vessel := range h.Vessels {
		named[vessel.ID] = true
	}
	h.Vessels = slices.Clip(h.Vessels)
	for _, n := range news {
		told, h.WatchedMs = append(told, n.News), max(h.WatchedMs, n.ThroughMs)
		for _, vessel := range n.Vessels {
			if !named[vessel.ID] {
				named[vessel.ID], h.Vessels = true, append(h.Vessels, vessel)
			}
		}
	}
	h.Watch = h.Watch.With(told...)
	return h
}

// Updated returns a handover that also has the news which came after it, and the log's clock beyond which no replica ran
// its rules, or 0 if that is not known.
func Updated(packed []byte, news []Supplement, stoppedMs int64) ([]byte, error) {
	h, err := unpackHandover(packed)
	if err != nil {
		return nil, err
	}
	h = h.with(slices.DeleteFunc(slices.Clone(news), func(n Supplement) bool { return n.ThroughMs <= h.ClockMs })...)
	h.StoppedMs = stoppedMs
	return h.pack(), nil
}
