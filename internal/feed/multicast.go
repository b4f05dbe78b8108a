package feed

import (
	"cmp"
	"errors"
	"fmt"
	"net"

	"golang.org/x/sys/unix"
)

// Multicast says how datagrams leave for a group. Its zero value is the system's way: by the routes, and across no router.
type Multicast struct {
	Interface string
	TTL       uint8
}

func (m Multicast) apply(conn *net.UDPConn, group net.IP) error {
	link, hops := 0, int(cmp.Or(m.TTL, 1))
	if m.Interface != "" {
		named, err := net.InterfaceByName(m.Interface)
		if err != nil {
			return fmt.Errorf("the interface %s: %w", m.Interface, err)
		}
		link = named.Index
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(socket uintptr) {
		if fd := int(socket); group.To4() != nil {
			err = errors.Join(
				unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MULTICAST_TTL, hops),
				unix.SetsockoptIPMreqn(fd, unix.IPPROTO_IP, unix.IP_MULTICAST_IF, &unix.IPMreqn{Ifindex: int32(link)}))
		} else {
			err = errors.Join(
				unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MULTICAST_HOPS, hops),
				unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MULTICAST_IF, link))
		}
	})
	return cmp.Or(controlErr, err)
}
