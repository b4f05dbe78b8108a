// Package released_test opens folders and backups that released programs really wrote, and checks that all they held is served.
//
// Each archive in testdata has a coast.json, a cluster's folder, its backup, and told.json: what the release told its clients.
// Their keys and tokens belong to no cluster but these. Never rewrite one. At a release that changes a format, add its own:
//
//	go test ./internal/trial/released -run TestWrite -args -program /path/to/coastpic -format 9
package released_test

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"testing"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/trial/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

const nodes = 3

// told is what a release told its clients.
type told struct {
	Format         int
	Killed         bool
	Witness        bool // the last node is one
	BeganMs, EndMs int64
	Accepted, Late []*api.Scan
	Pictures       []api.Picture // revision 0 and the final of each region and second, oldest first
	Alerts         []api.Alert
	Notes          []api.Note
	Marks          marked
	Fixes          []*api.Scan // accepted, with late fixes
	Issued         string      // a console's token
	Revoked        string      // another
}

const coastFile = `{"name": "row", "bounds": {"west": 0, "south": 50, "east": 1.6, "north": 50.4}, "sites_per_region": 2, "sites": [
 {"id": "ais-w", "kind": "ais", "lat": 50.1, "lon": 0.5, "range_m": 40000},
 {"id": "radar-w", "kind": "radar", "lat": 50.1, "lon": 0.55, "range_m": 30000},
 {"id": "radar-e", "kind": "radar", "lat": 50.1, "lon": 1.05, "range_m": 30000},
 {"id": "ais-e", "kind": "ais", "lat": 50.1, "lon": 1.1, "range_m": 40000}]}
`

// seen gives the vessels that each site sees. Those with even numbers broadcast, and number 4 is seen from both halves.
var seen = map[string][]int{"ais-w": {0, 2, 4}, "radar-w": {0, 1, 2, 3, 4}, "radar-e": {4, 5, 6, 7, 8}, "ais-e": {4, 6, 8}}

const vessels, inDistress = 9, 6

func scanAt(site string, beganMs, timeMs int64) *api.Scan {
	const speedMPerS, metresPerDegree = 4, 111_230
	scan := &api.Scan{Site: site, TimeMs: timeMs}
	for _, vessel := range seen[site] {
		errorM := float64((timeMs/100*7+int64(vessel*13+len(site)*5)+int64(site[len(site)-1]))%21 - 10)
		report := api.Report{Label: fmt.Sprint(vessel), Existence: 0.99, State: api.State{
			Lat: 50.15 + (speedMPerS*float64(timeMs-beganMs)/1000+errorM)/metresPerDegree, Lon: 0.39 + 0.1*float64(vessel), Vn: speedMPerS,
			Cov: [10]float64{0: 225, 4: 225, 7: 1, 9: 1},
		}}
		if site[0] == 'a' {
			report.MMSI, report.Particulars = uint32(235_000_100+vessel), &api.Particulars{Name: fmt.Sprint("SKÅRØ ", vessel), LengthM: 30, BeamM: 8}
			if vessel == inDistress {
				report.Status = api.Some[uint8](14)
			}
		}
		scan.Tracks = append(scan.Tracks, report)
	}
	return scan
}

// ask makes an administrator's request until it succeeds, and decodes the answer.
func ask[T any](t *testing.T, c *rig.Cluster, method, path, body string) (value T) {
	t.Helper()
	rig.Await(t, method+" "+path, func() error {
		status, answer := c.Request(0, method, path, c.AdminToken, []byte(body))
		if status/100 != 2 {
			return fmt.Errorf("status %d: %s", status, answer)
		}
		return json.Unmarshal(answer, &value)
	})
	return value
}

func regionsOf(t *testing.T, c *rig.Cluster) []client.Region {
	return ask[struct{ Regions []client.Region }](t, c, "GET", "/v1/regions", "").Regions
}

func run(t *testing.T, command ...string) []byte {
	t.Helper()
	output, err := exec.Command(command[0], command[1:]...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	return output
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
