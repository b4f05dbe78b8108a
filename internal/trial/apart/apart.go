// Package apart runs a test in a network of its own.
package apart

import (
	"os"
	"os/exec"
	"regexp"
	"testing"
)

const inside = "COASTPIC_TEST_HAS_ITS_OWN_NETWORK"

// Test runs a test's body in a new network namespace, which a shell command sets up. Where that fails, the test is skipped.
func Test(t *testing.T, setUp string, body func(*testing.T)) {
	t.Helper()
	if os.Getenv(inside) != "" {
		body(t)
		return
	}
	run := func(command ...string) ([]byte, error) {
		script := "ip link set lo up && " + setUp + ` && exec "$@"`
		return exec.CommandContext(t.Context(), "unshare", append([]string{"-rn", "sh", "-c", script, "-"}, command...)...).CombinedOutput()
	}
	if said, err := run("true"); err != nil {
		t.Skipf("the test cannot have the network that it needs: %v: %s", err, said)
	}
	if said, err := run("env", inside+"=yes", os.Args[0], "-test.run=^"+regexp.QuoteMeta(t.Name())+"$"); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}
