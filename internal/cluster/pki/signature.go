package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
)

// Signature shows which node has said something, where no connection of its own does.
type Signature struct {
	Certificate []byte `json:"certificate"` // DER
	Value       []byte `json:"value"`
}

// signed is what the key is applied to. The purpose keeps a signature from serving for another, or for TLS.
func signed(purpose string, message []byte) []byte {
	return fmt.Appendf(nil, "coastpic %s\n%x\n", purpose, sha256.Sum256(message))
}

// Sign signs a message with the key in use.
func (id *Identity) Sign(purpose string, message []byte) (Signature, error) {
	pair := id.current.Load()
	_, hash := schemeOf(pair.Leaf)
	value, err := crypto.SignMessage(pair.PrivateKey.(crypto.Signer), rand.Reader, signed(purpose, message), hash)
	return Signature{pair.Leaf.Raw, value}, err
}

// Signer returns the certificate whose key has signed a message. Whether that key is to be trusted is the caller's question.
func (s Signature) Signer(purpose string, message []byte) (*x509.Certificate, error) {
	certificate, err := x509.ParseCertificate(s.Certificate)
	if err != nil {
		return nil, err
	}
	algorithm, _ := schemeOf(certificate)
	return certificate, certificate.CheckSignature(algorithm, signed(purpose, message), s.Value)
}

// Peer is like Signer, but the certificate must be of this node's own authority.
func (id *Identity) Peer(s Signature, purpose string, message []byte) (*x509.Certificate, error) {
	certificate, err := s.Signer(purpose, message)
	if err == nil {
		_, err = certificate.Verify(x509.VerifyOptions{Roots: id.authority})
	}
	return certificate, err
}

// schemeOf allows for an administrator's own authority, whose keys may be of any kind that TLS takes.
func schemeOf(certificate *x509.Certificate) (x509.SignatureAlgorithm, crypto.Hash) {
	switch certificate.PublicKeyAlgorithm {
	case x509.RSA:
		return x509.SHA256WithRSA, crypto.SHA256
	case x509.Ed25519:
		return x509.PureEd25519, 0
	}
	return x509.ECDSAWithSHA256, crypto.SHA256
}
