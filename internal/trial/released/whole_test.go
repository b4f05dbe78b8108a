package released_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/node"
	"coastpic/internal/trial/rig"
)

func noteAt(lon float64) string { return fmt.Sprintf("Sails up %.2f° <east>", lon) }

func alertsOf(t *testing.T, c *rig.Cluster, story *told) []api.Alert {
	return ask[struct{ Alerts []api.Alert }](t, c, "GET", fmt.Sprint("/v1/alerts?from_ms=", story.BeganMs), "").Alerts
}

// checkPresent has the sites go on, and checks that a final shows each vessel once, with its note and perhaps its id.
func (s *told) checkPresent(t *testing.T, c *rig.Cluster, nowMs func() int64, withIDs bool) {
	startTraffic(t, c, s.BeganMs, nowMs)
	var tracks []api.Track
	resumedMs := nowMs()
	rig.Await(t, "a final with every vessel", func() error {
		timeMs := nowMs()/1000*1000 - 13_000
		if tracks = nil; timeMs < resumedMs+3000 {
			return fmt.Errorf("none is due yet")
		}
		for _, region := range regionsOf(t, c) {
			if picture := ask[api.Picture](t, c, "GET", fmt.Sprintf("/v1/regions/%s/pictures/%d", region.ID, timeMs), ""); picture.Final {
				tracks = append(tracks, picture.Tracks...)
			}
		}
		if held := without(tracks, api.Manual|api.Remote); len(held) != vessels {
			return fmt.Errorf("it has %d", len(held))
		}
		return nil
	})
	if s.Format >= firstWithMarks {
		s.checkMarks(t, c, tracks)
	}
	if len(tracks) != vessels+len(s.Marks.Manual)+len(s.Fixes) {
		t.Errorf("the final has %+v", tracks)
	}
	for _, track := range tracks {
		noted := slices.IndexFunc(s.Notes, func(n api.Note) bool { return n.Text == noteAt(track.Lon) })
		if noted < 0 {
			continue
		}
		if id := s.Notes[noted].Track; withIDs && track.ID != id && !slices.Contains(track.Was, id) {
			t.Errorf("the vessel at %.2f° was %s, and is now %s, formerly %q", track.Lon, id, track.ID, track.Was)
		} else if note := ask[api.Note](t, c, "GET", "/v1/tracks/"+track.ID+"/note", ""); note.Text != noteAt(track.Lon) {
			t.Errorf("the vessel at %.2f° has the note %q", track.Lon, note.Text)
		}
	}
}

func (s *told) checkReports(t *testing.T, c *rig.Cluster, untilMs int64) {
	name := func(site string, timeMs int64, r api.Report) string {
		return fmt.Sprint(site, timeMs, r.Label, r.State, r.MMSI, r.Particulars, r.FixMs)
	}
	ctx, cancel := context.WithTimeout(t.Context(), rig.Patience)
	defer cancel()
	exported := map[string][]api.Verdict{}
	for _, region := range regionsOf(t, c) {
		reports, err := c.Client(c.AdminToken).Reports(ctx, region.ID, s.BeganMs-1000, s.EndMs)
		check(t, err)
		for _, r := range reports {
			key := name(r.Site, r.TimeMs, r.Report)
			exported[key] = append(exported[key], r.Verdict)
		}
	}
	for verdict, scans := range map[api.Verdict][]*api.Scan{api.Accepted: slices.Concat(s.Accepted, s.Fixes), api.Late: s.Late} {
		for _, scan := range scans {
			for _, r := range scan.Tracks {
				if got := exported[name(scan.Site, scan.TimeMs, r)]; scan.TimeMs < untilMs && !slices.Equal(got, []api.Verdict{verdict}) {
					t.Fatalf("report %s of %s, %d ms before the end, was %v and is exported as %v", r.Label, scan.Site, s.EndMs-scan.TimeMs, verdict, got)
				}
			}
		}
	}
}

// checkPictures checks those that were made before a time.
func (s *told) checkPictures(t *testing.T, c *rig.Cluster, untilMs int64) {
	for _, shown := range s.Pictures {
		path, madeMs := placeOf(shown)
		if madeMs > untilMs {
			continue
		}
		// A stored picture has a remote track only as its fixes come, and never one that was not shown.
		stored := ask[api.Picture](t, c, "GET", path, "").Tracks
		shown.Tracks = slices.DeleteFunc(slices.Clone(shown.Tracks), func(k api.Track) bool {
			return k.Flags&api.Remote != 0 && !slices.ContainsFunc(stored, func(got api.Track) bool { return got.ID == k.ID })
		})
		if len(stored) != len(shown.Tracks) {
			t.Fatalf("%s had %+v, and now has %+v", path, shown.Tracks, stored)
		}
		for _, want := range shown.Tracks {
			if !slices.ContainsFunc(stored, func(got api.Track) bool {
				return got.ID == want.ID && got.MMSI == want.MMSI && got.Flags == want.Flags && math.Abs(got.Lat-want.Lat)+math.Abs(got.Lon-want.Lon) < 1e-6
			}) {
				t.Fatalf("%s, made %d ms before the end, had %+v among %d tracks, and now has %+v", path, s.EndMs-madeMs, want, len(shown.Tracks), stored)
			}
		}
	}
}

func placeOf(shown api.Picture) (path string, madeMs int64) {
	path = fmt.Sprintf("/v1/regions/%s/pictures/%d", shown.Region, shown.TimeMs)
	if shown.Final {
		return path, shown.TimeMs + 10_500
	}
	return path + "?revision=0", shown.TimeMs
}

// checkLostPictures wants each that was made after a time, and is gone, to lie in a listed gap, and not to be denied.
func (s *told) checkLostPictures(t *testing.T, c *rig.Cluster, afterMs int64) {
	for _, shown := range s.Pictures {
		path, madeMs := placeOf(shown)
		if madeMs <= afterMs {
			continue
		}
		rig.Await(t, "a true answer about "+path, func() error {
			sectors := ask[node.Kept](t, c, "GET", "/v1/history", "").Sectors
			listed := slices.ContainsFunc(sectors, func(s archive.Summary) bool {
				return slices.ContainsFunc(s.Gaps, func(g catalogue.Gap) bool { return g.FromMs <= madeMs && madeMs <= g.ToMs })
			})
			if status, said := c.Request(0, "GET", path, c.AdminToken, nil); status != http.StatusOK && (!listed || bytes.Contains(said, []byte("never published"))) {
				return fmt.Errorf("it gets %d %s, and the history is %+v", status, said, sectors)
			}
			return nil
		})
	}
}

func (s *told) checkWatch(t *testing.T, c *rig.Cluster) {
	alerts := alertsOf(t, c, s)
	for _, want := range s.Alerts {
		if !slices.ContainsFunc(alerts, func(got api.Alert) bool {
			return got.ID == want.ID && got.Kind == want.Kind && got.RaisedMs == want.RaisedMs && (got.Acknowledged == nil) == (want.Acknowledged == nil)
		}) {
			t.Errorf("%+v is not among %+v", want, alerts)
		}
	}
	for _, want := range s.Notes {
		if got := ask[api.Note](t, c, "GET", "/v1/tracks/"+want.Track+"/note", ""); got.Text != want.Text || got.Signature != want.Signature {
			t.Errorf("the note %+v is now %+v", want, got)
		}
	}
	type named struct{ ID string }
	if zones := ask[struct{ Zones []named }](t, c, "GET", "/v1/zones", "").Zones; !slices.Equal(zones, []named{{"range"}}) {
		t.Errorf("the zones are %v", zones)
	}
	if sites := ask[struct{ Sites []named }](t, c, "GET", "/v1/sites", "").Sites; !slices.Contains(sites, named{"added"}) {
		t.Errorf("the sites are %v", sites)
	}
}

func (s *told) checkTokens(t *testing.T, c *rig.Cluster) {
	for node := range nodes {
		if status, answer := c.Request(node, "GET", "/v1/regions", s.Revoked, nil); status != http.StatusUnauthorized {
			t.Errorf("the revoked token gets %d: %s", status, answer)
		}
		if status, answer := c.Request(node, "GET", "/v1/regions", s.Issued, nil); status != http.StatusOK && s.Format > 1 { // its backups have no tokens
			t.Errorf("the issued token gets %d: %s", status, answer)
		}
	}
}

// checkChange wants the new rules to be listed once, and after all that the release had served.
func (s *told) checkChange(t *testing.T, c *rig.Cluster) {
	changes := ask[api.Changes](t, c, "GET", "/v1/regions/r01/changes", "").Changes
	changes = slices.DeleteFunc(changes, func(change api.Change) bool { return change.Act.Kind != api.NewRules })
	if len(changes) != 1 || changes[0].ReceivedMs < s.EndMs || slices.ContainsFunc(s.Pictures, func(p api.Picture) bool { return p.Final && p.TimeMs >= changes[0].Act.EffectMs }) {
		t.Errorf("the release ended at %d, and the changes of rules are %+v", s.EndMs, changes)
	}
}
