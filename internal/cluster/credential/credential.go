// Package credential says who may do what. A token is 256 random bits, so a plain SHA-256 is enough
// to store it: there is nothing to guess, and a slow hash would only hand attackers a way to burn CPU.
package credential

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"coastpic/api"
)

// Role is what a credential allows.
type Role string

// The roles.
const (
	Site     Role = "site"     // writes one site's reports, and reads nothing
	Console  Role = "console"  // reads, and writes nothing
	Operator Role = "operator" // reads, and acts on alerts, notes, zones and tracks
	Admin    Role = "admin"    // does all that an operator does, and changes sites, nodes and credentials
	Node     Role = "node"     // joins the bus and the logs; it is a key, and no token has it
)

// Credential is what the cluster knows about a token. It never holds the token itself.
type Credential struct {
	ID        string `json:"id"`
	Role      Role   `json:"role"`
	Site      string `json:"site,omitempty"`
	Name      string `json:"name,omitempty"`    // the holder's, as others see it beside what the holder did
	Subject   string `json:"subject,omitempty"` // the provider's id of the person, for a sign-in alone
	Note      string `json:"note,omitempty"`
	IssuedMs  int64  `json:"issued_ms,omitempty"`  // absent for those of set-up
	ExpiresMs int64  `json:"expires_ms,omitempty"` // never, if a hand-written file leaves it out
	Revoked   bool   `json:"revoked"`
	SHA256    string `json:"sha256,omitempty"`

	Scope  *api.Scope  `json:"scope,omitempty"`  // for the role Console alone
	Member *Membership `json:"member,omitempty"` // for the role Node alone
}

// Issued is a new credential with its token, which is shown this once.
type Issued struct {
	Credential
	Token string `json:"token"`
}

const (
	idDigits  = 12
	nameBytes = 128
)

// NewToken makes a secret.
func NewToken() string {
	var secret [32]byte
	_, _ = rand.Read(secret[:]) // it never fails
	return "cp_" + base64.RawURLEncoding.EncodeToString(secret[:])
}

// tokenText also finds a token that has been cut short, or whose underscore was escaped for a URL.
var tokenText = regexp.MustCompile(`cp(?:_|%5[Ff])(?:[\w-]|%[0-9A-Fa-f]{2}){32,}`)

// Redact replaces whatever looks like a token with its id.
func Redact(text string) string {
	return tokenText.ReplaceAllStringFunc(text, func(token string) string { return "(token " + hash(token)[:idDigits] + ")" })
}

// Of returns the credential that gives a token what is wanted.
func Of(token string, wanted Credential) Credential {
	sum := hash(token)
	wanted.ID, wanted.SHA256, wanted.Revoked = sum[:idDigits], sum, false
	return wanted
}

// Issue makes a token and its credential.
func Issue(wanted Credential, nowMs int64) Issued {
	token := NewToken()
	c := Of(token, wanted)
	c.IssuedMs, c.ExpiresMs = nowMs, cmp.Or(wanted.ExpiresMs, nowMs+Lifetime.Milliseconds())
	return Issued{c, token}
}

// IsSignIn reports whether a person got the credential through the sign-in provider.
func (c Credential) IsSignIn() bool { return c.Subject != "" }

// key is the same for a hash and for its id, which is all that the first version's lists give.
func (c Credential) key() string { return c.SHA256[:min(len(c.SHA256), idDigits)] }

// Check says what is wrong with the credential's role, site or name, if anything.
func (c Credential) Check() error {
	switch {
	case !slices.Contains([]Role{Site, Console, Operator, Admin}, c.Role):
		return fmt.Errorf("the role is %q: use site, console, operator or admin", c.Role)
	case len(c.Name) > nameBytes:
		return fmt.Errorf("the name has %d bytes: use at most %d", len(c.Name), nameBytes)
	case c.Scope != nil && c.Role != Console:
		return fmt.Errorf("a credential of role %s cannot have a scope: use the role console", c.Role)
	case c.Role == Site && c.Site == "":
		return errors.New("a site's credential must name its site")
	case c.Role != Site && c.Site != "":
		return fmt.Errorf("a credential of role %s belongs to no site: leave the site out", c.Role)
	}
	return nil
}

func hash(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}
