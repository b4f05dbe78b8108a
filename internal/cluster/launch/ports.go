package launch

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/url"
	"strconv"

	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/setup"
)

// Ports are drawn from below the range that the system gives to outgoing connections. One of those
// could otherwise take a node's port while it is down, and keep it from starting again.
const lowestPort, highestPort = 10_000, 32_000

// address gives each node its ports: those that it had before, if the folder has held a cluster.
func address(dir string, o Options) ([]node.Member, error) {
	members, err := formerMembers(dir, o)
	if err != nil {
		return nil, err
	}
	taken := map[int]bool{}
	for i := range o.Nodes + o.GatewayNodes {
		taken[o.Port+i] = true
	}
	for i := len(members); i < o.Nodes+o.GatewayNodes; i++ {
		m := node.Member{Name: "n" + strconv.Itoa(i+1), URL: "http://" + FreeAddress(taken), Bus: FreeAddress(taken)}
		if i < o.Nodes {
			m.Log = FreeAddress(taken)
		}
		members = append(members, m)
	}
	for i := range members {
		if o.Port != 0 {
			members[i].URL = "http://" + loopback(o.Port+i)
		}
		if u, err := url.Parse(members[i].URL); err != nil || !isFree(u.Host) {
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
		if !isFree(m.Bus) {
			return nil, fmt.Errorf("node %s of %s seems to be running, as %s is in use: stop it first", m.Name, dir, m.Bus)
		}
	}
	if logs != o.Nodes {
		return nil, fmt.Errorf("%s holds a cluster of %d nodes: give --nodes %d, or another --dir", dir, logs, logs)
	}
	return config.Nodes[:min(len(config.Nodes), o.Nodes+o.GatewayNodes)], nil
}

// FreeAddress draws a free port. If it finds none, the node that gets the last one tried will say so.
func FreeAddress(taken map[int]bool) string {
	var port int
	for range 1000 {
		if port = lowestPort + rand.IntN(highestPort-lowestPort); !taken[port] && isFree(loopback(port)) {
			break
		}
	}
	taken[port] = true
	return loopback(port)
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func isFree(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}
