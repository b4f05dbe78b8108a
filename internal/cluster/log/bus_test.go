package log

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"testing"
	"time"

	"coastpic/internal/cluster/log/broker"
	"coastpic/internal/cluster/ports"
)

func mutualTLS(certificatePEM []byte) (*tls.Config, error) {
	certificate, err := tls.X509KeyPair(certificatePEM, certificatePEM)
	authority := x509.NewCertPool()
	authority.AppendCertsFromPEM(certificatePEM)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate},
		RootCAs: authority, ClientCAs: authority, ClientAuth: tls.RequireAndVerifyClientCert,
	}, err
}

func TestNodesThatDialEachOtherAtOnceOverASlowLinkKeepARoute(t *testing.T) {
	t.Parallel()
	secure, err := mutualTLS(selfSigned(t))
	must(t, err)
	addresses := []string{ports.ReserveAddress(), ports.ReserveAddress()}
	links := []*link{newLink(t, addresses[0]), newLink(t, addresses[1])}
	for _, l := range links {
		l.delay.Store(int64(400 * time.Millisecond))
		l.cut.Store(true)
	}
	var buses []*broker.Broker
	for i, name := range []string{"n1", "n2"} {
		const nowhere = "127.0.0.1:1"
		bus, err := broker.Start(broker.Config{
			Name: name, Listen: addresses[i], Address: nowhere, Routes: []string{nowhere, links[1-i].address()}, TLS: secure, Logger: slog.New(slog.DiscardHandler),
		})
		must(t, err)
		t.Cleanup(bus.Stop)
		must(t, bus.StretchTimeouts(slowLinksFactor))
		buses = append(buses, bus)
	}
	heard, err := buses[1].Conn.SubscribeSync("greeting")
	must(t, err)
	time.Sleep(2 * time.Second) // by now each has a dial under way
	dials := func() int64 { return links[0].accepted.Load() + links[1].accepted.Load() }
	before := dials()
	for _, l := range links {
		l.cut.Store(false)
	}
	eventually(t, func() error {
		if again := dials() - before; again > 30 {
			t.Fatalf("they have dialled %d times more, and have no route", again)
		}
		must(t, buses[0].Conn.Publish("greeting", nil))
		_, err := heard.NextMsg(beatInterval)
		return err
	})
}
