package client_test

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/known"
)

// Each node has its own certificate, so one that has expired is the fault of one node of three.
// The other two are sound, and a client that knows them must get there.
func TestOneNodesExpiredCertificateStopsNoSite(t *testing.T) {
	known.Bug(t, "E-3")
	var trusted []byte
	config := client.Config{Token: "secret", CAFile: filepath.Join(t.TempDir(), "ca.pem")}
	for _, expires := range []time.Duration{-time.Minute, time.Hour, time.Hour} {
		url, certificate := nodeWhoseCertificateExpires(t, time.Now().Add(expires))
		config.URLs, trusted = append(config.URLs, url), append(trusted, certificate...)
	}
	if err := os.WriteFile(config.CAFile, trusted, 0o600); err != nil {
		t.Fatal(err)
	}
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	const scans = 5 // as the site agent would send them, one after another
	failed := 0
	for second := range int64(scans) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		if _, err = c.Post(ctx, &api.Scan{Site: "a", TimeMs: 1000 + 1000*second, Tracks: []api.Report{{Label: "7"}}}); err != nil {
			failed++
		}
		cancel()
	}
	if failed > 0 {
		t.Errorf("%d of %d scans reached no node, though two of the three are sound. The last error: %v", failed, scans, err)
	}
}

// nodeWhoseCertificateExpires accepts every scan.
func nodeWhoseCertificateExpires(t *testing.T, at time.Time) (url string, certificate []byte) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(at.UnixNano()), NotBefore: time.Now().Add(-time.Hour), NotAfter: at,
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = (&api.Acknowledgement{Counts: api.Counts{Accepted: 1}}).WriteBinary(w)
	}))
	node.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}}
	node.Config.ErrorLog = log.New(io.Discard, "", 0)
	node.StartTLS()
	t.Cleanup(node.Close)
	return node.URL, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}
