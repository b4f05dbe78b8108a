package credential

import (
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"slices"
)

// A node's key is a credential too, so it is listed, warned of and revoked as tokens are. The difference is that a key which
// the authority has signed is good before the cluster knows of it. So a node that is drained has its name revoked as well.

// Membership is a node's place in a cluster, as its configuration gave it.
type Membership struct {
	Authority string `json:"authority"` // the id of its key, since a backup may be restored into another cluster
	Centre    string `json:"centre,omitempty"`
	URL       string `json:"url,omitempty"`
	Bus       string `json:"bus,omitempty"`
	Log       string `json:"log,omitempty"`
	Witness   bool   `json:"witness,omitempty"`
}

// AuthorityOf returns the id of the authority that signed a certificate.
func AuthorityOf(certificate *x509.Certificate) string {
	return hex.EncodeToString(certificate.AuthorityKeyId)
}

// OfKey returns the credential of the key in a node's certificate.
func OfKey(certificate *x509.Certificate, name string, m Membership) Credential {
	m.Authority = AuthorityOf(certificate)
	return Of(string(certificate.RawSubjectPublicKeyInfo), Credential{
		Role: Node, Name: name, Note: "certificate", Member: &m,
		IssuedMs: certificate.NotBefore.UnixMilli(), ExpiresMs: certificate.NotAfter.UnixMilli(),
	})
}

// OfName returns the credential that stands for all of a node's keys.
func OfName(authority, name string) Credential {
	return Of(authority+"/"+name, Credential{Role: Node, Name: name, Note: "every certificate", Member: &Membership{Authority: authority}})
}

// CheckPeer refuses a certificate whose key or name has been revoked.
func (t *Table) CheckPeer(certificate *x509.Certificate) error {
	name := certificate.Subject.CommonName
	if t.Revoked(OfKey(certificate, name, Membership{})) || t.Revoked(OfName(AuthorityOf(certificate), name)) {
		return fmt.Errorf("the certificate of node %s has been revoked", name)
	}
	return nil
}

// OfNodes returns the credentials of the nodes under an authority, oldest first.
func (t *Table) OfNodes(authority string) []Credential {
	return slices.DeleteFunc(t.List(), func(c Credential) bool { return c.Member == nil || c.Member.Authority != authority })
}
