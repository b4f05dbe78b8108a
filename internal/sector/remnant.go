package sector

import (
	"io"

	"coastpic/api"
	"coastpic/internal/coast"
)

// A final's cut pins three of the tracker's memories: its own, the one that its step began with, and the live one. Each is 120 MB of
// a coast, and the collector marks it every time. So whatever outlasts the next live step takes only a part of the cut.

// Remnant is what is still asked of the newest final. It pins only that final's own memory.
type Remnant struct {
	TimeMs int64
	cut    *Cut
}

// Remnant is for a final.
func (c *Cut) Remnant() *Remnant {
	return &Remnant{c.TimeMs, &Cut{TimeMs: c.TimeMs, sites: c.sites, tracks: c.tracks, after: &state{sound: c.after.sound}}}
}

// Audit is the cut's.
func (r *Remnant) Audit() []api.SiteAudit { return r.cut.Audit() }

// Vessels is the cut's.
func (r *Remnant) Vessels() int { return r.cut.Vessels() }

// Seams is the cut's.
func (r *Remnant) Seams(layout *coast.Layout, id string) []Seam { return r.cut.Seams(layout, id) }

// SnapshotWriter returns a function that writes SnapshotBytes, once. It pins only the memories that it has yet to write.
func (c *Cut) SnapshotWriter() func(io.Writer) error {
	write := c.DigestingSnapshotWriter()
	return func(to io.Writer) error {
		_, err := write(to)
		return err
	}
}
