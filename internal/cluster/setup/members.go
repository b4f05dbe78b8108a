package setup

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"coastpic/internal/cluster/node"
)

const defaultPort = 8401

// ParseMembers reads nodes given as NAME=HOST[:PORT][@CENTRE]: those that hold logs, and those that do not.
// Each serves HTTPS at its port, the bus at the next, and the logs at the one after.
func ParseMembers(withLogs, withoutLogs []string) ([]node.Member, error) {
	var members []node.Member
	for i, text := range slices.Concat(withLogs, withoutLogs) {
		name, address, _ := strings.Cut(text, "=")
		address, centre, centred := strings.Cut(address, "@")
		host, portText, err := net.SplitHostPort(address)
		if err != nil {
			host, portText = strings.Trim(address, "[]"), strconv.Itoa(defaultPort)
		}
		port, err := strconv.Atoi(portText)
		if err != nil || host == "" || port < 1 || port+2 > 65535 || centred && centre == "" {
			return nil, fmt.Errorf("the node %q: write it as NAME=HOST or NAME=HOST:PORT, such as n1=10.0.0.1, and then @CENTRE if you name data centres", text)
		}
		at := func(offset int) string { return net.JoinHostPort(host, strconv.Itoa(port+offset)) }
		m := node.Member{Name: name, Centre: centre, URL: "https://" + at(0), Bus: at(1)}
		if i < len(withLogs) {
			m.Log = at(2)
		}
		members = append(members, m)
	}
	return members, nil
}
