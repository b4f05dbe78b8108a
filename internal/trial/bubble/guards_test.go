package bubble_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func TestACutOffNodeGivesAnAdministratorNoOldCopyOfTheDirectory(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound})
		each(c, (*virtual.Machine).Pause, 1, 2)
		for _, path := range []string{"/v1/coast?sites=settled", "/v1/credentials"} {
			ask[any](t, c, 0, "GET "+path, "", http.StatusServiceUnavailable)
		}
		ask[any](t, c, 0, "GET /v1/coast", "", http.StatusOK) // which a console needs
		each(c, (*virtual.Machine).Resume, 1, 2)
	})
}

func TestAScanThatIsHeldOpenDoesNotOutlastItsToken(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound})
		body, rest := io.Pipe()
		go func() {
			defer rest.Close()
			_, _ = io.WriteString(rest, " ")
			time.Sleep(time.Second)
			c.Request(1, http.MethodDelete, "/v1/credentials/"+credential.Of(c.SiteTokens["west"], credential.Credential{}).ID, c.AdminToken, nil)
			_, _ = rest.Write(scanOf("west", -0.5).AppendJSON(nil))
		}()
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, c.Members[0].URL+"/v1/scans", body)
		request.Header.Set("Authorization", "Bearer "+c.SiteTokens["west"])
		answer, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if answer.Body.Close(); answer.StatusCode == http.StatusOK {
			t.Error("the revoked site's scan was taken")
		}
	})
}

func TestTwoAdministratorsWhoRevokeEachOtherLeaveOne(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound})
		tokens := []string{c.AdminToken, ask[credential.Issued](t, c, 0, "POST /v1/credentials", `{"role": "admin"}`, http.StatusCreated).Token}
		delayLinks(c, 20*time.Millisecond)
		time.Sleep(time.Second)
		var both sync.WaitGroup
		for i, token := range tokens {
			both.Go(func() {
				c.Request(i, http.MethodDelete, "/v1/credentials/"+credential.Of(tokens[1-i], credential.Credential{}).ID, token, nil)
			})
		}
		both.Wait()
		time.Sleep(time.Second)
		first, _ := c.Request(2, http.MethodGet, "/v1/me", tokens[0], nil)
		if second, _ := c.Request(2, http.MethodGet, "/v1/me", tokens[1], nil); first == second {
			t.Errorf("both get %d", first)
		}
	})
}

func TestMailFromALaterTimeIsEmpty(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound, Nodes: 1})
		path := fmt.Sprint("/v1/regions/r01/mail?from_ms=", time.Now().Add(time.Hour).UnixMilli())
		if status, said := c.Request(0, http.MethodGet, path, c.ConsoleToken, nil); status != http.StatusOK || len(said) > 0 {
			t.Errorf("%d %s", status, said)
		}
	})
}

func TestPaddingHidesNoChangeFromTheLogbook(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound, Nodes: 1})
		ask[any](t, c, 0, "PUT /v1/zones/all", strings.Repeat(" ", 900)+wholeSound, http.StatusOK)
		if _, book := c.Request(0, http.MethodGet, "/v1/logbook", c.AdminToken, nil); !strings.Contains(string(book), "polygon") {
			t.Errorf("%s", book)
		}
	})
}

func TestNoExportIsSentWithoutAMarkedEnd(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound})
		for _, path := range []string{"/v1/regions/r01/reports?to_ms=1", "/v1/regions/r01/mail?to_ms=1", "/v1/evidence"} {
			conn, err := c.Network.Dial(t.Context(), "tcp", strings.TrimPrefix(c.Members[0].URL, "http://"))
			if err != nil {
				t.Fatal(err)
			}
			fmt.Fprintf(conn, "GET %s HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n", path, c.AdminToken)
			if answer, _ := io.ReadAll(conn); !strings.HasPrefix(string(answer), "HTTP/1.0 400") || !strings.Contains(string(answer), "use HTTP/1.1") {
				t.Errorf("%s over HTTP/1.0 gives %q", path, answer)
			}
			conn.Close()
		}
	})
}
