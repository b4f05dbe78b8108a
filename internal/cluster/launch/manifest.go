package launch

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"coastpic/internal/cluster/setup"
)

// Manifest is the content of cluster.json.
type Manifest struct {
	Nodes  []Node  `json:"nodes"`
	CAFile *string `json:"ca_file"`
	setup.Tokens
}

// Node is one node of a manifest.
type Node struct {
	Name    string   `json:"name"`
	URL     string   `json:"url"`
	PID     int      `json:"pid,omitempty"`
	DataDir string   `json:"data_dir,omitempty"`
	Command []string `json:"command,omitempty"` // starts it again
}

// ManifestFile is the path of a cluster's manifest.
func ManifestFile(dir string) string { return filepath.Join(dir, "cluster.json") }

// ReadManifest reads a cluster.json, given its path or its folder.
func ReadManifest(path string) (Manifest, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = ManifestFile(path)
	}
	var m Manifest
	text, err := os.ReadFile(path)
	if err != nil {
		return m, fmt.Errorf("reading the cluster's description, which `coastpic up` or `init` writes: %w", err)
	}
	if err := json.Unmarshal(text, &m); err != nil || len(m.Nodes) == 0 {
		return m, fmt.Errorf("%s does not describe a cluster: give the cluster.json that `coastpic up` or `init` wrote", path)
	}
	return m, nil
}

// Prepare writes the files of a cluster that will be started on other machines, and its manifest.
func Prepare(plan setup.Plan) error {
	authority, err := filepath.Abs(setup.AuthorityFile(plan.Dir))
	if err != nil {
		return err
	}
	for _, member := range plan.Nodes {
		if IsDrained(plan.Dir, member.Name) {
			return fmt.Errorf("%s has been drained, and the cluster and its backups refuse that name: give its machine a new one", member.Name)
		}
	}
	m := Manifest{CAFile: &authority}
	if m.Tokens, err = setup.Write(plan); err != nil {
		return err
	}
	for _, member := range plan.Nodes {
		m.Nodes = append(m.Nodes, Node{Name: member.Name, URL: member.URL})
	}
	return setup.WriteJSON(ManifestFile(plan.Dir), m)
}
