package catalogue

import "slices"

// Doubt is a run of listed stretches that are unverified: no two replicas are known to have computed the same pictures from them.
// A sector with one replica has no doubts, since nothing could ever end them.
type Doubt struct {
	FromMs     int64  `json:"from_ms"` // of the log's clock
	ToMs       int64  `json:"to_ms"`
	First      uint64 `json:"-"`
	Last       uint64 `json:"-"`
	ComputedBy string `json:"computed_by,omitempty"`
	DisputedBy string `json:"disputed_by,omitempty"` // a replica that has computed other pictures
	Outvoted   bool   `json:"outvoted,omitempty"`    // and so has another
}

// Checked says that a replica has computed a listed stretch for itself.
type Checked struct {
	Stretch
	Agrees bool
}

// Awaits reports whether a check by some replica would be news.
func (d Doubt) Awaits(node string) bool {
	return node != d.ComputedBy && node != d.DisputedBy && !d.Outvoted
}

func (c *Catalogue) doubt(o Offer) {
	d := Doubt{FromMs: o.StartMs, ToMs: o.ClockMs, First: o.First, Last: o.Last}
	if len(o.ComputedBy) > 0 {
		d.ComputedBy = o.ComputedBy[0]
	}
	if n := len(c.Doubts); n > 0 {
		if run := &c.Doubts[n-1]; run.Last+1 == d.First && run.ComputedBy == d.ComputedBy && run.DisputedBy == "" {
			run.ToMs, run.Last = d.ToMs, d.Last
			return
		}
	}
	c.Doubts = append(c.Doubts, d)
}

// check takes a stretch out of its run. Two that agree with it end the doubt, and two that differ outvote it.
func (c *Catalogue) check(node string, s Checked) {
	at := slices.IndexFunc(c.Doubts, func(d Doubt) bool { return d.First <= s.First && s.Last <= d.Last && d.Awaits(node) })
	if at < 0 {
		return
	}
	before, own, after := c.Doubts[at], c.Doubts[at], c.Doubts[at]
	before.ToMs, before.Last = s.StartMs-1, s.First-1
	own.FromMs, own.ToMs, own.First, own.Last = s.StartMs, s.ClockMs, s.First, s.Last
	after.FromMs, after.First = s.ClockMs+1, s.Last+1
	parts := []*Doubt{&before, &own, &after}
	switch {
	case s.Agrees && own.ComputedBy == "":
		own.ComputedBy = node
	case s.Agrees:
		parts = []*Doubt{&before, &after}
	case own.DisputedBy == "":
		own.DisputedBy = node
	default:
		own.Outvoted = true
	}
	var left []Doubt
	for _, d := range parts {
		if d.First <= d.Last {
			left = append(left, *d)
		}
	}
	c.Doubts = slices.Replace(c.Doubts, at, at+1, left...)
}
