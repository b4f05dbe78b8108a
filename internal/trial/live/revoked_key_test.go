package live_test

import (
	"crypto/tls"
	"encoding/json"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/log/broker"
	"coastpic/internal/known"
)

// n4 is drained, which revokes its key. Later n3 gets a new disk, as docs/administration.md describes.
func TestADrainedNodesKeyGainsNothingWhenADiskIsReplaced(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A-6")
	s := startSecured(t, 3, 1, "")
	s.await(0, http.MethodPost, "/v1/nodes/n4/drain", s.AdminToken, "", http.StatusOK)
	s.kill(3)
	key, err := tls.LoadX509KeyPair(filepath.Join(s.dir, "n4", "node.pem"), filepath.Join(s.dir, "n4", "node.key"))
	s.must(err)
	for _, c := range decode[struct{ Credentials []credential.Credential }](t, s.await(0, http.MethodGet, "/v1/credentials", s.AdminToken, "", http.StatusOK)).Credentials {
		if c.Name == "n4" && !c.Revoked {
			t.Fatal("the drain did not revoke ", c)
		}
	}
	time.Sleep(2 * time.Second)

	// n3's configuration still lists the drained machine. Whoever has that answers any question about credentials with one of their own.
	own := s.members[3].Bus
	bus, err := broker.Start(broker.Config{
		Name: "n4", Listen: own, Address: own, Routes: []string{own, s.members[2].Bus}, Logger: slog.New(slog.DiscardHandler),
		TLS: &tls.Config{Certificates: []tls.Certificate{key}, RootCAs: s.trust.RootCAs},
	})
	s.must(err)
	defer bus.Stop()
	forged := credential.Issue(credential.Credential{Role: credential.Admin, Name: "forged"}, time.Now().UnixMilli())
	table, _ := json.Marshal(map[string]any{"through": 1 << 40, "credentials": []credential.Credential{forged.Credential}})
	_, err = bus.Conn.Subscribe("credential.ledger", func(m *nats.Msg) { _ = m.Respond(table) })
	s.must(err)

	s.kill(2)
	s.must(os.RemoveAll(s.dataDir(2)))
	s.signal(syscall.SIGSTOP, 0, 1) // it is a race with the honest nodes, which this makes them lose
	s.start(2)
	time.Sleep(4 * time.Second)
	s.signal(syscall.SIGCONT, 0, 1)
	s.awaitReady(2)
	if status, answer := s.ask(2, http.MethodPost, "/v1/credentials", forged.Token, `{"role": "admin"}`); status == http.StatusCreated {
		s.await(0, http.MethodGet, "/v1/credentials", decode[credential.Issued](t, answer).Token, "", http.StatusOK)
		t.Error("when n3's disk was replaced, the holder of a revoked key became an administrator of the whole cluster")
	}
}
