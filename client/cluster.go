package client

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// Cluster is the content of cluster.json, which `coastpic up` writes.
type Cluster struct {
	Nodes         []Node            `json:"nodes"`
	CAFile        string            `json:"ca_file"`
	SiteTokens    map[string]string `json:"site_tokens"`
	ConsoleToken  string            `json:"console_token"`
	OperatorToken string            `json:"operator_token"`
}

// Node is one node of a cluster.
type Node struct {
	Name    string `json:"name"`
	URL     string `json:"url"`
	PID     int    `json:"pid"`      // on its own machine; 0 if unknown
	DataDir string `json:"data_dir"` // on its own machine
}

// ReadCluster reads a cluster.json. A relative ca_file is taken from the file's own directory.
func ReadCluster(path string) (*Cluster, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w: `coastpic up` writes it once the nodes take reports", err)
	}
	var c Cluster
	if err := json.Unmarshal(text, &c); err != nil {
		return nil, fmt.Errorf("%s is not a cluster.json: %w", path, err)
	}
	if c.CAFile != "" && !filepath.IsAbs(c.CAFile) {
		c.CAFile = filepath.Join(filepath.Dir(path), c.CAFile)
	}
	return &c, nil
}

// Config returns the configuration of a client with one of the cluster's tokens.
func (c *Cluster) Config(token string) Config {
	config := Config{Token: token, CAFile: c.CAFile}
	for _, node := range c.Nodes {
		config.URLs = append(config.URLs, node.URL)
	}
	return config
}
