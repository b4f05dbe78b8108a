package catalogue

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// Hash is the first half of a SHA-256. The zero value is unknown.
type Hash [16]byte

// HashOf returns zero for no content.
func HashOf(content []byte) Hash {
	if len(content) == 0 {
		return Hash{}
	}
	sum := sha256.Sum256(content)
	return Hash(sum[:len(Hash{})])
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

func (h Hash) mayEqual(other Hash) bool { return h == other || h == Hash{} || other == Hash{} }

// Stretch describes the files of some seconds of a log, by what they hold and not by their bytes: each replica keeps its own snapshot in them.
// If no seal of it could be read, it has only its StartMs.
type Stretch struct {
	StartMs          int64 // its name
	PreviousMs       int64 // that of the stretch before it; 0 at the start of the log
	BeginMs, ClockMs int64 // the log's clock at its first record, and at its last
	First, Last      uint64
	AfterLoss        bool // the records between it and the stretch before were lost on every node
	// These tell its records, and those of the stretch before, from any other log's. The earliest releases left them unknown.
	Records, PreviousRecords Hash

	// Rules have computed from it a last final, of FinalMs, with the digest Final. All before that final has left its mark on it.
	Rules   Hash
	FinalMs int64
	Final   Hash
}

// Known reports whether more is known of the stretch than its name.
func (s Stretch) Known() bool { return s.Last != 0 }

// ID names the stretch's records, whichever log they are of.
func (s Stretch) ID() Hash {
	return HashOf(fmt.Append(nil, s.StartMs, s.BeginMs, s.ClockMs, s.First, s.Last, s.Records))
}

// SameRecords reports whether two stretches are one part of one log.
func (s Stretch) SameRecords(other Stretch) bool {
	return s.StartMs == other.StartMs && s.BeginMs == other.BeginMs && s.ClockMs == other.ClockMs &&
		s.First == other.First && s.Last == other.Last && s.Records.mayEqual(other.Records)
}

// Disputes reports whether the same rules have given different pictures.
func (s Stretch) Disputes(other Stretch) bool {
	return s.Rules == other.Rules && s.FinalMs == other.FinalMs && !s.Final.mayEqual(other.Final)
}

// Admits reports whether some files may stand as a copy of the stretch.
func (s Stretch) Admits(files Stretch) bool {
	if !s.Known() {
		return s.StartMs == files.StartMs
	}
	return s.SameRecords(files) && !s.Disputes(files)
}

// CanFollow reports whether a stretch that starts earlier can be of the same history. Across a gap, only sequences can tell.
func (s Stretch) CanFollow(earlier Stretch) bool {
	switch {
	case s.AfterLoss, s.PreviousMs > earlier.StartMs:
		return earlier.Last < s.First
	case s.PreviousMs < earlier.StartMs:
		return false
	}
	return earlier.Last+1 == s.First && s.PreviousRecords.mayEqual(earlier.Records)
}

// Uncomputed returns the stretch without its result, so that it admits any copy of its records.
func (s Stretch) Uncomputed() Stretch {
	s.Rules, s.FinalMs, s.Final = Hash{}, 0, Hash{}
	return s
}
