package feed

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
)

// Readers names the PEM files by which the outputs that listen encrypt, and know their readers.
// NMEA and Cursor-on-Target have no place for a token, so a reader's credential is its certificate.
type Readers struct {
	Certificate, Key string // the feed's own
	Authority        string // that signs the readers' certificates
}

// load returns nil if the outputs are open to all. If every reader must log in, no authority is needed.
func (r Readers) load(allLogIn bool) (*tls.Config, error) {
	if r == (Readers{}) {
		return nil, nil
	}
	if r.Certificate == "" || r.Key == "" || r.Authority == "" && !allLogIn {
		return nil, errors.New("give --tls-cert, --tls-key and --reader-ca together")
	}
	own, err := tls.LoadX509KeyPair(r.Certificate, r.Key)
	if err != nil {
		return nil, fmt.Errorf("the feed's certificate: %w", err)
	}
	if r.Authority == "" {
		return &tls.Config{Certificates: []tls.Certificate{own}}, nil
	}
	text, err := os.ReadFile(r.Authority)
	if err != nil {
		return nil, fmt.Errorf("the readers' authority: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("the readers' authority, %s, has no certificate in PEM", r.Authority)
	}
	return &tls.Config{Certificates: []tls.Certificate{own}, ClientCAs: authorities, ClientAuth: tls.RequireAndVerifyClientCert}, nil
}
