package bubble_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"reflect"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/node"
	"coastpic/internal/coast"
	"coastpic/internal/trial/bubble"
)

// The first of four radars puts every ship 67 m too far north.
func TestASiteThatWasSuspectIsSoInAReplay(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		radars := coast.Coast{Name: "radars", Bounds: coast.Bounds{South: 50, East: 0.8, North: 50.2}}
		for i := range 4 {
			radars.Sites = append(radars.Sites, coast.Site{ID: fmt.Sprint("radar-", i), Kind: coast.Radar, Lat: 50.1, Lon: 0.3 + 0.06*float64(i), RangeM: 30_000})
		}
		c, random := bubble.Start(t, bubble.Plan{Coast: radars, Nodes: 1}), rand.New(rand.NewPCG(1, 1))
		stateAt := func(query string) string {
			return ask[node.Sites](t, c, 0, "GET /v1/sites"+query, "", http.StatusOK).Sites[0].State
		}
		for began, suspectS := time.Now(), 0; suspectS < 15; time.Sleep(time.Second) {
			for i, site := range radars.Sites {
				scan := &api.Scan{Site: site.ID, TimeMs: time.Now().UnixMilli(), Tracks: scatteredEchoes(random, time.Since(began))}
				for k := 0; i == 0 && k < len(scan.Tracks); k++ {
					scan.Tracks[k].Lat += 0.0006
				}
				if _, err := c.Client(c.SiteTokens[site.ID]).Post(t.Context(), scan); err != nil {
					t.Fatal(err)
				}
			}
			if stateAt("") == "suspect" {
				suspectS++
			} else if suspectS = 0; time.Since(began) > 3*time.Minute {
				t.Fatal("it is not suspect even now")
			}
		}
		if then := stateAt(fmt.Sprint("?at_ms=", time.Now().UnixMilli()-5000)); then != "suspect" {
			t.Errorf("it was suspect 5 s ago, and a replay calls it %s", then)
		}
	})
}

// scatteredEchoes are those of forty eastbound ships, with errors of the size that they state.
func scatteredEchoes(random *rand.Rand, sailed time.Duration) (reports []api.Report) {
	const speedMps, sigmaM, northM, eastM = 5, 15, 111_200, 71_500
	for ship := range 40 {
		r := api.Report{Label: fmt.Sprint(ship), Existence: 0.99}
		r.Lat = 50.04 + 0.03*float64(ship%5) + sigmaM*random.NormFloat64()/northM
		r.Lon = 0.25 + 0.035*float64(ship/5) + (speedMps*sailed.Seconds()+sigmaM*random.NormFloat64())/eastM
		r.Ve, r.Vn, r.Cov = speedMps+random.NormFloat64(), random.NormFloat64(), [10]float64{0: sigmaM * sigmaM, 4: sigmaM * sigmaM, 7: 1, 9: 1}
		reports = append(reports, r)
	}
	return reports
}

func TestAReplayListsASiteThatWasRemovedLater(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound, Nodes: 1})
		keepScanning(t, c, "west", -0.5)
		time.Sleep(30 * time.Second)
		question := fmt.Sprint("GET /v1/sites?at_ms=", time.Now().UnixMilli()-3000)
		before := ask[node.Sites](t, c, 0, question, "", http.StatusOK)
		ask[any](t, c, 0, "DELETE /v1/sites/east", "", http.StatusOK)
		time.Sleep(20 * time.Second)
		if after := ask[node.Sites](t, c, 0, question, "", http.StatusOK); !reflect.DeepEqual(after, before) {
			t.Errorf("the replay had %+v, and now has %+v", before, after)
		}
		if later := ask[node.Sites](t, c, 0, fmt.Sprint("GET /v1/sites?at_ms=", time.Now().UnixMilli()-3000), "", http.StatusOK); len(later.Sites) != 1 {
			t.Errorf("after its removal, the replay has %+v", later)
		}
	})
}

func TestAReplayListsNoSiteThatWasAddedOrPutBackLater(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound, Nodes: 1})
		keepScanning(t, c, "west", -0.5)
		ask[any](t, c, 0, "DELETE /v1/sites/east", "", http.StatusOK)
		time.Sleep(30 * time.Second)
		replay := func() string { return fmt.Sprint("GET /v1/sites?at_ms=", time.Now().UnixMilli()-3000) }
		question := replay()
		before := ask[node.Sites](t, c, 0, question, "", http.StatusOK)
		for i, site := range []string{"east", "new"} {
			ask[any](t, c, 0, "PUT /v1/sites/"+site, `{"kind": "ais", "lat": 50.5, "lon": 0.5, "range_m": 30000}`, http.StatusOK)
			time.Sleep(20 * time.Second)
			if after := ask[node.Sites](t, c, 0, question, "", http.StatusOK); !reflect.DeepEqual(after, before) {
				t.Errorf("the replay had %+v, and with %s has %+v", before, site, after)
			}
			if later := ask[node.Sites](t, c, 0, replay(), "", http.StatusOK); len(later.Sites) != 2+i {
				t.Errorf("once %s has come, the replay has %+v", site, later)
			}
		}
	})
}
