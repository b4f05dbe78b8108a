// This example reports one vessel as the site radar-017, and watches until it has been in five pictures.
//
//	bin/coastpic up --coast examples/coast.json --nodes 3 --dir out/cluster &
//	go run ./examples/go out/cluster/cluster.json
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"os"
	"slices"
	"time"

	"coastpic/api"
	"coastpic/client"
)

const siteID, label = "radar-017", "go-example"

func main() {
	if len(os.Args) != 2 {
		log.Fatal("give the path of a cluster.json")
	}
	cluster, err := client.ReadCluster(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	site, siteErr := client.New(cluster.Config(cluster.SiteTokens[siteID]))
	console, consoleErr := client.New(cluster.Config(cluster.ConsoleToken))
	if err := errors.Join(siteErr, consoleErr); err != nil {
		log.Fatal(err)
	}
	start := time.Now()
	go func() {
		for now := range time.Tick(time.Second) {
			go report(site, now, now.Sub(start)) // a slow answer must not hold up the next scan
		}
	}()
	if err := watch(console); !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func report(site *client.Client, now time.Time, sailed time.Duration) {
	const speed, metresPerDegree = 5, 111_245
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second) // after that it would be late
	defer cancel()
	ack, err := site.Post(ctx, &api.Scan{Site: siteID, TimeMs: now.UnixMilli(), Tracks: []api.Report{{
		Label: label, Existence: 0.99,
		State: api.State{
			Lat: 50.70 + speed*sailed.Seconds()/metresPerDegree, Lon: -1.05, Vn: speed,
			Cov: [10]float64{400, 0, 0, 0, 400, 0, 0, 1, 0, 1}, // one sigma is 20 m, and 1 m/s
		},
	}}})
	if err != nil {
		log.Print(err)
	} else if len(ack.Refused) > 0 {
		log.Printf("refused: %+v", ack.Refused)
	}
}

func watch(console *client.Client) error {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	seen := 0
	return console.Watch(ctx, client.Selection{}, false, func(event client.Event) {
		picture, err := event.Picture()
		if err != nil {
			log.Fatal(err)
		}
		for _, t := range picture.Tracks {
			if !slices.ContainsFunc(t.Sources, func(s api.Source) bool { return s.Site == siteID && s.Label == label }) {
				continue
			}
			fmt.Printf("%d: %s is at %.5f, %.5f, give or take %.0f m east\n", picture.TimeMs, t.ID, t.Lat, t.Lon, math.Ceil(math.Sqrt(t.Cov[0])))
			if seen++; seen == 5 {
				stop()
			}
		}
	})
}
