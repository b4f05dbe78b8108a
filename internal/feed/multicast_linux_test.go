package feed

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAGroupIsSentToOnTheInterfaceAndWithTheTTLGiven(t *testing.T) {
	groups := []string{"239.192.0.1:8600"}
	s, err := newSender(groups, Multicast{Interface: "lo", TTL: 9}, newMetrics().meter(""))
	if err != nil {
		t.Fatal(err)
	}
	defer s.conn.Close()
	socket, err := s.conn.File()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if ttl, err := unix.GetsockoptInt(int(socket.Fd()), unix.IPPROTO_IP, unix.IP_MULTICAST_TTL); ttl != 9 {
		t.Errorf("the TTL is %d: %v", ttl, err)
	}
	if _, err := newSender(groups, Multicast{Interface: "nowhere0"}, newMetrics().meter("")); err == nil {
		t.Error("an interface that does not exist is taken")
	}
}
