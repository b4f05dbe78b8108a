// Package setup writes the files that a cluster starts from:
//
//	DIR/authority/   the certificate authority, whose key no node needs
//	DIR/tokens.json  the tokens, which no node needs either
//	DIR/NAME/        all that the node NAME needs, to be copied to its machine
package setup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"sigs.k8s.io/yaml"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/pki"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/coast"
	"coastpic/internal/strict"
)

// Plan describes a cluster.
type Plan struct {
	Dir          string
	CoastFile    string
	LandFile     string // optional
	SettingsFile string // optional: YAML that is laid over each node's configuration
	Nodes        []settings.Member
	Replicas     int           // 0 for the default
	Retention    time.Duration // of history; 0 for the default

	// Renew names the roles whose tokens of set-up are replaced. Nothing here can know that one has been revoked.
	Renew []credential.Role
	// RenewExpired is only for a caller that then starts every node. A running node could neither list nor revoke the new tokens.
	RenewExpired bool

	added, model string // a new node, which alone gets a certificate, and the node whose settings it takes
}

// ConfigFile is the path of a node's configuration.
func ConfigFile(dir, name string) string { return filepath.Join(dir, name, "node.yaml") }

// AuthorityFile is the path of the certificate that clients must trust.
func AuthorityFile(dir string) string { return filepath.Join(dir, "authority", "ca.pem") }

// Write writes the cluster's files. Run again on the same folder, it keeps the authority, the tokens
// and every setting that the plan does not name, and adds tokens for new sites.
func Write(plan Plan) (Tokens, error) {
	coastText, err := os.ReadFile(plan.CoastFile)
	if err != nil {
		return Tokens{}, fmt.Errorf("reading the coast file: %w", err)
	}
	c, flaw, err := coast.ParseStored(coastText)
	if flaw != nil && !plan.hasCoast(coastText) {
		err = flaw
	}
	if err != nil {
		return Tokens{}, fmt.Errorf("%s: %w", plan.CoastFile, err)
	}
	configs, err := plan.configs()
	if err != nil {
		return Tokens{}, err
	}
	shared := files{"coast.json": coastText}
	if plan.LandFile != "" {
		if shared["land.geojson"], err = node.ReadLand(plan.LandFile); err != nil {
			return Tokens{}, err
		}
	}
	authority, err := keepAuthority(filepath.Dir(AuthorityFile(plan.Dir)), c.Name)
	if err != nil {
		return Tokens{}, err
	}
	tokens, credentials, err := plan.credentialsFile(c)
	if err != nil {
		return Tokens{}, err
	}
	shared["ca.pem"], shared["credentials.json"] = authority.Certificate, credentials
	for i, config := range configs {
		if err := plan.writeNode(config, plan.Nodes[i], authority, shared); err != nil {
			return Tokens{}, err
		}
	}
	return tokens, nil
}

// credentialsFile makes no token for a node that is added. The running ones could neither list nor revoke it.
func (plan Plan) credentialsFile(c coast.Coast) (Tokens, []byte, error) {
	if plan.added != "" {
		text, err := os.ReadFile(filepath.Join(plan.Dir, plan.model, "credentials.json"))
		return Tokens{}, text, err
	}
	tokens, credentials, err := plan.keepTokens(c, time.Now())
	return tokens, indented(node.Credentials{Credentials: credentials}), err
}

// hasCoast reports whether a node in the folder already runs with this very coast file.
func (plan Plan) hasCoast(text []byte) bool {
	return slices.ContainsFunc(plan.Nodes, func(m settings.Member) bool {
		stored, err := os.ReadFile(filepath.Join(plan.Dir, m.Name, "coast.json"))
		return err == nil && slices.Equal(stored, text)
	})
}

// configs returns each node's configuration, checked, so that a wrong plan writes nothing.
func (plan Plan) configs() ([]settings.Node, error) {
	var configs []settings.Node
	for _, m := range plan.Nodes {
		c, err := plan.earlierConfig(m.Name)
		if err != nil {
			return nil, err
		}
		if err := cmp.Or(checkRolesKept(c.Nodes, plan.Nodes), plan.applySettings(&c)); err != nil {
			return nil, err
		}
		c.Nodes = plan.Nodes
		if plan.Replicas != 0 {
			c.Replicas = plan.Replicas
		}
		if plan.Retention != 0 {
			c.RetentionDays = plan.Retention.Hours() / 24
		}
		if plan.LandFile != "" {
			c.Land = "land.geojson"
		}
		if err := c.Check(); err != nil {
			return nil, err
		}
		configs = append(configs, c)
	}
	return configs, nil
}

// earlierConfig returns the settings that a node starts from, with their paths as they are written.
func (plan Plan) earlierConfig(name string) (settings.Node, error) {
	fresh := settings.Node{
		Name: name, DataDir: "data", Coast: "coast.json", Credentials: "credentials.json",
		TLS: settings.TLS{Authority: "ca.pem", Certificate: "node.pem", Key: "node.key"},
	}
	model := plan.modelFor(name)
	c, path := fresh, ConfigFile(plan.Dir, model)
	if old, err := os.ReadFile(path); err == nil {
		if err := strict.File(old, &c); err != nil {
			return c, fmt.Errorf("%s: %w", path, err)
		}
	}
	if model != name { // these belong to the model's machine, or name files that Write makes
		c.Name, c.DataDir, c.Listen, c.TLS = name, fresh.DataDir, fresh.Listen, fresh.TLS
		c.Coast, c.Credentials = fresh.Coast, fresh.Credentials
	}
	return c, nil
}

// modelFor returns the node whose settings a node starts from: its own, or else another's. With the defaults, a node
// with a new name would keep less history than the rest. One that stays is a better model than one that is gone.
func (plan Plan) modelFor(name string) string {
	if name == plan.added {
		return plan.model
	}
	candidates := []string{name}
	for _, m := range plan.Nodes {
		candidates = append(candidates, m.Name)
	}
	folders, _ := os.ReadDir(plan.Dir) // there are none the first time
	for _, folder := range folders {
		candidates = append(candidates, folder.Name())
	}
	for _, candidate := range candidates {
		if _, err := os.Stat(ConfigFile(plan.Dir, candidate)); err == nil {
			return candidate
		}
	}
	return name
}

func (plan Plan) applySettings(c *settings.Node) error {
	if plan.SettingsFile == "" {
		return nil
	}
	text, err := os.ReadFile(plan.SettingsFile)
	if err == nil {
		err = strict.File(text, c)
	}
	if err != nil {
		return fmt.Errorf("reading the settings in %s: %w", plan.SettingsFile, err)
	}
	return nil
}

func (plan Plan) writeNode(config settings.Node, m settings.Member, authority pki.Pair, shared files) error {
	text, err := yaml.Marshal(config)
	if err != nil {
		return err
	}
	dir, own := filepath.Join(plan.Dir, m.Name), files{"node.yaml": text}
	if plan.added == "" || plan.added == m.Name {
		pair, err := pki.IssueNode(authority, m.Name, hosts(m)...)
		if err != nil {
			return err
		}
		own["node.pem"], own["node.key"] = pair.Certificate, pair.Key
	}
	return errors.Join(shared.write(dir), own.write(dir))
}

// hosts returns the names by which a valid member is reached.
func hosts(m settings.Member) []string {
	public, _ := url.Parse(m.URL)
	names := []string{public.Hostname()}
	for _, address := range []string{m.Bus, m.Log} {
		if host, _, err := net.SplitHostPort(address); err == nil && !slices.Contains(names, host) {
			names = append(names, host)
		}
	}
	return names
}

func keepAuthority(dir, name string) (pki.Pair, error) {
	certificate, err := os.ReadFile(filepath.Join(dir, "ca.pem"))
	if errors.Is(err, fs.ErrNotExist) {
		made, err := pki.NewAuthority(name)
		if err != nil {
			return made, err
		}
		return made, files{"ca.pem": made.Certificate, "ca.key": made.Key}.write(dir)
	}
	key, keyErr := os.ReadFile(filepath.Join(dir, "ca.key"))
	if err := errors.Join(err, keyErr); err != nil {
		return pki.Pair{}, fmt.Errorf("reading the certificate authority: %w", err)
	}
	return pki.Pair{Certificate: certificate, Key: key}, nil
}
