package bubble_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/mirror"
	"coastpic/internal/directory"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func TestADamagedCopyOfTheDirectoryStopsNoNodeAndRevivesNoToken(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound})
		revokeToken(t, c, c.ConsoleToken)
		time.Sleep(5 * time.Second)
		c.Machines[2].Kill()
		path := filepath.Join(c.DataDir(2), mirror.CopyFile)
		content, err := disk.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		content[len(content)/4] ^= 1
		if err := disk.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		c.Machines[2].Start()
		for range 100 {
			if status, _ := c.Request(2, http.MethodGet, "/v1/regions", c.ConsoleToken, nil); status == http.StatusOK {
				t.Fatal("the node honours the revoked token")
			}
			time.Sleep(50 * time.Millisecond)
		}
		c.AwaitReady()
		ask[any](t, c, 2, "GET /v1/regions", "", http.StatusOK)
		if kept, err := mirror.ReadCopy(c.DataDir(2)); err != nil || kept.Empty() {
			t.Errorf("its copy has not been made again: %v", err)
		}
	})
}

func TestAnotherClustersCopyOfTheDirectoryLetsNobodyIn(t *testing.T) {
	for name, foreign := range map[string]mirror.Copy{"node": {Cluster: "trial"}, "backup": {Cluster: "trial", Backup: true}, "old backup": {Backup: true}} {
		t.Run(name, func(t *testing.T) { joinWith(t, foreign) })
	}
}

func joinWith(t *testing.T, foreign mirror.Copy) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound})
		const stranger = "a-token-of-another-cluster"
		foreign.State = directory.Of(credential.Facts(credential.Of(stranger, credential.Credential{Role: credential.Admin}))...)
		c.Machines[2].Kill()
		var file bytes.Buffer
		packer := gzip.NewWriter(&file)
		if err := errors.Join(json.NewEncoder(packer).Encode(foreign), packer.Close(), disk.RemoveAll(filepath.Join(c.DataDir(2), "log")),
			disk.WriteFile(filepath.Join(c.DataDir(2), mirror.CopyFile), file.Bytes(), 0o600)); err != nil {
			t.Fatal(err)
		}
		c.Machines[2].Start()
		for i := range 300 {
			if status, _ := c.Request(i%3, http.MethodGet, "/v1/regions", stranger, nil); status == http.StatusOK {
				t.Fatalf("n%d honours the token", i%3+1)
			}
			time.Sleep(50 * time.Millisecond)
		}
		c.AwaitReady()
	})
}

func TestANodeThatHearsOneReplicaOfTheDirectoryLearnsOfARevocation(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startHalves(t)
		leaked := ask[credential.Issued](t, c, 0, "POST /v1/credentials", `{"role": "admin"}`, http.StatusCreated).Token
		for _, m := range c.Machines[1:5] {
			c.Network.SetLink(m, c.Machines[5], virtual.Link{Cut: true})
			c.Network.SetLink(c.Machines[5], m, virtual.Link{Cut: true})
		}
		time.Sleep(5 * time.Second)
		revokeToken(t, c, leaked)
		for range 5 { // each record is announced
			ask[any](t, c, 0, "POST /v1/credentials", `{"role": "admin"}`, http.StatusCreated)
			time.Sleep(time.Second)
		}
		if status, _ := c.Request(5, http.MethodGet, "/v1/me", leaked, nil); status == http.StatusOK {
			t.Fatal("the revoked token works")
		}
	})
}
