package feed

import (
	"fmt"
	"net"
	"time"
)

const (
	// datagramBytes fits an ordinary network, through a tunnel too, without fragments.
	datagramBytes = 1400
	// A coast's second is hundreds of datagrams, and an ordinary socket holds about ninety. So they go
	// in bursts, spread over at most this long.
	spreadOver     = 500 * time.Millisecond
	burstDatagrams = 8
	longestPause   = 5 * time.Millisecond
)

// sender sends datagrams to a list of receivers, and waits for none of them.
type sender struct {
	conn      *net.UDPConn // not connected, so that a receiver that is down causes no errors
	receivers []*net.UDPAddr
	meter     meter
}

func newSender(addresses []string, multicast Multicast, m meter) (*sender, error) {
	s := &sender{meter: m}
	for _, address := range addresses {
		receiver, err := net.ResolveUDPAddr("udp", address)
		if err != nil {
			return nil, fmt.Errorf("give a receiver as HOST:PORT: %w", err)
		}
		s.receivers = append(s.receivers, receiver)
	}
	var err error
	if s.conn, err = net.ListenUDP("udp", nil); err != nil {
		return nil, err
	}
	for _, receiver := range s.receivers {
		if receiver.IP.IsMulticast() && multicast != (Multicast{}) {
			if err := multicast.apply(s.conn, receiver.IP); err != nil {
				s.conn.Close()
				return nil, fmt.Errorf("sending to the group %s: %w", receiver, err)
			}
		}
	}
	return s, nil
}

func (s *sender) send(datagrams [][]byte) {
	start := time.Now()
	pause := min(longestPause, spreadOver/time.Duration(len(datagrams)/burstDatagrams+1))
	for i, datagram := range datagrams {
		time.Sleep(time.Until(start.Add(time.Duration(i/burstDatagrams) * pause)))
		for _, receiver := range s.receivers {
			if written, err := s.conn.WriteToUDP(datagram, receiver); err != nil {
				s.meter.failures.Inc()
			} else {
				s.meter.bytes.Add(float64(written))
			}
		}
	}
}
