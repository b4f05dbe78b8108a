package launch

import (
	"fmt"
	"net/url"

	"coastpic/internal/cluster/settings"
	"coastpic/internal/cluster/setup"
)

// Add writes the folder of one more node in a cluster's folder, and lists the node in its manifest.
// It returns the path of the node's configuration.
func Add(dir string, member settings.Member) (string, error) {
	m, err := ReadManifest(dir)
	if err != nil {
		return "", err
	}
	model := m.Nodes[len(m.Nodes)-1]
	if u, err := url.Parse(member.URL); err == nil && m.CAFile == nil { // a cluster on loopback has no TLS
		u.Scheme = "http"
		member.URL = u.String()
	}
	if Lists(dir, member.Name) || IsDrained(dir, member.Name) {
		return "", fmt.Errorf("the name %s has been used: choose a new one, even to replace that node", member.Name)
	}
	if err := setup.Add(dir, model.Name, member); err != nil {
		return "", err
	}
	m.Nodes = append(m.Nodes, Node{Name: member.Name, URL: member.URL})
	return setup.ConfigFile(dir, member.Name), setup.WriteJSON(ManifestFile(dir), m)
}
