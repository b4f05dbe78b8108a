package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync/atomic"
)

// Identity is a certificate and its key, in files that may be replaced while the node runs.
type Identity struct {
	certificateFile, keyFile string
	authority                *x509.CertPool // nil for a public certificate

	current atomic.Pointer[tls.Certificate]
}

// ReadIdentity reads the files. Unless authority is nil, it must have signed the certificate.
func ReadIdentity(certificateFile, keyFile string, authority *x509.CertPool) (*Identity, error) {
	id := &Identity{certificateFile: certificateFile, keyFile: keyFile, authority: authority}
	return id, id.Reread()
}

// Reread takes up the files for new connections. If they are unsound, as when only one has been copied yet, the old pair stays.
func (id *Identity) Reread() error {
	pair, err := tls.LoadX509KeyPair(id.certificateFile, id.keyFile)
	if err != nil {
		return fmt.Errorf("reading the certificate %s and its key %s: %w", id.certificateFile, id.keyFile, err)
	}
	if id.authority != nil {
		if _, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: id.authority}); err != nil {
			return fmt.Errorf("the other nodes would refuse %s: %w", id.certificateFile, err)
		}
	}
	id.current.Store(&pair)
	return nil
}

// Certificate is the one in use.
func (id *Identity) Certificate() *x509.Certificate { return id.current.Load().Leaf }

func (id *Identity) show(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return id.current.Load(), nil
}

// Mutual returns the TLS settings between nodes, where both ends show a certificate of the authority, which check must pass.
func (id *Identity) Mutual(check func(*x509.Certificate) error) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: id.authority, ClientCAs: id.authority, ClientAuth: tls.RequireAndVerifyClientCert,
		GetCertificate:       id.show,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.show(nil) },
		VerifyConnection:     func(state tls.ConnectionState) error { return check(state.PeerCertificates[0]) },
	}
}

// Serving returns the TLS settings towards sites and consoles, which prove themselves with tokens. Nodes and commands call
// a node by the host of its URL. If the certificate is not for the name that is asked for, and inner's is, they are shown that.
func (id *Identity) Serving(inner *Identity, host string) *tls.Config {
	show := func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		name := cmp.Or(hello.ServerName, host) // a call to an IP address gives no name
		if id != inner && id.Certificate().VerifyHostname(name) != nil && inner.Certificate().VerifyHostname(name) == nil {
			return inner.show(hello)
		}
		return id.show(hello)
	}
	return &tls.Config{GetCertificate: show, MinVersion: tls.VersionTLS12, CipherSuites: olderSuites}
}

// olderSuites are for a site whose library stops at TLS 1.2. Go's own choice has CBC with SHA-1 as well.
var olderSuites = []uint16{
	tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
	tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
	tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
}
