package launch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"coastpic/internal/cluster/settings"
	"coastpic/internal/cluster/setup"
)

const (
	readyWithin = 3 * time.Minute
	stopWithin  = 5 * time.Second

	// A node that has this variable set ends when its standard input does. That is a pipe from its
	// parent, which the system closes however the parent dies, so no node is ever left behind.
	tetherVariable = "COASTPIC_TETHERED"
)

// Tether returns a context that, in a process that Start began, also ends when its parent does.
func Tether(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if os.Getenv(tetherVariable) != "" {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // an error also means that the parent is gone
			cancel()
		}()
	}
	return ctx, cancel
}

// Child is a process that cannot outlive this one, provided that it calls Tether.
type Child struct {
	*os.Process
	Ended <-chan struct{}
}

// StartChild starts a command, with its output added to logFile.
func StartChild(command []string, logFile string) (Child, error) {
	output, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return Child{}, err
	}
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.Env = output, output, append(os.Environ(), tetherVariable+"=1")
	if _, err = cmd.StdinPipe(); err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return Child{}, errors.Join(fmt.Errorf("starting %s: %w", command[0], err), output.Close())
	}
	ended := make(chan struct{})
	go func() {
		defer output.Close()
		// A process can say why it ended, unless a signal ended it.
		if err := cmd.Wait(); err != nil && !cmd.ProcessState.Exited() {
			fmt.Fprintln(output, err)
		}
		close(ended)
	}()
	return Child{cmd.Process, ended}, nil
}

// Stop asks the process to end, kills it if it does not, and returns when it is gone.
func (c Child) Stop() {
	_ = c.Signal(syscall.SIGTERM) // it may have ended already
	_ = c.Signal(syscall.SIGCONT) // or be paused
	select {
	case <-c.Ended:
	case <-time.After(stopWithin):
		_ = c.Kill()
		<-c.Ended
	}
}

// process is a running node.
type process struct {
	Node
	child   Child
	logFile string
}

func start(o Options, dir string, m settings.Member) (*process, error) {
	path := setup.ConfigFile(dir, m.Name)
	config, err := settings.Read(path)
	if err != nil {
		return nil, err
	}
	p := &process{
		Node:    Node{Name: m.Name, URL: m.URL, DataDir: config.DataDir, Command: []string{o.Program, "node", "--config", path}},
		logFile: filepath.Join(dir, m.Name, "node.log"),
	}
	if o.Verbose {
		p.Command = append(p.Command, "--verbose")
	}
	if p.child, err = StartChild(p.Command, p.logFile); err != nil {
		return nil, err
	}
	p.PID = p.child.Pid
	return p, nil
}

func (p *process) stop() { p.child.Stop() }

// awaitReady returns once every node has said in the same round that it is ready. After a while it is enough that they
// take reports, since only a running cluster can be told to skip a step that panics.
func awaitReady(ctx context.Context, processes []*process) error {
	deadline, picturesDue := time.Now().Add(readyWithin), time.Now().Add(15*time.Second)
	for path := "/readyz"; ctx.Err() == nil; {
		if time.Now().After(picturesDue) {
			path = "/readyz?for=reports"
		}
		var notReady error
		for _, p := range processes {
			select {
			case <-p.child.Ended:
				return fmt.Errorf("node %s ended: %s (see %s)", p.Name, lastLine(p.logFile), p.logFile)
			default:
			}
			if err := probe(ctx, p.URL+path); err != nil {
				notReady = fmt.Errorf("node %s is not ready after %v: %w (see %s)", p.Name, readyWithin, err, p.logFile)
			}
		}
		if notReady == nil || time.Now().After(deadline) {
			return notReady
		}
		time.Sleep(50 * time.Millisecond)
	}
	return ctx.Err()
}

// Ready says why the node at a URL on this machine is not ready, if it is not.
func Ready(ctx context.Context, url string) error { return probe(ctx, url+"/readyz") }

func probe(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	why, _ := io.ReadAll(response.Body) // the status is what counts
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s", strings.TrimSpace(string(why)))
	}
	return nil
}

func lastLine(path string) string {
	text, _ := os.ReadFile(path) // the caller names the file anyway
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return lines[len(lines)-1]
}
