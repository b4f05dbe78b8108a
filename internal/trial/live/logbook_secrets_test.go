package live_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"coastpic/internal/known"
)

func TestNoRequestPutsATokenInTheLogbook(t *testing.T) {
	t.Parallel()
	known.Bug(t, "A-17")
	s := startSecured(t, 1, 0, "")
	for _, mistake := range []struct{ method, path, body, token string }{
		{http.MethodDelete, "/v1/credentials/TOKEN", "", s.AdminToken},
		{http.MethodDelete, "/v1/credentials/TOKEN", "", s.OperatorToken}, // a refusal
		{http.MethodPost, "/v1/credentials", `{"token": "TOKEN"}`, s.AdminToken},
		{http.MethodGet, "/v1/regions/r01/reports?access_token=TOKEN", "", s.ConsoleToken},
	} {
		secret := s.issue(`{"role": "admin"}`, 0).Token
		status, _ := s.ask(0, mistake.method, strings.Replace(mistake.path, "TOKEN", secret, 1), mistake.token, strings.Replace(mistake.body, "TOKEN", secret, 1))
		time.Sleep(time.Second)
		inBook := strings.Contains(string(s.await(0, http.MethodGet, "/v1/logbook", s.AdminToken, "", http.StatusOK)), secret)
		inLog := strings.Contains(string(readFile(t, s.dir, "n1", "node.log")), secret)
		if works, _ := s.ask(0, http.MethodGet, "/v1/regions", secret, ""); inBook || inLog {
			t.Errorf("%s %s %s (%d): the token is in the logbook: %v, in the node's log: %v, and still works: %v",
				mistake.method, mistake.path, mistake.body, status, inBook, inLog, works == http.StatusOK)
		}
	}
}
