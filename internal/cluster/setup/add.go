package setup

import (
	"fmt"
	"os"
	"path/filepath"

	"sigs.k8s.io/yaml"

	"coastpic/internal/cluster/node"
)

// Add writes the folder of a new node, with the settings of an existing one. The other folders come
// to list it too, though running nodes need no new files: they learn of it when it dials them.
func Add(dir, model string, member node.Member) error {
	existing, err := node.ReadConfig(ConfigFile(dir, model))
	if err != nil {
		return err
	}
	plan := Plan{Dir: dir, CoastFile: existing.Coast, LandFile: existing.Land, Nodes: append(existing.Nodes, member), Replicas: existing.Replicas}
	plan.only = member.Name
	if _, err := Write(plan); err != nil {
		return err
	}
	var added node.Config
	text, err := os.ReadFile(ConfigFile(dir, member.Name))
	if err == nil {
		err = yaml.UnmarshalStrict(text, &added)
	}
	if err == nil {
		added.RetentionDays, added.Limits = existing.RetentionDays, existing.Limits
		added.Chart, added.SignIn = existing.Chart, existing.SignIn
		text, err = yaml.Marshal(added)
	}
	if err != nil {
		return fmt.Errorf("giving %s the settings of %s: %w", member.Name, model, err)
	}
	return files{"node.yaml": text}.write(filepath.Join(dir, member.Name))
}
