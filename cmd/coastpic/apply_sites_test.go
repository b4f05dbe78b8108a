package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/cluster/setup"
)

func TestInitKeepsTheTokenThatApplySitesGot(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	token := credential.NewToken()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		said := map[string]string{}
		if r.Method == http.MethodPut {
			said["token"] = token
		}
		_ = json.NewEncoder(w).Encode(said)
	}))
	defer server.Close()
	members, err := setup.ParseMembers([]string{"n1=127.0.0.1"}, nil)
	must(err)
	plan := setup.Plan{Dir: t.TempDir(), CoastFile: filepath.Join(t.TempDir(), "coast.json"), Nodes: members}
	writeCoast := func(site string) {
		must(os.WriteFile(plan.CoastFile, []byte(`{"name": "bay", "bounds": {"west": 0, "south": 50, "east": 1, "north": 51},
			"sites": [{"id": "`+site+`", "kind": "ais", "lat": 50.5, "lon": 0.5, "range_m": 30000}]}`), 0o600))
	}
	writeCoast("first")
	must(launch.Prepare(plan))
	writeCoast("added")
	command := new(cobra.Command)
	command.SetContext(t.Context())
	command.SetOut(io.Discard)
	must(applySites(command, &clusterFlags{manifest: launch.ManifestFile(plan.Dir), urls: []string{server.URL}}, plan.CoastFile))
	if tokens, err := setup.Write(plan); err != nil || tokens.SiteTokens["added"] != token {
		t.Errorf("the site has been given another token: %v", err)
	}

	writeCoast("set-up-first")
	before, err := setup.Write(plan)
	must(err)
	must(applySites(command, &clusterFlags{manifest: launch.ManifestFile(plan.Dir), urls: []string{server.URL}}, plan.CoastFile))
	if after, err := setup.Write(plan); err != nil || after.SiteTokens["set-up-first"] != before.SiteTokens["set-up-first"] {
		t.Errorf("the site has lost the token that init gave it: %v", err)
	}
}
