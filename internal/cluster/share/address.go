package share

import "net/netip"

// Address names the holder of what is done from a host:port without a token. With IPv6, one machine may have a whole /64.
func Address(remote string) string {
	hostPort, err := netip.ParseAddrPort(remote)
	if err != nil {
		return remote
	}
	host := hostPort.Addr().Unmap()
	if host.Is6() {
		return netip.PrefixFrom(host.WithZone(""), 64).Masked().String()
	}
	return host.String()
}
