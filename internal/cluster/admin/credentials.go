package admin

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"coastpic/internal/cluster/credential"
)

// PrintCredentials prints a list of credentials.
func PrintCredentials(out io.Writer, credentials []credential.Credential, nowMs int64) {
	var rows []string
	for _, c := range credentials {
		rows = append(rows, strings.Join([]string{
			c.ID, Printable(roleOf(c)), Printable(cmp.Or(c.Site, c.Name, "-")), stateOf(c, nowMs),
			clockOrDash(c.IssuedMs), clockOrDash(c.ExpiresMs), Printable(c.Note),
		}, "\t"))
	}
	printTable(out, "ID\tROLE\tHOLDER\tSTATE\tISSUED\tEXPIRES\tNOTE", rows)
}

// PrintExpiring warns of tokens and certificates that have expired, or soon will.
func PrintExpiring(out io.Writer, credentials []credential.Credential, nowMs int64) {
	var expiriesMs []int64
	for _, c := range credentials {
		switch {
		case !c.NeedsReplacing(nowMs):
		case c.Role == credential.Node:
			fmt.Fprintf(out, "WARNING: certificate %s of node %s ends at %s. Renew it with `coastpic init`, and revoke it.\n", c.ID, c.Name, clock(c.ExpiresMs))
		default:
			expiriesMs = append(expiriesMs, c.ExpiresMs)
		}
	}
	if len(expiriesMs) > 0 {
		fmt.Fprintf(out, "WARNING: tokens to replace and revoke: %d, the first by %s. `coastpic credential list` names them.\n",
			len(expiriesMs), clock(slices.Min(expiriesMs)))
	}
}

func roleOf(c credential.Credential) string {
	if c.Scope == nil {
		return string(c.Role)
	}
	return fmt.Sprintf("%s (zones %v, hide %v, sources %t)", c.Role, c.Scope.Zones, c.Scope.Hide, c.Scope.Sources)
}

func stateOf(c credential.Credential, nowMs int64) string {
	switch {
	case c.Revoked:
		return "revoked"
	case c.Expired(nowMs):
		return "expired"
	case c.NeedsReplacing(nowMs):
		return "EXPIRING"
	case c.IsSignIn():
		return "signed in"
	}
	return "valid"
}

func clockOrDash(ms int64) string {
	if ms == 0 {
		return "-"
	}
	return clock(ms)
}
