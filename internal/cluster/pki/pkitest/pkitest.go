// Package pkitest makes nodes' identities for tests.
package pkitest

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"

	"coastpic/internal/cluster/pki"
)

// Identities returns one for each name, all under a new authority.
func Identities(t testing.TB, names ...string) (identities []*pki.Identity) {
	t.Helper()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	authority, err := pki.NewAuthority("a test")
	must(err)
	trusted, dir := x509.NewCertPool(), t.TempDir()
	trusted.AppendCertsFromPEM(authority.Certificate)
	for _, name := range names {
		pair, err := pki.IssueNode(authority, name, "127.0.0.1")
		must(err)
		both := filepath.Join(dir, name+".pem")
		must(os.WriteFile(both, append(pair.Certificate, pair.Key...), 0o600))
		identity, err := pki.ReadIdentity(both, both, trusted)
		must(err)
		identities = append(identities, identity)
	}
	return identities
}
