package log

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"coastpic/internal/cluster/ports"
)

// patience is how long anything that must happen may take. These tests check safety, not speed.
const patience = 90 * time.Second

// cluster is a set of node processes, and the record of what they acknowledged.
type cluster struct {
	t           testing.TB
	logs        []string
	replicas    int
	recordBytes int
	certificate []byte
	nodes       []*process

	mu           sync.Mutex
	sent         int
	acknowledged map[string]map[uint64]string // by log and sequence
}

type process struct {
	c       *cluster
	spec    NodeSpec
	links   map[string][]*link // the ways to each other node
	command *exec.Cmd

	mu     sync.Mutex
	client *rpc.Client
}

func newCluster(t testing.TB, nodes, logs, replicas int) *cluster {
	c := &cluster{t: t, replicas: replicas, certificate: selfSigned(t), acknowledged: map[string]map[uint64]string{}}
	for i := range logs {
		c.logs = append(c.logs, fmt.Sprintf("r%02d", i+1))
		c.acknowledged[c.logs[i]] = map[uint64]string{}
	}
	for range nodes {
		c.declare(true)
	}
	for _, p := range c.nodes {
		p.introduce()
	}
	return c
}

func startCluster(t testing.TB, nodes, logs, replicas int) *cluster {
	c := newCluster(t, nodes, logs, replicas)
	start(c.nodes...)
	awaitReady(c.nodes...)
	return c
}

// join starts a node that the others' configurations do not mention.
func (c *cluster) join(holdsLogs bool) *process {
	p := c.declare(holdsLogs)
	p.introduce()
	start(p)
	awaitReady(p)
	return p
}

func (c *cluster) declare(holdsLogs bool) *process {
	name := fmt.Sprintf("n%d", len(c.nodes)+1)
	p := &process{c: c, links: map[string][]*link{}, spec: NodeSpec{
		Name: name, Dir: filepath.Join(c.t.TempDir(), name), Orders: ports.ReserveAddress(), Listen: Peer{BusAddress: ports.ReserveAddress()},
		Logs: c.logs, Replicas: c.replicas, CertificatePEM: c.certificate,
	}}
	if holdsLogs {
		p.spec.Listen.LogAddress = ports.ReserveAddress()
	}
	c.nodes = append(c.nodes, p)
	c.t.Cleanup(func() {
		kill(p)
		output, _ := os.ReadFile(p.spec.Dir + ".txt")
		if at := regexp.MustCompile("DATA RACE|panic: |fatal error: ").FindIndex(output); at != nil {
			c.t.Errorf("%s: %.6000s", name, output[at[0]:])
		} else if c.t.Failed() {
			c.t.Logf("%s said:\n%s", name, output[max(0, len(output)-6000):])
		}
	})
	return p
}

// introduce tells a node of those declared so far, each behind links that the test can cut. The
// address that it gives out for itself leads nowhere, so that nobody can go round them.
func (p *process) introduce() {
	for _, other := range p.c.nodes {
		via := func(address string) string {
			if address == "" {
				return ""
			}
			if other == p {
				return "127.0.0.1:1"
			}
			l := newLink(p.c.t, address)
			p.links[other.spec.Name] = append(p.links[other.spec.Name], l)
			return l.address()
		}
		p.spec.Peers = append(p.spec.Peers, Peer{Name: other.spec.Name, BusAddress: via(other.spec.Listen.BusAddress), LogAddress: via(other.spec.Listen.LogAddress)})
	}
}

func start(nodes ...*process) {
	for _, p := range nodes {
		spec, _ := json.Marshal(p.spec)
		output, err := os.OpenFile(p.spec.Dir+".txt", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
		must(p.c.t, err)
		p.command = exec.Command(os.Args[0])
		p.command.Env, p.command.Stderr = append(os.Environ(), nodeVariable+"="+string(spec)), output
		_, err = p.command.StdinPipe()
		must(p.c.t, errors.Join(err, p.command.Start(), output.Close()))
	}
}

func kill(nodes ...*process) {
	for _, p := range nodes {
		p.signal(syscall.SIGKILL)
	}
	for _, p := range nodes {
		if p.command != nil {
			_ = p.command.Wait()
			p.command = nil
		}
	}
}

func (p *process) signal(signal syscall.Signal) {
	if p.command != nil {
		_ = p.command.Process.Signal(signal)
	}
}

// stop shuts a node down in good order.
func (p *process) stop() {
	must(p.c.t, p.call("Close", Order{}, nil))
	kill(p)
}

func (p *process) linksWith(other *process) []*link {
	return slices.Concat(p.links[other.spec.Name], other.links[p.spec.Name])
}

// cutOff stops or resumes all traffic between a node and the others.
func (p *process) cutOff(cut bool) {
	for _, other := range p.c.nodes {
		for _, l := range p.linksWith(other) {
			l.cut.Store(cut)
		}
	}
}

func (p *process) call(method string, order Order, answer any) error {
	p.mu.Lock()
	if p.client == nil {
		p.client, _ = rpc.Dial("tcp", p.spec.Orders)
	}
	client := p.client
	p.mu.Unlock()
	if client == nil {
		return errors.New("it is not running")
	}
	if answer == nil {
		answer = new(bool)
	}
	err := client.Call("Node."+method, order, answer)
	if err != nil && !errors.As(err, new(rpc.ServerError)) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if _ = client.Close(); p.client == client {
			p.client = nil
		}
	}
	return err
}

func (p *process) status() (status Status) {
	if err := p.call("Status", Order{}, &status); err != nil {
		status.NotReady = err.Error()
	}
	return status
}

func (c *cluster) leaderOfFirst() (index int) {
	eventually(c.t, func() error {
		leader := c.nodes[0].status().Logs[0].Leader
		if index = slices.IndexFunc(c.nodes, func(p *process) bool { return p.spec.Name == leader }); index < 0 {
			return errors.New("there is no leader")
		}
		return nil
	})
	return index
}

func awaitReady(nodes ...*process) {
	for _, p := range nodes {
		p.c.t.Helper()
		eventually(p.c.t, func() error {
			if why := p.status().NotReady; why != "" {
				return fmt.Errorf("%s is not ready: %s", p.spec.Name, why)
			}
			return nil
		})
	}
}

// awaitRefusal waits until the node says that it is not ready, in these words.
func (p *process) awaitRefusal(words string) {
	p.c.t.Helper()
	eventually(p.c.t, func() error {
		if why := p.status().NotReady; !strings.Contains(why, words) {
			return fmt.Errorf("%s says %q, not %q", p.spec.Name, why, words)
		}
		return nil
	})
}

// awaitSaying waits until the node has logged these words.
func (p *process) awaitSaying(words string) {
	p.c.t.Helper()
	eventually(p.c.t, func() error {
		if output, _ := os.ReadFile(p.spec.Dir + ".txt"); !strings.Contains(string(output), words) {
			return fmt.Errorf("%s never said %q", p.spec.Name, words)
		}
		return nil
	})
}

func eventually(t testing.TB, condition func() error) {
	t.Helper()
	must(t, within(patience, condition))
}

func within(timeout time.Duration, condition func() error) error {
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if err := condition(); err == nil || time.Since(began) > timeout {
			return err
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func selfSigned(t testing.TB) []byte {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
		IPAddresses: []net.IP{{127, 0, 0, 1}}, IsCA: true, BasicConstraintsValid: true,
	}
	certificate, err := x509.CreateCertificate(nil, template, template, public, private)
	must(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	must(t, err)
	return append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
}
