package api

import (
	"io"
	"strings"
)

// Verdict is what became of a report.
type Verdict string

// The verdicts.
const (
	Accepted  Verdict = "accepted"  // durably logged, and it counts
	Duplicate Verdict = "duplicate" // accepted before; it does not count again
	Conflict  Verdict = "conflict"  // its identity was accepted with other values, which stand
	Late      Verdict = "late"      // logged, never merged
	Invalid   Verdict = "invalid"   // unusable
	Retry     Verdict = "retry"     // outcome unknown: send it again
)

// Saved reports whether the report is in the log and counts.
func (v Verdict) Saved() bool { return v == Accepted || v == Duplicate }

// Acknowledgement is the answer to a scan.
type Acknowledgement struct {
	Counts  Counts    `json:"counts"`
	Refused []Refusal `json:"refused"` // every report that is not saved
	// Error says why the scan as a whole is unusable, if it is.
	Error string `json:"error,omitempty"`
	// ClockDoubtMs is how far the log's clock may be behind, while the nodes' clocks have leapt and nothing has borne that out.
	// The verdicts stand, but a report that was accepted may really have been late by as much.
	ClockDoubtMs int64 `json:"clock_doubt_ms,omitempty"`
	// CallsRefused says why the scan's calls for help raise no alert, if they do not.
	CallsRefused string `json:"calls_refused,omitempty"`
	// Vocabulary is the one that every sector understands.
	Vocabulary int64 `json:"vocabulary,omitempty"`
}

// Vocabulary is raised when a scan can say something that older clusters would misread.
const Vocabulary = LateFixesVocabulary

// The vocabularies. Each includes those before it.
const (
	ViaAISVocabulary      = 1 // labels that begin with ViaAIS, and calls of the kind SafetyText
	StatusCallsVocabulary = 2 // calls of the kinds AgroundCall and AdriftCall
	LateFixesVocabulary   = 3 // reports with FixMs
)

// Counts is the number of reports with each verdict.
type Counts struct {
	Accepted  int `json:"accepted"`
	Duplicate int `json:"duplicate"`
	Conflict  int `json:"conflict"`
	Late      int `json:"late"`
	Invalid   int `json:"invalid"`
	Retry     int `json:"retry"`
}

// Add adds other counts to these.
func (c *Counts) Add(other Counts) {
	theirs := other.fields()
	for i, count := range c.fields() {
		*count += *theirs[i]
	}
}

// Total is the number of reports.
func (c Counts) Total() int {
	return c.Accepted + c.Duplicate + c.Conflict + c.Late + c.Invalid + c.Retry
}

// Refusal says why one report is not saved.
type Refusal struct {
	Label   string  `json:"label"`
	Verdict Verdict `json:"verdict"`
	Reason  string  `json:"reason"`
}

// Add records the verdict on one report.
func (a *Acknowledgement) Add(label string, verdict Verdict, reason string) {
	switch verdict {
	case Accepted:
		a.Counts.Accepted++
	case Duplicate:
		a.Counts.Duplicate++
	case Conflict:
		a.Counts.Conflict++
	case Late:
		a.Counts.Late++
	case Invalid:
		a.Counts.Invalid++
	case Retry:
		a.Counts.Retry++
	}
	if !verdict.Saved() {
		a.Refused = append(a.Refused, Refusal{Label: shortened(label), Verdict: verdict, Reason: reason})
	}
}

// shortened cuts a label that is far too long to be valid, so that a refusal need not keep it or echo it.
func shortened(label string) string {
	const mostBytes = 4 * MaxTextBytes
	if len(label) <= mostBytes {
		return label
	}
	return strings.ToValidUTF8(strings.Clone(label[:mostBytes]), "")
}

// writeInPieces never holds a whole answer, which JSON's escapes can make six times the size of its labels.
func (a *Acknowledgement) writeInPieces(w io.Writer, b []byte, separator string, add func(*Refusal, []byte) []byte, tail []byte) error {
	const pieceBytes = 16 << 10
	for i := range a.Refused {
		if i > 0 {
			b = append(b, separator...)
		}
		if b = add(&a.Refused[i], b); len(b) >= pieceBytes {
			if _, err := w.Write(b); err != nil {
				return err
			}
			b = b[:0]
		}
	}
	_, err := w.Write(append(b, tail...))
	return err
}
