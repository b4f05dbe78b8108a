package live_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/pki"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/cluster/setup"
	"coastpic/internal/trial/rig"
)

// A restore needs a closed stretch of history, so one cluster goes through all of these while it waits for that.
func TestCertificatesAreRenewedAndRevokedAndARestoreKeepsThat(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	founders := map[string][]byte{} // their configurations, which on other machines `add` would not reach
	for _, name := range []string{"n2", "n3"} {
		founders[name] = readFile(t, setup.ConfigFile(c.Dir, name))
	}
	addNode(t, c, "n4")
	traffic := startTraffic(t, c)

	drained, unseen := keyOf(t, c, "n1"), issueKey(t, c, "n1")
	awaitJoining(t, c, unseen, true)
	coastpic(t, "drain", "--cluster", c.Dir, "n1")
	awaitJoining(t, c, drained, false)
	awaitJoining(t, c, unseen, false)
	rig.Await(t, "the drained node to hear nothing", func() error {
		if status, answer := c.Request(0, http.MethodGet, "/v1/status", c.ConsoleToken, nil); strings.Count(string(answer), `"reachable":true`) != 1 {
			return fmt.Errorf("%d %s", status, answer)
		}
		return nil
	})
	c.Kill(0)

	old, renewed := keyOf(t, c, "n3"), issueKey(t, c, "n3")
	if said, err := exec.Command(rig.Program, "credential", "revoke", idOf(t, old), "--cluster", c.Dir).CombinedOutput(); !strings.Contains(string(said), "renew it first") {
		t.Fatalf("revoking a certificate in use: %v %s", err, said)
	}
	writeFile(t, filepath.Join(c.Dir, "n3", "node.pem"), renewed.Certificate)
	writeFile(t, filepath.Join(c.Dir, "n3", "node.key"), renewed.Key)
	awaitStatus(t, c, 1, http.MethodDelete, "/v1/credentials/"+idOf(t, old), c.AdminToken, nil, http.StatusOK)
	awaitJoining(t, c, old, false)
	c.Kill(3) // so n3 is needed for a majority, in the process that it began with
	traffic.awaitMore(t, 8)
	c.Restart(3)
	c.AwaitReady(1, 2, 3)

	issued := coastpic(t, "credential", "issue", "console", "--cluster", c.Dir)
	awaitStatus(t, c, 1, http.MethodDelete, "/v1/credentials/"+credential.Of(c.OperatorToken, credential.Credential{}).ID, c.AdminToken, nil, http.StatusOK)
	oldestFile(t, c, 1, "s1", ".seal")
	traffic.stop()
	backup := t.TempDir()
	coastpic(t, "backup", "--dir", filepath.Join(c.Dir, "n2", "data"), "--dir", filepath.Join(c.Dir, "n3", "data"), "--to", backup)
	c.Kill(1, 2, 3)
	for name, config := range founders {
		writeFile(t, setup.ConfigFile(c.Dir, name), config)
	}
	for i := 1; i <= 3; i++ {
		c.Nodes[i].DataDir = filepath.Join(c.Dir, c.Nodes[i].Name, "data")
		removeData(t, c, i)
		coastpic(t, "restore", "--from", backup, "--dir", c.Nodes[i].DataDir)
	}
	c.Restart(1, 2, 3)
	c.AwaitReady(1, 2, 3)
	for token, wanted := range map[string]int{issued: http.StatusOK, c.OperatorToken: http.StatusUnauthorized} {
		if status, answer := c.Request(3, http.MethodGet, "/v1/regions", token, nil); status != wanted {
			t.Errorf("after the restore, a token got %d and not %d: %s", status, wanted, answer)
		}
	}
	awaitJoining(t, c, drained, false)
	awaitJoining(t, c, renewed, true)
}

func readFile(t *testing.T, path ...string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(path...))
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func writeFile(t *testing.T, path string, content []byte) {
	t.Helper()
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
}

func keyOf(t *testing.T, c *rig.Cluster, name string) pki.Pair {
	return pki.Pair{Certificate: readFile(t, c.Dir, name, "node.pem"), Key: readFile(t, c.Dir, name, "node.key")}
}

func issueKey(t *testing.T, c *rig.Cluster, name string) pki.Pair {
	authority := pki.Pair{Certificate: readFile(t, c.Dir, "authority", "ca.pem"), Key: readFile(t, c.Dir, "authority", "ca.key")}
	key, err := pki.IssueNode(authority, name, "127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	return key
}

func idOf(t *testing.T, key pki.Pair) string {
	pair, err := tls.X509KeyPair(key.Certificate, key.Key)
	if err != nil {
		t.Fatal(err)
	}
	return credential.OfKey(pair.Leaf, "", credential.Membership{}).ID
}

// awaitJoining waits until n2 lets a key in at both its bus and its logs, or refuses it at both.
func awaitJoining(t *testing.T, c *rig.Cluster, key pki.Pair, wanted bool) {
	t.Helper()
	config, err := settings.Read(setup.ConfigFile(c.Dir, "n2"))
	pair, pairErr := tls.X509KeyPair(key.Certificate, key.Key)
	if err := errors.Join(err, pairErr); err != nil {
		t.Fatal(err)
	}
	member := config.Nodes[slices.IndexFunc(config.Nodes, func(m settings.Member) bool { return m.Name == "n2" })]
	for _, address := range []string{member.Bus, member.Log} {
		rig.Await(t, fmt.Sprintf("joining at %s to be %v", address, wanted), func() error {
			conn, err := tls.Dial("tcp", address, &tls.Config{Certificates: []tls.Certificate{pair}, InsecureSkipVerify: true})
			if err != nil {
				return err
			}
			defer conn.Close()
			_ = conn.SetDeadline(time.Now().Add(rig.Patience))
			_, err = conn.Read(make([]byte, 1)) // both greet whom they let in
			if refused := strings.Contains(fmt.Sprint(err), "bad certificate"); wanted && err == nil || !wanted && refused {
				return nil
			}
			return errors.Join(errors.New("it is not"), err)
		})
	}
}
