package live_test

import (
	"net/http"
	"os"
	"testing"
	"time"

	"coastpic/internal/cluster/setup"
	"coastpic/internal/known"
)

// Two disks of three are lost, and the third is an old copy, so the administrator runs `admit`. The gateway runs throughout.
func TestAGatewayLearnsOfRevocationsAfterAnAdmit(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A-7")
	s := startSecured(t, 3, 1, "")
	leaked := s.issue(`{"role": "admin"}`, 1, 2, 3)
	s.kill(0) // its disk grows old
	for range 100 {
		s.await(1, http.MethodGet, "/v1/me", s.ConsoleToken, "", http.StatusOK) // each is an entry in the logbook
	}
	time.Sleep(time.Second)
	s.kill(1)
	s.kill(2) // for good
	s.must(os.RemoveAll(s.dataDir(1)))
	s.start(0)
	s.start(1)
	time.Sleep(3 * time.Second)
	coastpic(t, "admit", "--config", setup.ConfigFile(s.dir, "n1"), "--accept-loss")
	s.awaitReady(0)
	s.awaitReady(1)

	s.revoke(leaked.Token)
	for range 300 { // the new log passes the point that the old one had reached
		s.await(1, http.MethodGet, "/v1/me", s.OperatorToken, "", http.StatusOK)
	}
	time.Sleep(revocationSpreadsWithin)
	s.awaitReady(3)
	if status, _ := s.ask(3, http.MethodPost, "/v1/credentials", leaked.Token, `{"role": "admin"}`); status == http.StatusCreated {
		t.Error("the gateway is connected and ready, and lets a token that was revoked after the admit issue an administrator's")
	}
}
