// Package settings reads and checks the configuration file of a node.
package settings

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/gateway"
	"coastpic/internal/cluster/host"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/signin"
	"coastpic/internal/sector"
	"coastpic/internal/strict"
)

// Node is the content of a node's configuration file. Paths in the file are relative to it.
type Node struct {
	Name          string    `json:"name"`
	DataDir       string    `json:"data_dir"`
	Coast         string    `json:"coast"`
	Land          string    `json:"land,omitempty"`  // GeoJSON, which consoles draw
	Chart         string    `json:"chart,omitempty"` // PMTiles, which consoles draw over the land
	Credentials   string    `json:"credentials"`     // the hashes of those that the cluster was set up with
	Replicas      int       `json:"replicas,omitempty"`
	RetentionDays float64   `json:"retention_days,omitempty"` // of history; 30 if zero
	Retention     Retention `json:"retention,omitzero"`
	Archive       *Archive  `json:"archive,omitempty"`
	MoveAbove     int       `json:"move_above_bytes_per_second,omitempty"` // if negative, nothing moves unasked; otherwise unused
	RepairRate    int       `json:"repair_bytes_per_second,omitempty"`     // at which it copies old history; archive.DefaultRepairBytesPerS if zero
	// DiskNeverRestored lets a node vote at once after a reboot, so that a sector outlasts one while another replica is down. It is off,
	// since an old image would then pass for current. Set it if data_dir is never put back from a snapshot (journal/two-centres.md).
	DiskNeverRestored bool `json:"disk_never_restored,omitempty"`

	// If every replica computes, one that miscomputes is outvoted without a gap in the pictures. It is off since that takes half as
	// many cores again. Set it on every node if they have those to spare (journal/recorder.md).
	AlwaysComputes bool `json:"always_computes,omitempty"`

	Nodes  []Member `json:"nodes"` // every node of the cluster, this one too
	Listen Listen   `json:"listen,omitzero"`
	TLS    TLS      `json:"tls"`
	Limits Limits   `json:"limits,omitzero"`
	// Sign-in gives each person a credential that expires, with no token to hand out; no gain was measured. It is off since it needs the
	// authority's own provider. Set it wherever there is one (journal/sign-in.md).
	SignIn *signin.Config `json:"sign_in,omitempty"` // without it, people use tokens

	Host host.Host `json:"-"` // this machine, if nil
	// Misread is for simulations: see replica.Config.
	Misread func(sector.Record) sector.Record `json:"-"`
}

// Member is where one node can be reached.
type Member struct {
	Name   string `json:"name"`
	Centre string `json:"centre,omitempty"` // its data centre
	URL    string `json:"url"`              // for sites and consoles
	Bus    string `json:"bus"`              // host:port, for the other nodes
	Log    string `json:"log,omitempty"`    // host:port; without it the node holds no log
	// A Witness logs and votes, and keeps no fusion or history.
	Witness bool `json:"witness,omitempty"`
}

// Listen is where the node binds, if not at the addresses of its Member, as behind address translation.
type Listen struct {
	HTTP string `json:"http,omitempty"`
	Bus  string `json:"bus,omitempty"`
	Log  string `json:"log,omitempty"`
}

// TLS names the node's certificates.
type TLS struct {
	Authority   string `json:"authority"`
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
	// Sites and consoles are shown these, if they are given: a pair that browsers already trust.
	PublicCertificate string `json:"public_certificate,omitempty"`
	PublicKey         string `json:"public_key,omitempty"`
}

// Limits bound what clients may ask of one node. A zero stands for the default.
type Limits struct {
	Site                  gateway.Limits `json:"site,omitzero"`
	ReadsAtOnce           int            `json:"reads_at_once,omitempty"`    // for one credential; a stream counts while it is open
	ReadsPerSecond        int            `json:"reads_per_second,omitempty"` // for one credential
	Streams               int            `json:"streams,omitempty"`          // of pictures, for one credential
	ConnectionsPerAddress int            `json:"connections_per_address,omitempty"`
	Connections           int            `json:"connections,omitempty"`
	HolderBytes           int            `json:"holder_bytes,omitempty"` // of the connections, requests and unread answers of one credential, or of all strangers
}

// Read reads a configuration file, in YAML or JSON, and checks it.
func Read(path string) (Node, error) {
	var c Node
	text, err := os.ReadFile(path)
	if err != nil {
		return c, fmt.Errorf("reading the configuration (`coastpic init` writes one): %w", err)
	}
	if err := strict.File(text, &c); err != nil {
		return c, fmt.Errorf("%s: %w; docs/administration.md lists the settings", path, err)
	}
	if err := c.Check(); err != nil {
		return c, fmt.Errorf("%s: %w", path, err)
	}
	paths := []*string{
		&c.DataDir, &c.Coast, &c.Land, &c.Chart, &c.Credentials,
		&c.TLS.Authority, &c.TLS.Certificate, &c.TLS.Key, &c.TLS.PublicCertificate, &c.TLS.PublicKey,
	}
	if c.SignIn != nil {
		paths = append(paths, &c.SignIn.ClientSecretFile, &c.SignIn.Authority)
	}
	for _, p := range paths {
		if *p != "" && !filepath.IsAbs(*p) {
			*p = filepath.Join(filepath.Dir(path), *p)
		}
	}
	return c, nil
}

// ReplicasOfEach is how many each log has, once all the configured nodes have joined.
func (c Node) ReplicasOfEach() int {
	holders := slices.DeleteFunc(slices.Clone(c.Nodes), func(m Member) bool { return m.Log == "" })
	return min(len(holders), cmp.Or(c.Replicas, log.DefaultReplicas))
}

// Check says what is wrong with the configuration, if anything.
func (c Node) Check() error {
	for _, needed := range []struct{ value, name, purpose string }{
		{c.Name, "name", `this node's name under "nodes"`},
		{c.DataDir, "data_dir", "a folder on this node's own disk"},
		{c.Coast, "coast", "the coast file"},
		{c.Credentials, "credentials", "the credentials.json that `coastpic init` wrote"},
		{c.TLS.Authority, "tls.authority", "the cluster's ca.pem"},
		{c.TLS.Certificate, "tls.certificate", "this node's certificate"},
		{c.TLS.Key, "tls.key", "the key of this node's certificate"},
	} {
		if needed.value == "" {
			return fmt.Errorf("%q is missing: set it to %s", needed.name, needed.purpose)
		}
	}
	if (c.TLS.PublicCertificate == "") != (c.TLS.PublicKey == "") {
		return errors.New(`give both "tls.public_certificate" and "tls.public_key", or neither`)
	}
	if c.RepairRate < 0 {
		return errors.New(`"repair_bytes_per_second" is negative: leave it out for 50 MB a second`)
	}
	if err := c.checkRetention(); err != nil {
		return err
	}
	if c.SignIn != nil {
		if err := c.SignIn.Check(); err != nil {
			return fmt.Errorf(`"sign_in": %w`, err)
		}
	}
	return cmp.Or(c.checkNodes(), c.checkWitnesses(), c.checkListen(), c.Limits.check())
}

func (c Node) checkNodes() error {
	names, logs, byCentred := map[string]bool{}, 0, map[bool]string{}
	for i, m := range c.Nodes {
		if err := m.check(); err != nil {
			return fmt.Errorf(`entry %d of "nodes": %w`, i+1, err)
		}
		if names[m.Name] {
			return fmt.Errorf("two nodes are called %q: give each its own name", m.Name)
		}
		names[m.Name] = true
		if m.Log != "" {
			logs++
			byCentred[m.Centre != ""] = m.Name
		}
	}
	switch {
	case !names[c.Name]:
		return fmt.Errorf(`this node, %q, is not under "nodes": list every node there, this one too`, c.Name)
	case len(byCentred) > 1:
		return fmt.Errorf("node %s names its centre, and %s does not: give one to every node that holds logs, as in NAME=HOST@CENTRE", byCentred[true], byCentred[false])
	case logs == 0:
		return errors.New(`no node holds a log: give at least one, and better three, a "log" address`)
	case !slices.Contains([]int{0, 1, 3, 5}, c.Replicas):
		return fmt.Errorf(`"replicas" is %d: use 1, 3 or 5`, c.Replicas)
	case c.Replicas > logs:
		return fmt.Errorf(`"replicas" is %d, but only %d nodes hold logs: add nodes, or leave it out`, c.Replicas, logs)
	}
	return nil
}

func (c Node) checkWitnesses() error {
	full := slices.DeleteFunc(slices.Clone(c.Nodes), func(m Member) bool { return m.Log == "" || m.Witness })
	for _, m := range c.Nodes {
		switch needed := max(2, c.Replicas-1); {
		case !m.Witness:
		case m.Log == "":
			return fmt.Errorf(`the witness %s needs a "log" address`, m.Name)
		case c.Replicas == 1:
			return fmt.Errorf(`"replicas" is 1, which leaves the witness %s nothing to hold: leave one of them out`, m.Name)
		case len(full) < needed:
			return fmt.Errorf("the witness %s keeps no history, so it needs %d full nodes beside it, and there are %d: add nodes", m.Name, needed, len(full))
		}
	}
	return nil
}

var nodeName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,62}$`)

var centreName = regexp.MustCompile(`^[\pL\pN]([\pL\pM\pN ._-]{0,61}[\pL\pM\pN])?$`)

func (m Member) check() error {
	if !nodeName.MatchString(m.Name) {
		return fmt.Errorf("the name %q must be of letters, digits, - and _", m.Name)
	}
	if m.Centre != "" && !centreName.MatchString(m.Centre) {
		return fmt.Errorf("the centre %q must be of letters, digits, spaces, ., - and _", m.Centre)
	}
	u, err := url.Parse(m.URL)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Port() == "" || u.Path != "" {
		return fmt.Errorf(`"url" is %q: write it as https://HOST:PORT`, m.URL)
	}
	if u.Scheme == "http" && !IsLoopback(u.Hostname()) {
		return fmt.Errorf(`"url" is %s, which would send tokens over the network in the clear: use https`, m.URL)
	}
	if m.Bus == "" {
		return errors.New(`"bus" is missing: set it to a HOST:PORT that the other nodes can reach`)
	}
	return cmp.Or(checkAddress("bus", m.Bus), checkAddress("log", m.Log))
}

func (c Node) checkListen() error {
	l := c.Listen
	if err := cmp.Or(checkAddress("listen.http", l.HTTP), checkAddress("listen.bus", l.Bus), checkAddress("listen.log", l.Log)); err != nil {
		return err
	}
	if host, _, _ := net.SplitHostPort(l.HTTP); l.HTTP != "" && !c.Secure() && !IsLoopback(host) {
		return fmt.Errorf(`"listen.http" is %s, which is beyond loopback: make this node's "url" https`, l.HTTP)
	}
	return nil
}

func checkAddress(name, address string) error {
	if _, _, err := net.SplitHostPort(address); address != "" && err != nil {
		return fmt.Errorf("%q is %q: write it as HOST:PORT", name, address)
	}
	return nil
}

func (l Limits) check() error {
	if min(l.ReadsAtOnce, l.ReadsPerSecond, l.Streams, l.ConnectionsPerAddress, l.Connections, l.HolderBytes,
		l.Site.ReportsPerSecond, l.Site.ScansAtOnce, l.Site.ScansWaiting, int(l.Site.ScanBytes)) < 0 {
		return errors.New(`a value under "limits" is negative: leave it out for the default`)
	}
	return nil
}

// IsLoopback reports whether traffic to a host never leaves the machine.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// LogDir is where the node keeps its logs.
func (c Node) LogDir() string { return filepath.Join(c.DataDir, "log") }

// HistoryDir is where the node keeps its archives.
func (c Node) HistoryDir() string { return archive.In(c.DataDir) }

// RunsSectors is false on a gateway and on a witness.
func (c Node) RunsSectors() bool {
	return (c.Own().Log != "" || len(c.Nodes) <= 1) && !c.Own().Witness
}

// Own is this node's entry, or an empty one if the configuration is wrong.
func (c Node) Own() Member {
	if i := slices.IndexFunc(c.Nodes, func(m Member) bool { return m.Name == c.Name }); i >= 0 {
		return c.Nodes[i]
	}
	return Member{}
}

// URL is this node's own, or an empty one if the configuration is wrong.
func (c Node) URL() *url.URL {
	if u, err := url.Parse(c.Own().URL); err == nil {
		return u
	}
	return &url.URL{}
}

// Secure reports whether the node serves its clients over TLS.
func (c Node) Secure() bool { return c.URL().Scheme == "https" }
