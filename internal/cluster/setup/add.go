package setup

import "coastpic/internal/cluster/node"

// Add writes the folder of a new node, with the settings of an existing one. The other folders come
// to list it too, though running nodes need no new files: they learn of it when it dials them.
func Add(dir, model string, member node.Member) error {
	existing, err := node.ReadConfig(ConfigFile(dir, model))
	if err != nil {
		return err
	}
	plan := Plan{Dir: dir, CoastFile: existing.Coast, LandFile: existing.Land, Nodes: append(existing.Nodes, member), Replicas: existing.Replicas}
	plan.added, plan.model = member.Name, model
	_, err = Write(plan)
	return err
}
