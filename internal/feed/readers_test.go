package feed

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"coastpic/internal/cluster/pki"
	"coastpic/internal/sleep"
)

// certified returns a new authority's certificate, and a pair that it has signed.
func certified(t *testing.T) (authority []byte, signed pki.Pair) {
	ca, err := pki.NewAuthority("readers")
	if err == nil {
		signed, err = pki.IssueNode(ca, "feed", "127.0.0.1")
	}
	if err != nil {
		t.Fatal(err)
	}
	return ca.Certificate, signed
}

func TestAReaderWithoutCredentialsGetsNoFeed(t *testing.T) {
	authority, own := certified(t)
	_, foreign := certified(t)
	file := func(text []byte) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	secured, err := Readers{Certificate: file(own.Certificate), Key: file(own.Key), Authority: file(authority)}.load(false)
	if err != nil {
		t.Fatal(err)
	}
	f, batches, at := &feed{tls: secured, logger: slog.New(slog.DiscardHandler), metrics: newMetrics()}, newLatest[batch](), make(chan string)
	ctx, stop := context.WithCancel(t.Context())
	defer f.tasks.Wait()
	defer stop()
	if err := f.listenAt("test", "127.0.0.1:0", func(listener net.Listener) {
		at <- listener.Addr().String()
		serveStreams(ctx, listener, anybody, batches, f.metrics.meter(""))
	}); err != nil {
		t.Fatal(err)
	}
	f.tasks.Go(func() {
		for sleep.For(ctx, 20*time.Millisecond) {
			batches.set(batch{bytes: []byte("a vessel\n")})
		}
	})
	address, roots := <-at, x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	showing := func(pair pki.Pair) func(net.Conn) net.Conn {
		certificate, _ := tls.X509KeyPair(pair.Certificate, pair.Key) // without a pair it is empty
		show := func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
		return func(conn net.Conn) net.Conn {
			return tls.Client(conn, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1", GetClientCertificate: show})
		}
	}
	for who, wrap := range map[string]func(net.Conn) net.Conn{
		"plain": func(conn net.Conn) net.Conn { return conn }, "nameless": showing(pki.Pair{}), "foreign": showing(foreign), "known": showing(own),
	} {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		line, err := bufio.NewReader(wrap(conn)).ReadString('\n')
		conn.Close()
		if strings.Contains(line, "a vessel") != (who == "known") {
			t.Errorf("the %s reader gets %q: %v", who, line, err)
		}
	}
}

func TestHalfOfTheReadersSettingsOpensNothing(t *testing.T) {
	if _, err := (Readers{Certificate: "feed.pem", Key: "feed.key"}).load(false); err == nil || !strings.Contains(err.Error(), "--reader-ca") {
		t.Errorf("the error is %v", err)
	}
}
