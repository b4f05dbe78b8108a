package launch

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"slices"
	"strconv"

	"coastpic/internal/cluster/ports"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/cluster/setup"
)

// address gives each node its ports: those that it had before, if the folder has held a cluster.
func address(dir string, o Options) ([]settings.Member, error) {
	members, err := formerMembers(dir, o)
	if err != nil {
		return nil, err
	}
	for i := 0; o.Port != 0 && i < o.Nodes+o.GatewayNodes; i++ {
		ports.Claim(o.Port + i) // so that it is not drawn as well; whether it is free is checked below
	}
	for i := len(members); i < o.Nodes+o.GatewayNodes; i++ {
		m := settings.Member{Name: nextName(dir, members), URL: "http://" + ports.ReserveAddress(), Bus: ports.ReserveAddress()}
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

func nextName(dir string, members []settings.Member) string {
	for i := 1; ; i++ {
		name := "n" + strconv.Itoa(i)
		if !IsDrained(dir, name) && !slices.ContainsFunc(members, func(m settings.Member) bool { return m.Name == name }) {
			return name
		}
	}
}

// listedMembers goes by a node that holds logs and is not drained, since the others' files may be old.
func listedMembers(dir string) ([]settings.Member, error) {
	folders, _ := os.ReadDir(dir) // there are none the first time
	for _, folder := range folders {
		config, err := settings.Read(setup.ConfigFile(dir, folder.Name()))
		if err != nil && folder.IsDir() && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return nil, err
		}
		members := slices.DeleteFunc(config.Nodes, func(m settings.Member) bool { return IsDrained(dir, m.Name) })
		if slices.ContainsFunc(members, func(m settings.Member) bool { return m.Name == folder.Name() && m.Log != "" }) {
			return members, nil
		}
	}
	return nil, nil
}

// formerMembers puts those that hold logs first.
func formerMembers(dir string, o Options) ([]settings.Member, error) {
	members, err := listedMembers(dir)
	if members == nil {
		return nil, err
	}
	var holders, gateways []settings.Member
	for _, m := range members {
		if m.Log != "" {
			holders = append(holders, m)
		} else {
			gateways = append(gateways, m)
		}
		if !ports.IsFree(m.Bus) {
			return nil, fmt.Errorf("node %s of %s seems to be running, as %s is in use: stop it first", m.Name, dir, m.Bus)
		}
	}
	if logs := len(holders); logs != o.Nodes {
		return nil, fmt.Errorf("%s holds a cluster of %d nodes: give --nodes %d, or another --dir", dir, logs, logs)
	}
	return slices.Concat(holders, gateways[:min(len(gateways), o.GatewayNodes)]), nil
}
