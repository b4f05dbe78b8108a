package node

import (
	"encoding/json"
	"fmt"
	"os"

	"coastpic/internal/cluster/bucket"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/pki"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/cluster/signin"
	"coastpic/internal/coast"
)

// inputs is the content of the files that a configuration names.
type inputs struct {
	coastFile   coast.Coast
	coastFlaw   error // why a new cluster would refuse the coast file
	land        []byte
	credentials []credential.Credential
	authority   []byte           // PEM
	identity    *pki.Identity    // towards the other nodes
	public      *pki.Identity    // towards sites and consoles, which may be the same
	provider    *signin.Provider // nil without "sign_in"
	store       bucket.Bucket    // nil without "archive"
}

func readInputs(c settings.Node) (*inputs, error) {
	in := &inputs{land: []byte(`{"type":"FeatureCollection","features":[]}`)}
	text, err := os.ReadFile(c.Coast)
	if err != nil {
		return nil, fmt.Errorf(`reading the file that "coast" names: %w`, err)
	}
	in.coastFile, in.coastFlaw, err = coast.ParseStored(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.Coast, err)
	}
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
	if c.RunsSectors() {
		in.store, err = c.Archive.Open()
		if err != nil {
			return nil, err
		}
	}
	if in.credentials, err = readCredentials(c.Credentials); err != nil {
		return nil, err
	}
	return in, in.readCertificates(c.TLS)
}

func (in *inputs) readCertificates(files settings.TLS) error {
	trust, err := pki.Trusting(files.Authority)
	if err != nil {
		return err
	}
	if in.authority, err = os.ReadFile(files.Authority); err != nil {
		return err
	}
	if in.identity, err = pki.ReadIdentity(files.Certificate, files.Key, trust.RootCAs); err != nil {
		return err
	}
	if in.public = in.identity; files.PublicCertificate != "" {
		in.public, err = pki.ReadIdentity(files.PublicCertificate, files.PublicKey, nil)
	}
	return err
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
