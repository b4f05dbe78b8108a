package site

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// listenToGroup joins a multicast group, and hears nothing else. The standard library would bind to every address,
// and so hear whatever any program on the machine has joined on that port, and whatever is sent straight to it.
// With no interface named, it joins on the one that the routes give.
func listenToGroup(group *net.UDPAddr, name string) (*net.UDPConn, error) {
	link := 0
	if name = cmp.Or(name, group.Zone); name != "" {
		named, err := net.InterfaceByName(name)
		if err != nil {
			return nil, fmt.Errorf("the interface %s: %w", name, err)
		}
		link = named.Index
	}
	family, join := unix.AF_INET, joinV4
	if group.IP.To4() == nil {
		family, join = unix.AF_INET6, joinV6
	}
	fd, err := unix.Socket(family, unix.SOCK_DGRAM, 0)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), group.String())
	defer file.Close()
	// Other programs may listen to the same sensor.
	if err := cmp.Or(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), join(fd, group, link)); err != nil {
		return nil, fmt.Errorf("joining the group: %w", err)
	}
	socket, err := net.FilePacketConn(file)
	if err != nil {
		return nil, err
	}
	return socket.(*net.UDPConn), nil
}

func joinV4(fd int, group *net.UDPAddr, link int) error {
	address := [4]byte(group.IP.To4())
	return errors.Join(
		unix.Bind(fd, &unix.SockaddrInet4{Addr: address, Port: group.Port}),
		unix.SetsockoptIPMreqn(fd, unix.IPPROTO_IP, unix.IP_ADD_MEMBERSHIP, &unix.IPMreqn{Multiaddr: address, Ifindex: int32(link)}))
}

func joinV6(fd int, group *net.UDPAddr, link int) error {
	address := [16]byte(group.IP)
	if link == 0 && group.IP.IsLinkLocalMulticast() {
		return errors.New("it is one link's own, so name the link with --interface")
	}
	return errors.Join(
		unix.Bind(fd, &unix.SockaddrInet6{Addr: address, Port: group.Port, ZoneId: uint32(link)}),
		unix.SetsockoptIPv6Mreq(fd, unix.IPPROTO_IPV6, unix.IPV6_JOIN_GROUP, &unix.IPv6Mreq{Multiaddr: address, Interface: uint32(link)}))
}
