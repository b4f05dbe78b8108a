package setup

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"coastpic/internal/cluster/settings"
)

const defaultPort = 8401

// ParseMembers reads nodes given as NAME=HOST[:PORT][@CENTRE]: those that hold logs, and those that do not.
// Each serves HTTPS at its port, the bus at the next, and the logs at the one after.
func ParseMembers(withLogs, withoutLogs []string) ([]settings.Member, error) {
	var members []settings.Member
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
		m := settings.Member{Name: name, Centre: centre, URL: "https://" + at(0), Bus: at(1)}
		if i < len(withLogs) {
			m.Log = at(2)
		}
		members = append(members, m)
	}
	return members, nil
}

// ParseWitnesses reads witnesses, which are given in the same form.
func ParseWitnesses(texts []string) ([]settings.Member, error) {
	members, err := ParseMembers(texts, nil)
	for i := range members {
		members[i].Witness = true
	}
	return members, err
}

// checkRolesKept refuses to turn a node into a witness, or back. The cluster counts on its history, or knows that it has none.
func checkRolesKept(before, after []settings.Member) error {
	for _, m := range after {
		if slices.ContainsFunc(before, func(was settings.Member) bool { return was.Name == m.Name && was.Witness != m.Witness }) {
			return fmt.Errorf("%s cannot change between a full node and a witness: add its machine under a new name, and drain %[1]s", m.Name)
		}
	}
	return nil
}
