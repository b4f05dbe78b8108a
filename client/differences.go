package client

import (
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/api/compact"
)

// bases is the parts that one node has lately answered, and so holds.
type bases struct {
	mu        sync.Mutex
	held      []*base // in the order of their answers
	sentBytes int     // of the node's memory, by all the parts that have set out for it
	lostAt    time.Time
	// Until these, what is in front of the node, such as a proxy, is taken to spread requests over several, or to refuse their encoding.
	spreadUntil, refusedUntil time.Time
}

type base struct {
	*compact.Part
	setOutAt  time.Time
	sentBytes int
}

// difference is one attempt at sending a scan as differences.
type difference struct {
	body     []byte
	base     // that the scan will be
	hasBases bool
}

// encode returns nil unless the scan's reports are rounded.
func (b *bases) encode(scan *api.Scan) *difference {
	if len(scan.Tracks) == 0 || !compact.IsRounded(&scan.Tracks[0], scan.TimeMs) {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Now().Before(b.refusedUntil) {
		return nil
	}
	b.held = slices.DeleteFunc(b.held, func(old *base) bool { // the node must still hold it when this scan arrives
		return time.Since(old.setOutAt) > compact.BasesKeptFor-tooSlow || b.sentBytes-old.sentBytes > compact.BasesBytes*3/4
	})
	held := make([]*compact.Part, len(b.held))
	for k, old := range b.held {
		held[k] = old.Part
	}
	held = compact.ChooseBases(scan, held)
	d := &difference{hasBases: len(held) > 0}
	d.body, d.Part = compact.EncodePart(scan, held)
	if d.Part == nil {
		return nil
	}
	return d
}

func (b *bases) noteSettingOut(d *difference) {
	b.mu.Lock()
	defer b.mu.Unlock()
	d.setOutAt, d.sentBytes = time.Now(), b.sentBytes
	b.sentBytes += d.Bytes()
}

// noteAnswer reports whether the scan should go again at once, in another form.
func (b *bases) noteAnswer(d *difference, err error) (again bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	refusal, refused := errors.AsType[*StatusError](err)
	switch now := time.Now(); {
	case err == nil && now.After(b.spreadUntil) && !d.setOutAt.Before(b.lostAt):
		b.held = append(b.held, &d.base)
	case refused && refusal.Status == http.StatusPreconditionFailed && d.hasBases:
		if d.setOutAt.After(b.lostAt) {
			if now.Sub(b.lostAt) < slowFor { // once is a restart
				b.spreadUntil = now.Add(10 * slowFor)
			}
			b.held, b.lostAt = nil, now
		}
		return true
	case lasting(err) && (refusal.Status == http.StatusUnsupportedMediaType || !inNodesWords(err)):
		b.refusedUntil = now.Add(slowFor)
		return true
	}
	return false
}
