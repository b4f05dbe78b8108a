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
func listenToGroup(group *net.UDPAddr) (*net.UDPConn, error) {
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
	if err := cmp.Or(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), join(fd, group)); err != nil {
		return nil, fmt.Errorf("joining the group: %w", err)
	}
	socket, err := net.FilePacketConn(file)
	if err != nil {
		return nil, err
	}
	return socket.(*net.UDPConn), nil
}

func joinV4(fd int, group *net.UDPAddr) error {
	address := [4]byte(group.IP.To4())
	return errors.Join(
		unix.Bind(fd, &unix.SockaddrInet4{Addr: address, Port: group.Port}),
		unix.SetsockoptIPMreq(fd, unix.IPPROTO_IP, unix.IP_ADD_MEMBERSHIP, &unix.IPMreq{Multiaddr: address}))
}

func joinV6(fd int, group *net.UDPAddr) error {
	address, link := [16]byte(group.IP), uint32(0)
	if group.Zone != "" {
		named, err := net.InterfaceByName(group.Zone)
		if err != nil {
			return err
		}
		link = uint32(named.Index)
	} else if group.IP.IsLinkLocalMulticast() {
		return errors.New("it is one link's own, so name the link, as in udp://[ff02::1%eth0]:PORT")
	}
	return errors.Join(
		unix.Bind(fd, &unix.SockaddrInet6{Addr: address, Port: group.Port, ZoneId: link}),
		unix.SetsockoptIPv6Mreq(fd, unix.IPPROTO_IPV6, unix.IPV6_JOIN_GROUP, &unix.IPv6Mreq{Multiaddr: address, Interface: link}))
}
