// Package rig runs real node processes for a test, and lets it kill, pause and restart them.
// It starts them with `coastpic up` and knows only what that writes, as any outsider would.
package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"coastpic/client"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/coast"
	"coastpic/internal/trial/mounts"
)

// Patience is how long the rig waits for anything. It is long, since tests check safety and not speed.
const Patience = 90 * time.Second

// Program is the path of the coastpic that Main built.
var Program string

// Main builds the program and runs a package's tests. Call it from TestMain.
func Main(m *testing.M) {
	mounts.Hide()
	// These tests wait on the clock, not on the processor, so more may run at once than there are cores.
	_ = flag.Set("test.parallel", "6")
	dir, err := os.MkdirTemp("", "coastpic-rig-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	Program = filepath.Join(dir, "coastpic")
	if output, err := exec.Command("go", "build", "-o", Program, "coastpic/cmd/coastpic").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("building coastpic: %v\n%s", err, output))
	}
	m.Run()
}

// BuildWith builds the program with some of its source files replaced or added, by their paths, and returns its path.
func BuildWith(t testing.TB, sources map[string][]byte) (program string) {
	t.Helper()
	program = filepath.Join(t.TempDir(), "coastpic")
	if output, err := exec.Command("go", "build", "-overlay", Overlay(t, sources), "-o", program, "coastpic/cmd/coastpic").CombinedOutput(); err != nil {
		t.Fatalf("building coastpic: %v\n%s", err, output)
	}
	return program
}

// Overlay returns a file for the -overlay flag of the go command, which replaces or adds source files.
func Overlay(t testing.TB, sources map[string][]byte) (file string) {
	t.Helper()
	dir, replace := t.TempDir(), map[string]string{}
	for path, text := range sources {
		replace[path] = filepath.Join(dir, filepath.Base(path))
		must(t, os.WriteFile(replace[path], text, 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	must(t, err)
	file = filepath.Join(dir, "overlay.json")
	must(t, os.WriteFile(file, overlay, 0o600))
	return file
}

// Cluster is a running cluster. Its nodes are numbered from 0, as in Nodes.
type Cluster struct {
	launch.Manifest
	Dir       string
	CoastFile string
	Up        launch.Child // the `coastpic up` process

	t         testing.TB
	upCommand []string
}

// Start runs a cluster until the test ends. flags go to `coastpic up`.
func Start(t testing.TB, c coast.Coast, nodes int, flags ...string) *Cluster {
	t.Helper()
	dir := t.TempDir()
	cluster := &Cluster{t: t, Dir: filepath.Join(dir, "cluster"), CoastFile: filepath.Join(dir, "coast.json")}
	WriteCoast(t, cluster.CoastFile, c)
	cluster.upCommand = append([]string{Program, "up", "--coast", cluster.CoastFile, "--nodes", strconv.Itoa(nodes), "--dir", cluster.Dir}, flags...)
	ShowLogsOnFailure(t, cluster.Dir)
	cluster.RunUp()
	return cluster
}

// WriteCoast writes a coast file.
func WriteCoast(t testing.TB, path string, c coast.Coast) {
	t.Helper()
	text, err := json.Marshal(c)
	must(t, err)
	must(t, os.WriteFile(path, text, 0o600))
}

// RunUp runs `coastpic up` on the cluster's folder, and waits for cluster.json.
func (c *Cluster) RunUp() {
	c.t.Helper()
	must(c.t, os.RemoveAll(launch.ManifestFile(c.Dir)))
	logFile := c.Dir + ".log"
	c.Up = StartProcess(c.t, c.upCommand, logFile)
	Await(c.t, "cluster.json", func() (err error) {
		select {
		case <-c.Up.Ended:
			said, _ := os.ReadFile(logFile)
			c.t.Fatalf("coastpic up ended: %s", said)
		default:
		}
		c.Manifest, err = launch.ReadManifest(c.Dir)
		return err
	})
}

// StartProcess runs a command until the test ends.
func StartProcess(t testing.TB, command []string, logFile string) launch.Child {
	t.Helper()
	child, err := launch.StartChild(command, logFile)
	must(t, err)
	t.Cleanup(child.Stop)
	return child
}

// Kill kills nodes without warning, and returns when they are gone.
func (c *Cluster) Kill(nodes ...int) {
	c.t.Helper()
	c.Signal(syscall.SIGKILL, nodes...)
	c.AwaitGone(nodes...)
}

// Signal signals nodes. SIGSTOP pauses one, and SIGCONT resumes it.
func (c *Cluster) Signal(signal syscall.Signal, nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		must(c.t, syscall.Kill(c.Nodes[i].PID, signal))
	}
	if signal == syscall.SIGSTOP {
		for _, i := range nodes {
			Await(c.t, c.Nodes[i].Name+" to pause", func() error { return checkPaused(c.Nodes[i].PID) })
		}
	}
}

// checkPaused is needed because a process runs on until the thread that takes the signal has had a turn.
func checkPaused(pid int) error {
	if state, err := exec.Command("ps", "-o", "stat=", "-p", strconv.Itoa(pid)).Output(); !bytes.Contains(state, []byte("T")) {
		return errors.Join(fmt.Errorf("its state is %q", state), err)
	}
	return nil
}

// AwaitGone waits until nothing listens at the nodes' addresses, and their processes have let go of their folders, which is later.
func (c *Cluster) AwaitGone(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		Await(c.t, c.Nodes[i].Name+" to end", func() error {
			if response, err := http.Get(c.Nodes[i].URL + "/healthz"); err == nil {
				return errors.Join(errors.New("it answers"), response.Body.Close())
			}
			if exec.Command("sh", "-c", fmt.Sprintf("ps -o stat= -p %d | grep -qv Z", c.Nodes[i].PID)).Run() == nil {
				return fmt.Errorf("process %d runs", c.Nodes[i].PID)
			}
			return nil
		})
	}
}

// Restart starts nodes that have ended, with their commands. It does not wait for them.
func (c *Cluster) Restart(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.Nodes[i].PID = StartProcess(c.t, c.Nodes[i].Command, c.logFile(i)).Pid
	}
}

// AwaitReady waits until the nodes have said that they are ready.
func (c *Cluster) AwaitReady(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		Await(c.t, c.Nodes[i].Name+" to be ready", func() error { return launch.Ready(c.t.Context(), c.Nodes[i].URL) })
	}
}

// Client returns a client that fails over between the nodes named, or between all if none is.
func (c *Cluster) Client(token string, nodes ...int) *client.Client {
	c.t.Helper()
	config := client.Config{Token: token}
	for _, i := range nodes {
		config.URLs = append(config.URLs, c.Nodes[i].URL)
	}
	if len(nodes) == 0 {
		for _, n := range c.Nodes {
			config.URLs = append(config.URLs, n.URL)
		}
	}
	made, err := client.New(config)
	must(c.t, err)
	c.t.Cleanup(made.Close)
	return made
}

// Request makes one request of one node. The status is 0 if there was no answer.
func (c *Cluster) Request(node int, method, path, token string, body []byte) (status int, answer []byte) {
	return Request(c.t.Context(), method, c.Nodes[node].URL+path, token, body)
}

// Request makes one request. The status is 0 if there was no answer.
func Request(ctx context.Context, method, url, token string, body []byte) (status int, answer []byte) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, []byte(err.Error())
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := (&http.Client{Timeout: Patience}).Do(request)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	if answer, err = io.ReadAll(response.Body); err != nil {
		return 0, []byte(err.Error())
	}
	return response.StatusCode, answer
}

// Get reads a path of one node as a console, trying until the node answers 200.
func (c *Cluster) Get(node int, path string) (answer []byte) {
	c.t.Helper()
	Await(c.t, path+" of "+c.Nodes[node].Name, func() error {
		var status int
		if status, answer = c.Request(node, http.MethodGet, path, c.ConsoleToken, nil); status != http.StatusOK {
			return fmt.Errorf("status %d: %s", status, answer)
		}
		return nil
	})
	return answer
}

// Await tries until try returns nil, and fails the test if that takes longer than Patience.
func Await(t testing.TB, what string, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(Patience); ; time.Sleep(50 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("waiting for %s: %v", what, err)
		}
	}
}

func (c *Cluster) logFile(node int) string {
	return filepath.Join(c.Dir, c.Nodes[node].Name, "node.log")
}

// ShowLogsOnFailure ends a test that has failed with the last lines of each node's log under a folder.
// A request that has panicked fails it.
func ShowLogsOnFailure(t testing.TB, dir string) {
	t.Cleanup(func() {
		paths, _ := filepath.Glob(filepath.Join(dir, "*", "node.log"))
		for _, path := range paths {
			text, _ := os.ReadFile(path)
			if _, rest, found := strings.Cut(string(text), answer.Panicked); found {
				t.Errorf("%s says that %s%.3000s", path, answer.Panicked, rest)
			}
		}
		if !t.Failed() {
			return
		}
		const shownLines = 40
		for _, path := range paths {
			text, _ := os.ReadFile(path)
			lines := strings.Split(string(text), "\n")
			t.Logf("the end of %s:\n%s", path, strings.Join(lines[max(0, len(lines)-shownLines):], "\n"))
		}
	})
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
