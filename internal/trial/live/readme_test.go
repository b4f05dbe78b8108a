package live_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"coastpic/internal/coast"
	"coastpic/internal/trial/rig"
)

func TestTheReadmesCurlExampleWorksAsWritten(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	readme := string(readFromTree(t, "README.md"))
	script := regexp.MustCompile("```sh\n([^`]*curl[^`]*)```").FindStringSubmatch(readme)
	if script == nil || !strings.Contains(readme, "up --coast examples/coast.json --nodes 3 --dir out/cluster") {
		t.Fatal("the README no longer has the example that this test runs")
	}
	example, err := coast.Parse(readFromTree(t, "examples/coast.json"))
	if err != nil {
		t.Fatal(err)
	}
	c, dir := rig.Start(t, example, 3), t.TempDir()
	if err := os.Symlink(filepath.Dir(c.Dir), filepath.Join(dir, "out")); err != nil {
		t.Fatal(err)
	}
	rig.Await(t, "the example to show its vessel", func() error { return showsItsVessel(script[1], dir) })
}

func readFromTree(t *testing.T, path string) []byte {
	text, err := os.ReadFile(filepath.Join("../../..", path))
	if err != nil {
		t.Fatal(err)
	}
	return text
}

// showsItsVessel runs a script that never ends, until it prints a picture with the vessel or that is long overdue.
func showsItsVessel(script, dir string) error {
	shell := exec.Command("sh", "-c", script)
	shell.Dir, shell.Env, shell.SysProcAttr = dir, append(os.Environ(), "no_proxy=*"), &syscall.SysProcAttr{Setpgid: true}
	output, err := shell.StdoutPipe()
	if err == nil {
		err = shell.Start()
	}
	if err != nil {
		return err
	}
	stop := func() { _ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) } // it may have ended
	overdue := time.AfterFunc(15*time.Second, stop)
	defer func() { overdue.Stop(); stop(); _ = shell.Wait() }()
	var printed []string
	for lines := bufio.NewScanner(output); lines.Scan(); printed = append(printed, lines.Text()) {
		if strings.HasPrefix(lines.Text(), "data: {") && strings.Contains(lines.Text(), `"site":"radar-017"`) {
			return nil
		}
	}
	return fmt.Errorf("it printed %q", printed)
}
