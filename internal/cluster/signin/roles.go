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
	// Keycloak gives a group's path, such as /watch-officers.
	groups := c.texts(rolesClaim)
	held := func(group string) bool { return slices.Contains(groups, group) || slices.Contains(groups, "/"+group) }
	person := credential.Credential{Name: name, Subject: subject}
	switch {
	case slices.ContainsFunc(r.Administrators, held):
		person.Role = credential.Admin
	case slices.ContainsFunc(r.Operators, held):
		person.Role = credential.Operator
	case slices.ContainsFunc(r.Viewers, held):
		person.Role = credential.Console
	default:
		return person, fmt.Errorf("%s %w: ask the administrator, who decides by the claim %q. %s", name, ErrNoRole, rolesClaim, c.describe(rolesClaim))
	}
	return person, person.Check()
}

// describe says what came in a claim, for an administrator to compare with the configuration.
func (c claims) describe(name string) string {
	switch texts := c.texts(name); {
	case len(texts) > 0:
		return fmt.Sprintf("The provider gave: %.1000s", strings.Join(texts, ", "))
	case len(c.texts("_claim_names."+name)) > 0 || c["hasgroups"] != nil: // Entra's marks, for over 200 groups
		return `The provider left it out, as this person is in too many groups: have it send only those assigned to the application, or use application roles and "roles_claim: roles"`
	}
	return "The provider gave none"
}
