package launch

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"strconv"

	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/ports"
	"coastpic/internal/cluster/setup"
)

// address gives each node its ports: those that it had before, if the folder has held a cluster.
func address(dir string, o Options) ([]node.Member, error) {
	members, err := formerMembers(dir, o)
	if err != nil {
		return nil, err
	}
	for i := 0; o.Port != 0 && i < o.Nodes+o.GatewayNodes; i++ {
		ports.Claim(o.Port + i) // so that it is not drawn as well; whether it is free is checked below
	}
	for i := len(members); i < o.Nodes+o.GatewayNodes; i++ {
		m := node.Member{Name: "n" + strconv.Itoa(i+1), URL: "http://" + ports.ReserveAddress(), Bus: ports.ReserveAddress()}
		if i < o.Nodes {
			m.Log = ports.ReserveAddress()
		}
		members = append(members, m)
	}
	for i := range members {
		if o.Port != 0 {
			members[i].URL = "http://" + ports.Loopback(o.Port+i)
		}
		if u, err := url.Parse(members[i].URL); err != nil || !ports.IsFree(u.Host) {
			return nil, fmt.Errorf("node %s cannot listen at %s: stop what is there, or choose other ports with --port", members[i].Name, members[i].URL)
		}
	}
	return members, nil
}

func formerMembers(dir string, o Options) ([]node.Member, error) {
	config, err := node.ReadConfig(setup.ConfigFile(dir, "n1"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	logs := 0
	for _, m := range config.Nodes {
		if m.Log != "" {
			logs++
		}
		if !ports.IsFree(m.Bus) {
			return nil, fmt.Errorf("node %s of %s seems to be running, as %s is in use: stop it first", m.Name, dir, m.Bus)
		}
	}
	if logs != o.Nodes {
		return nil, fmt.Errorf("%s holds a cluster of %d nodes: give --nodes %d, or another --dir", dir, logs, logs)
	}
	return config.Nodes[:min(len(config.Nodes), o.Nodes+o.GatewayNodes)], nil
}
