package live_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/rig"
)

// Two sectors watch a fleet. An operator draws, notes, merges, splits, undoes and acknowledges under the earlier program,
// and goes on writing notes while the nodes are upgraded.
func TestAnUpgradeFromAnEarlierVersionKeepsWhatTheWatchHas(t *testing.T) {
	if *earlierProgram == "" {
		t.Skip("run it with -args -earlier PROGRAM")
	}
	present := rig.Program
	for name, upgradeAll := range map[string]func(*rig.Cluster){
		"in turn": func(c *rig.Cluster) {
			for node := range c.Nodes {
				upgrade(c, present, syscall.SIGTERM, node)
				awaitVoting(t, c, node)
			}
		},
		"by a power cut": func(c *rig.Cluster) { upgrade(c, present, syscall.SIGKILL, 0, 1, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			rig.Program = *earlierProgram
			w := startFleetWatch(t)
			rig.Program = present
			open := w.operate()
			ctx, stop := context.WithCancel(t.Context())
			var writer sync.WaitGroup
			writer.Go(func() {
				for k := 300; k < fleetSize && sleep.For(ctx, time.Second); k += 3 {
					w.note(k)
				}
			})
			time.Sleep(3 * time.Second)
			upgradeAll(w.Cluster)
			w.AwaitReady(0, 1, 2)
			stop()
			writer.Wait()
			time.Sleep(70 * time.Second) // so that an alert which has lost its cause has ended
			for node := range w.Nodes {
				w.check(node, open)
			}
		})
	}
}

// The fleet sails north in rows of a hundred, 400 m apart. The first five of every ten broadcast. The border lies between the 48th and 49th.
const fleetSize = 600

// fleetWatch is a cluster that watches the fleet, and what it has confirmed.
type fleetWatch struct {
	*rig.Cluster
	t     *testing.T
	began time.Time
	ids   map[string]string // before any ruling, by site and label
	notes map[int]string    // by vessel
	zones []api.Zone
}

func startFleetWatch(t *testing.T) *fleetWatch {
	heard := sound
	heard.Sites = append(slices.Clone(sound.Sites), coast.Site{ID: "ais", Kind: coast.AIS, Lat: 50.2, Lon: 0.2, RangeM: 60_000})
	w := &fleetWatch{Cluster: rig.Start(t, heard, 3), t: t, notes: map[int]string{}}
	coastpic(t, "divide", "--cluster", w.Dir, "s1")
	w.AwaitReady(0, 1, 2)
	w.began = time.Now()
	var senders sync.WaitGroup
	t.Cleanup(senders.Wait)
	for _, site := range heard.Sites {
		sender := w.Client(w.SiteTokens[site.ID])
		senders.Go(func() {
			for sleep.For(t.Context(), time.Second) {
				senders.Go(func() { post(t, sender, w.scan(site)) })
			}
		})
	}
	return w
}

// scan has one ship in twenty call for help, lose command or switch off, after 20 s.
func (w *fleetWatch) scan(site coast.Site) *api.Scan {
	scan, sailedS := &api.Scan{Site: site.ID, TimeMs: time.Now().UnixMilli()}, time.Since(w.began).Seconds()
	for k := range fleetSize {
		r := api.Report{Label: fmt.Sprint(k), Existence: 0.99, State: api.State{
			Lat: 50.2 + 0.01*float64(k/100) + 4*sailedS/111_200, Lon: 400 * (float64(k%100) - 47.5) / 71_200, Vn: 4, Cov: [10]float64{0: 100, 4: 100, 7: 0.1, 9: 0.1},
		}}
		if site.Kind == coast.AIS {
			troubled := sailedS > 20 && k%20 == 0
			if k%10 >= 5 || troubled && k%60 == 0 {
				continue
			}
			if r.MMSI, r.Status = uint32(235_000_000+k), api.Some[uint8](0); troubled {
				r.Status = api.Some(map[int]uint8{20: 14, 40: 2}[k%60])
			}
		}
		scan.Tracks = append(scan.Tracks, r)
	}
	return scan
}

// write sends a request under one key until it is confirmed.
func (w *fleetWatch) write(key, line, body string) {
	rig.Await(w.t, line, func() (err error) {
		for node := range w.Nodes {
			status, text := writeUnderKey(w.Cluster, node, w.OperatorToken, key, line, body)
			if err = fmt.Errorf("%d %s", status, text); status == http.StatusOK {
				return nil
			}
		}
		return err
	})
}

func (w *fleetWatch) note(k int) {
	w.write(fmt.Sprint("note", k), "PUT /v1/tracks/"+w.ids[fmt.Sprint("west", k)]+"/note", fmt.Sprintf(`{"text": "vessel %d"}`, k))
	w.notes[k] = fmt.Sprint("vessel ", k)
}

// look returns the present ids, by site and label, and a report of each.
func (w *fleetWatch) look(node int) (ids map[string]string, reports map[string]api.ReportID) {
	ids, reports = map[string]string{}, map[string]api.ReportID{}
	for _, region := range decode[struct{ Regions []client.Region }](w.t, w.Get(node, "/v1/regions")).Regions {
		for _, track := range decode[api.Picture](w.t, w.Get(node, "/v1/regions/"+region.ID+"/pictures/latest")).Tracks {
			for _, s := range track.Sources {
				ids[s.Site+s.Label], reports[s.Site+s.Label] = track.ID, api.ReportID{Site: s.Site, Label: s.Label, TimeMs: s.TimeMs}
			}
		}
	}
	return ids, reports
}

// In each of these tens of the fleet, the sixth and seventh are merged, and the tenth is split. The first ten's acts are undone.
var ruledTens = []int{110, 120, 140, 170, 190}

// operate returns the alerts that are open once it is done.
func (w *fleetWatch) operate() (open []api.Alert) {
	rig.Await(w.t, "the switch-offs", func() error {
		if len(decode[lists](w.t, w.Get(0, "/v1/alerts?kind=ais_off")).Alerts) < fleetSize/60 {
			return os.ErrNotExist
		}
		return nil
	})
	ids, reports := w.look(0)
	w.ids = ids
	w.write("border", "PUT /v1/zones/border", `{"entry": "dark", "polygon": [[-0.05, 50.15], [0.05, 50.15], [0.05, 50.4], [-0.05, 50.4]]}`)
	for _, k := range ruledTens {
		w.write(fmt.Sprint("zone", k), fmt.Sprint("PUT /v1/zones/", k), southernZone)
		w.write(fmt.Sprint("merge", k), "POST /v1/tracks/merge", fmt.Sprintf(`{"tracks": [{"id": %q}, {"id": %q}]}`, ids[fmt.Sprint("west", k+5)], ids[fmt.Sprint("west", k+6)]))
		part := must(json.Marshal(reports[fmt.Sprint("east", k+9)]))
		w.write(fmt.Sprint("split", k), "POST /v1/tracks/"+ids[fmt.Sprint("west", k+9)]+"/split", fmt.Sprintf(`{"reports": [%s]}`, part))
		w.note(k + 1)
		w.note(k + 8)
	}
	for _, kind := range []string{"zone", "merge", "split", "note"} {
		k := ruledTens[0] + map[string]int{"note": 1}[kind]
		w.write("undo"+kind, fmt.Sprint("POST /v1/acts/", kind, k, "/undo"), "")
	}
	w.notes[ruledTens[0]+1] = ""
	for i, alert := range decode[lists](w.t, w.Get(0, "/v1/alerts")).Alerts {
		if i%3 == 0 {
			w.write("seen"+alert.ID, "POST /v1/alerts/"+alert.ID+"/acknowledge", "")
		}
	}
	time.Sleep(3 * time.Second) // the lists may be so old
	w.zones = decode[lists](w.t, w.Get(0, "/v1/zones")).Zones
	return slices.DeleteFunc(decode[lists](w.t, w.Get(0, "/v1/alerts")).Alerts, func(a api.Alert) bool { return a.EndedMs != 0 })
}

func (w *fleetWatch) check(node int, open []api.Alert) {
	same := func(a, b any) bool { return string(must(json.Marshal(a))) == string(must(json.Marshal(b))) }
	if zones := decode[lists](w.t, w.Get(node, "/v1/zones")).Zones; !same(zones, w.zones) || len(zones) != len(ruledTens) {
		w.t.Errorf("node %d has the zones %+v, want %+v", node, zones, w.zones)
	}
	ids, _ := w.look(node)
	for k, want := range w.notes {
		_, text := w.Request(node, http.MethodGet, "/v1/tracks/"+ids[fmt.Sprint("west", k)]+"/note", w.ConsoleToken, nil)
		if decode[api.Note](w.t, text).Text != want {
			w.t.Errorf("at node %d, vessel %d has the note %s, want %q", node, k, text, want)
		}
	}
	for i, k := range ruledTens {
		merged, split := ids[fmt.Sprint("west", k+5)] == ids[fmt.Sprint("west", k+6)], ids[fmt.Sprint("west", k+9)] != ids[fmt.Sprint("east", k+9)]
		if stands := i > 0; merged != stands || split != stands {
			w.t.Errorf("at node %d, whether the merge and the split of %d hold is %v and %v", node, k, merged, split)
		}
	}
	listed, kinds := decode[lists](w.t, w.Get(node, "/v1/alerts")).Alerts, map[api.AlertKind]int{}
	for _, was := range open {
		kinds[was.Kind]++
		is := slices.DeleteFunc(slices.Clone(listed), func(a api.Alert) bool { return a.ID != was.ID })
		if len(is) != 1 || is[0].EndedMs != 0 || !same(is[0].Acknowledged, was.Acknowledged) {
			w.t.Errorf("at node %d, %+v has become %+v", node, was, is)
		}
	}
	if calls := decode[lists](w.t, w.Get(node, "/v1/alerts?kind=distress")).Alerts; len(calls) != kinds[api.AlertDistress] {
		w.t.Errorf("at node %d, %d alerts of distress have become %+v", node, kinds[api.AlertDistress], calls)
	}
	w.t.Logf("node %d lists %d alerts. It was checked for %d notes, and the alerts %v", node, len(listed), len(w.notes), kinds)
}
