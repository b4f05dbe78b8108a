package pki

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestSitesAndConsolesGetOnlyAuthenticatedCiphers(t *testing.T) {
	authority, err := NewAuthority("test")
	own, issueErr := IssueNode(authority, "n1", "127.0.0.1")
	file := filepath.Join(t.TempDir(), "node.pem")
	if err := errors.Join(err, issueErr, os.WriteFile(file, slices.Concat(own.Certificate, own.Key), 0o600)); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	identity, err := ReadIdentity(file, file, nil)
	if err != nil {
		t.Fatal(err)
	}
	server.TLS = identity.Serving(identity, "127.0.0.1")
	server.StartTLS()
	defer server.Close()
	accepted := 0
	for _, suite := range slices.Concat(tls.CipherSuites(), tls.InsecureCipherSuites()) {
		only := &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{suite.ID}}
		conn, err := tls.Dial("tcp", server.Listener.Addr().String(), only)
		if err != nil {
			continue
		}
		conn.Close()
		accepted++
		if strings.Contains(suite.Name, "CBC") {
			t.Errorf("%s was accepted", suite.Name)
		}
	}
	if accepted == 0 {
		t.Error("no client of TLS 1.2 can connect")
	}
}

func TestEachCallerIsShownTheCertificateForTheNameItAsked(t *testing.T) {
	identityFor := func(host string) *Identity {
		authority, err := NewAuthority(host)
		own, issueErr := IssueNode(authority, "n1", host)
		file := filepath.Join(t.TempDir(), "node.pem")
		writeErr := os.WriteFile(file, slices.Concat(own.Certificate, own.Key), 0o600)
		identity, readErr := ReadIdentity(file, file, nil)
		if err := errors.Join(err, issueErr, writeErr, readErr); err != nil {
			t.Fatal(err)
		}
		return identity
	}
	for host, asked := range map[string]string{"127.0.0.1": "", "n1.internal": "n1.internal"} {
		public, inner := identityFor("watch.example"), identityFor(host)
		for name, want := range map[string]*Identity{"watch.example": public, "other.example": public, asked: inner} {
			if got, _ := public.Serving(inner, host).GetCertificate(&tls.ClientHelloInfo{ServerName: name}); got.Leaf != want.Certificate() {
				t.Errorf("at %s, a call for %q is shown the certificate of %v", host, name, got.Leaf.DNSNames)
			}
		}
	}
}

func TestANodesCertificateLastsNoLongerThanAppleAllows(t *testing.T) {
	authority, err := NewAuthority("test")
	own, issueErr := IssueNode(authority, "n1", "127.0.0.1")
	pair, readErr := tls.X509KeyPair(own.Certificate, own.Key)
	if err := errors.Join(err, issueErr, readErr); err != nil {
		t.Fatal(err)
	}
	if days := pair.Leaf.NotAfter.Sub(pair.Leaf.NotBefore).Hours() / 24; days > 825 {
		t.Errorf("it lasts %.0f days", days)
	}
}
