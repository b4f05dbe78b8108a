package node

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"os"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/pki"
	"coastpic/internal/cluster/signin"
	"coastpic/internal/coast"
)

// inputs is the content of the files that a configuration names.
type inputs struct {
	founding    *coast.Layout
	land        []byte
	credentials []credential.Credential
	authority   []byte // PEM
	mutualTLS   *tls.Config
	servingTLS  *tls.Config      // nil on loopback without TLS
	provider    *signin.Provider // nil without "sign_in"
}

func readInputs(c Config) (*inputs, error) {
	in := &inputs{land: []byte(`{"type":"FeatureCollection","features":[]}`)}
	text, err := os.ReadFile(c.Coast)
	if err != nil {
		return nil, fmt.Errorf(`reading the file that "coast" names: %w`, err)
	}
	parsed, err := coast.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.Coast, err)
	}
	in.founding = coast.NewLayout(parsed)
	if c.Land != "" {
		if in.land, err = ReadLand(c.Land); err != nil {
			return nil, err
		}
	}
	if c.Chart != "" {
		if err := checkChart(c.Chart); err != nil {
			return nil, err
		}
	}
	if c.SignIn != nil {
		if in.provider, err = signin.New(*c.SignIn); err != nil {
			return nil, err
		}
	}
	if in.credentials, err = readCredentials(c.Credentials); err != nil {
		return nil, err
	}
	if in.mutualTLS, err = pki.Mutual(c.TLS.Authority, c.TLS.Certificate, c.TLS.Key); err != nil {
		return nil, err
	}
	if in.authority, err = os.ReadFile(c.TLS.Authority); err != nil {
		return nil, err
	}
	switch {
	case !c.secure():
	case c.TLS.PublicCertificate != "":
		in.servingTLS, err = pki.Serving(c.TLS.PublicCertificate, c.TLS.PublicKey)
	default:
		in.servingTLS, err = pki.Serving(c.TLS.Certificate, c.TLS.Key)
	}
	return in, err
}

// ReadLand reads the GeoJSON that consoles draw as land.
func ReadLand(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the land: %w", err)
	}
	var object struct{ Type string }
	if json.Unmarshal(text, &object) != nil || object.Type == "" {
		return nil, fmt.Errorf("%s is not GeoJSON: give a FeatureCollection of the land's polygons, or leave the land out", path)
	}
	return text, nil
}

func readCredentials(path string) ([]credential.Credential, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf(`reading the file that "credentials" names: %w`, err)
	}
	var file Credentials
	if json.Unmarshal(text, &file) != nil || len(file.Credentials) == 0 {
		return nil, fmt.Errorf("%s holds no credentials: use the credentials.json that `coastpic init` wrote", path)
	}
	for _, c := range file.Credentials {
		if err := c.Check(); err != nil {
			return nil, fmt.Errorf("%s: credential %s: %w", path, c.ID, err)
		}
	}
	return file.Credentials, nil
}
