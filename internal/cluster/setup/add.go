package setup

import (
	"errors"
	"slices"

	"coastpic/internal/cluster/settings"
)

// Add writes the folder of a new node, with the settings of an existing one. The other folders come
// to list it too, though running nodes need no new files: they learn of it when it dials them.
func Add(dir, model string, member settings.Member) error {
	existing, err := settings.Read(ConfigFile(dir, model))
	if err != nil {
		return err
	}
	holders := slices.DeleteFunc(slices.Clone(existing.Nodes), func(m settings.Member) bool { return m.Log == "" })
	if len(holders) < 2 && member.Log != "" { // that node's configuration would let it go on founding clusters alone
		return errors.New("a cluster with one node that holds logs cannot be given another: back it up, and restore it into a new one of three")
	}
	plan := Plan{Dir: dir, CoastFile: existing.Coast, LandFile: existing.Land, Nodes: append(existing.Nodes, member), Replicas: existing.Replicas}
	plan.added, plan.model = member.Name, model
	_, err = Write(plan)
	return err
}
