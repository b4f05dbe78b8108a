// Package logbook keeps who signed in, was refused, exported, or changed anything. Its entries are records in
// a log of their own, so they outlive any minority of the nodes, and the oldest go after 400 days.
package logbook

import (
	"context"
	"strings"

	"coastpic/internal/cluster/credential"
)

// Kind is what an entry is about.
type Kind string

// The kinds.
const (
	SignIn  Kind = "sign-in"
	Refusal Kind = "refusal"
	Export  Kind = "export"
	Change  Kind = "change" // asked for: its status says whether it was made
)

// Entry is one request, or the first of several that came too fast for an entry each.
type Entry struct {
	TimeMs     int64  `json:"time_ms"`
	Kind       Kind   `json:"kind"`
	Who        string `json:"who,omitempty"`        // empty for a stranger
	Credential string `json:"credential,omitempty"` // its id
	From       string `json:"from"`                 // an IP address
	Node       string `json:"node"`
	Request    string `json:"request"` // the method, path and query
	Status     int    `json:"status"`
	Detail     string `json:"detail,omitempty"`
	Count      int    `json:"count"`
	UntilMs    int64  `json:"until_ms,omitempty"` // of the last, if there were several

	holder string // whose ration it takes
}

// textBytes bounds each text that a client chooses.
const textBytes = 400

// clip also takes out any token that was sent by mistake.
func clip(text string) string {
	text = credential.Redact(text)
	return strings.ToValidUTF8(text[:min(len(text), textBytes)], "")
}

type entryKey struct{}

// Attribute says whose a request is. Like Describe, it must come before the answer.
func Attribute(request context.Context, c credential.Credential) {
	if e, watched := request.Value(entryKey{}).(*Entry); watched && c.ID != "" {
		e.Who, e.Credential, e.holder = c.Who(), c.ID, c.Holder()
	}
}

// Describe says what a request did, where its path and body do not.
func Describe(request context.Context, detail string) {
	if e, watched := request.Value(entryKey{}).(*Entry); watched {
		e.Detail = detail
	}
}
