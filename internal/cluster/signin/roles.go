package signin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"coastpic/internal/cluster/credential"
)

// Roles says what the claims of an ID token make of a person.
type Roles struct {
	NameClaim  string `json:"name_claim,omitempty"`  // preferred_username if empty
	RolesClaim string `json:"roles_claim,omitempty"` // groups if empty; a.b is the claim b inside a
	// The values of RolesClaim that give each role. Someone with several gets the highest.
	Viewers        []string `json:"viewers,omitempty"`
	Operators      []string `json:"operators,omitempty"`
	Administrators []string `json:"administrators,omitempty"`
}

type claims map[string]any

// texts returns a claim that is a text or a list of them.
func (c claims) texts(name string) (texts []string) {
	switch value := c[name].(type) {
	case string:
		return []string{value}
	case []any:
		for _, item := range value {
			if text, ok := item.(string); ok {
				texts = append(texts, text)
			}
		}
		return texts
	}
	outer, inner, _ := strings.Cut(name, ".")
	if nested, ok := c[outer].(map[string]any); ok {
		return claims(nested).texts(inner)
	}
	return nil
}

// credentialFor returns what a person may have, or ErrNoRole.
func (r Roles) credentialFor(subject string, c claims) (credential.Credential, error) {
	name := cmp.Or(append(c.texts(cmp.Or(r.NameClaim, "preferred_username")), subject)...)
	rolesClaim := cmp.Or(r.RolesClaim, "groups")
	held := func(group string) bool { return slices.Contains(c.texts(rolesClaim), group) }
	person := credential.Credential{Name: name, Subject: subject}
	switch {
	case slices.ContainsFunc(r.Administrators, held):
		person.Role = credential.Admin
	case slices.ContainsFunc(r.Operators, held):
		person.Role = credential.Operator
	case slices.ContainsFunc(r.Viewers, held):
		person.Role = credential.Console
	default:
		return person, fmt.Errorf("%s %w: ask the administrator, who decides by the claim %q", name, ErrNoRole, rolesClaim)
	}
	return person, person.Check()
}
