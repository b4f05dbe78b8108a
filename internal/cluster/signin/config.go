package signin

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"time"
)

// A sign-in outlasts a watch of twelve hours and its handover.
const defaultHours = 14

// Config is "sign_in" in a node's configuration.
type Config struct {
	Issuer           string   `json:"issuer"`
	ClientID         string   `json:"client_id"`
	ClientSecretFile string   `json:"client_secret_file,omitempty"` // none for a public client
	ClientSecretPost bool     `json:"client_secret_post,omitempty"` // the provider wants the secret in the form, and not by HTTP Basic
	Authority        string   `json:"authority,omitempty"`          // PEM, if the system does not trust the provider's certificate
	Scopes           []string `json:"scopes,omitempty"`             // asked for besides openid; profile and email if empty
	Hours            float64  `json:"hours,omitempty"`              // how long a sign-in lasts
	Roles
}

// Check says what is wrong with the configuration, if anything.
func (c Config) Check() error {
	issuer, err := url.Parse(c.Issuer)
	switch {
	case err != nil:
		return fmt.Errorf(`"issuer": %w`, err)
	case !private(issuer):
		return fmt.Errorf(`"issuer" is %q: give the provider's https address, exactly as its tokens name it`, c.Issuer)
	case c.ClientID == "":
		return errors.New(`"client_id" is missing: register the console with the provider, and give the id that it gets`)
	case len(c.Viewers)+len(c.Operators)+len(c.Administrators) == 0:
		return errors.New(`nobody could sign in: list groups under "viewers", "operators" or "administrators"`)
	case c.Hours < 0:
		return fmt.Errorf(`"hours" is negative: leave it out for %d`, defaultHours)
	}
	return nil
}

// Lifetime is how long a sign-in lasts.
func (c Config) Lifetime() time.Duration {
	return time.Duration(cmp.Or(c.Hours, defaultHours) * float64(time.Hour))
}

// private reports whether nobody else can read what is sent to an address.
func private(address *url.URL) bool {
	if address.Scheme == "http" {
		return address.Hostname() == "localhost" || net.ParseIP(address.Hostname()).IsLoopback()
	}
	return address.Scheme == "https"
}
