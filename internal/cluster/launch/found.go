package launch

import (
	"os"

	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/cluster/setup"
)

// permitIfNew lets the nodes found a cluster if none of them has logs. They are all in this folder, so none can be out of reach.
func permitIfNew(dir string, members []settings.Member) error {
	var dataDirs []string
	for _, m := range members {
		config, err := settings.Read(setup.ConfigFile(dir, m.Name))
		if err != nil {
			return err
		}
		if _, err := os.Stat(config.LogDir()); err == nil && m.Log != "" {
			return nil
		}
		dataDirs = append(dataDirs, config.DataDir)
	}
	for _, dataDir := range dataDirs {
		if err := node.PermitFounding(dataDir); err != nil {
			return err
		}
	}
	return nil
}
