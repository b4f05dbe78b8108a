package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/client"
)

// These need a cluster, so they are only compiled. examples/go is a whole program, which `make check-outputs` runs.

func ExampleClient_Post() {
	site, err := client.New(client.Config{
		URLs:  []string{"https://n1:8401", "https://n2:8401", "https://n3:8401"},
		Token: os.Getenv("COASTPIC_TOKEN"), CAFile: "ca.pem",
	})
	if err != nil {
		log.Fatal(err)
	}
	// Post tries for as long as its context lasts. A report cannot count once it is 10 s old.
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	ack, err := site.Post(ctx, &api.Scan{Site: "radar-017", TimeMs: time.Now().UnixMilli(), Tracks: []api.Report{{
		Label: "812", Existence: 0.98,
		State: api.State{Lat: 50.7512, Lon: -1.2204, Ve: 4.1, Vn: -0.7, Cov: [10]float64{400, 0, 0, 0, 900, 0, 0, 9, 0, 16}},
	}}})
	if err != nil {
		log.Print(err)
		return
	}
	for _, refusal := range ack.Refused { // no error does not mean that every report counts
		log.Printf("%s is %s: %s", refusal.Label, refusal.Verdict, refusal.Reason)
	}
}

func ExampleClient_View() {
	cluster, err := client.ReadCluster("cluster/cluster.json")
	if err != nil {
		log.Fatal(err)
	}
	console, err := client.New(cluster.Config(cluster.ConsoleToken))
	if err != nil {
		log.Fatal(err)
	}
	solent := client.Selection{Box: &client.Box{West: -1.6, South: 50.6, East: -1, North: 50.9}}
	log.Print(console.View(context.Background(), solent, func(header compact.Header, encoded []byte) {
		tracks, err := compact.Tracks(encoded)
		if err != nil {
			log.Print(err)
		}
		for _, t := range tracks {
			fmt.Printf("%d: %s is at %.5f, %.5f, give or take %.0f m\n", header.TimeMs, t.ID, t.Lat, t.Lon, t.Ellipse.MajorM)
		}
	}))
}
