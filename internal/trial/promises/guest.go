package promises

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"time"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/sleep"
)

// A guest is a console whose token is scoped to some waters, and hides the class own.

const (
	guestZone      = "check-waters"
	guestAsksEvery = 300 * time.Millisecond
	// A stream is held only to the marks from before it opened, so it is opened again this often.
	guestStreamsFor = 10 * time.Second
)

// guestWaters are the middle of a coast, so they have a part of most sectors.
func guestWaters(b coast.Bounds) coast.Bounds {
	lonDeg, latDeg := b.WidthDeg()/5, (b.North-b.South)/5
	return coast.Bounds{West: math.Remainder(b.West+lonDeg, 360), South: b.South + latDeg, East: math.Remainder(b.East-lonDeg, 360), North: b.North - latDeg}
}

// admitGuests draws the waters, issues the token, and starts a guest at each node.
func (o *observer) admitGuests() {
	b, issued := guestWaters(o.record.layout.Coast.Bounds), token{}
	zone := api.Zone{ID: guestZone, Entry: api.EntryNone, Polygon: [][2]float64{{b.West, b.South}, {b.East, b.South}, {b.East, b.North}, {b.West, b.North}}}
	wanted := map[string]any{"role": "console", "name": "guest", "scope": api.Scope{Zones: []string{guestZone}, Hide: []api.Class{api.Own}}}
	for !o.write(http.MethodPut, "/v1/zones/"+guestZone, guestZone, zone, &struct{}{}) ||
		o.admin.Ask(o.ctx, http.MethodPost, "/v1/credentials", wanted, &issued) != nil {
		if !sleep.For(o.ctx, tryEvery) {
			return
		}
	}
	for _, n := range o.nodes {
		n.token = issued.Token
		o.tasks.Go(func() { o.askAsGuest(n) })
		o.tasks.Go(func() { o.streamAsGuest(n) })
	}
}

func (o *observer) askAsGuest(n node) {
	for sleep.For(o.ctx, guestAsksEvery) {
		askedMs, paths := nowMs(), o.guestPaths()
		path := paths[rand.IntN(len(paths))]
		var answer json.RawMessage
		ctx, cancel := context.WithTimeout(o.ctx, actWithin)
		if n.ask(ctx, http.MethodGet, path, "", nil, &answer) == nil {
			o.record.toldGuest(n.name+path, askedMs, answer)
		}
		cancel()
	}
}

// guestPaths asks after a hidden vessel by name, and after any other.
func (o *observer) guestPaths() []string {
	regions, secondMs := o.record.layout.Regions, nowMs()/1000*1000
	pictures := "/v1/regions/" + regions[rand.IntN(len(regions))].ID + "/pictures/"
	recent := fmt.Sprintf("from_ms=%d&to_ms=%d", secondMs-trailMs, secondMs)
	paths := []string{
		pictures + "latest", fmt.Sprint(pictures, secondMs-1000*rand.Int64N(finalWithinMs/1000)),
		"/v1/tracks?limit=5000", "/v1/alerts", "/v1/alerts?" + recent, "/v1/lost", "/v1/passages?zone=" + guestZone + "&" + recent,
	}
	for _, vessel := range []*api.Track{o.hidden.Load(), o.vessel.Load()} {
		if vessel != nil {
			paths = append(paths, "/v1/tracks/"+vessel.ID, "/v1/trail?id="+vessel.ID+"&"+recent, fmt.Sprintf("/v1/trail?mmsi=%d&%s", vessel.MMSI, recent))
		}
	}
	return paths
}

// streamAsGuest reads the whole stream and the compact one by turns.
func (o *observer) streamAsGuest(n node) {
	guest, _ := client.New(client.Config{URLs: []string{n.url}, Token: n.token, CAFile: o.caFile}) // connect has made one like it
	defer guest.Close()
	for turn := 0; sleep.For(o.ctx, guestAsksEvery); turn++ {
		ctx, cancel := context.WithTimeout(o.ctx, guestStreamsFor)
		// A stream that ends early shows no less than it may.
		if openedMs := nowMs(); turn%2 == 0 {
			_ = guest.Watch(ctx, client.Selection{}, true, func(event client.Event) { o.record.toldGuest(n.name+"/v1/watch", openedMs, event.JSON) })
		} else {
			_ = guest.View(ctx, client.Selection{}, func(_ compact.Header, packed []byte) {
				tracks, _ := compact.Tracks(packed) // what cannot be read tells nothing
				text, _ := json.Marshal(tracks)
				o.record.toldGuest(n.name+"/v1/view", openedMs, text)
			})
		}
		cancel()
	}
}
