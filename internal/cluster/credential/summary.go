package credential

import "hash/fnv"

// summary lets two nodes find where their tables differ without sending them: it has a sum for each part.
type summary [64]uint64

// shared reports whether every node should have the credential. The good tokens of set-up are each node's own.
func (c Credential) shared() bool { return c.IssuedMs != 0 || c.Revoked }

func (c Credential) fingerprint() (part int, sum uint64) {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(c.key())) // it never fails
	sum = hash.Sum64()
	part = int(sum >> 32 % uint64(len(summary{})))
	if c.Revoked {
		sum = ^sum
	}
	return part, sum
}

// summary leaves out the sign-ins that have expired, which nodes forget at different times.
func (t *Table) summary(nowMs int64) (s summary) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, e := range t.byKey {
		if e.shared() && !e.lapsed(nowMs) {
			part, sum := e.fingerprint()
			s[part] += sum
		}
	}
	return s
}

// differing returns the credentials in the parts where another table's summary is not this one's.
func (t *Table) differing(theirs summary, nowMs int64) []Credential {
	own := t.summary(nowMs)
	if own == theirs {
		return nil
	}
	return t.list(func(e *entry) bool {
		part, _ := e.fingerprint()
		return e.shared() && !e.lapsed(nowMs) && own[part] != theirs[part]
	})
}
