package offline

import (
	"errors"
	"io"
	"slices"

	"coastpic/internal/sector"
)

// Offline, mail is never late. In a cluster it can be, and a sector's finals then differ from there on. But they depend only on
// the accepted reports and on what the sector heard, which its log has. Given that, a run makes the cluster's finals to the byte.

// MailExport returns each line of a region's GET /v1/regions/R/mail in turn, and then io.EOF.
type MailExport func() (*sector.Logged, error)

type export struct {
	region int
	read   MailExport
	next   *sector.Logged // that has been read, and is not yet due
	ended  bool
}

func (r *Run) sectorOf(e *export) int { return r.layout.Regions[e.region].Sector }

func (r *Run) hasExport(index int) bool {
	return slices.ContainsFunc(r.exports, func(e *export) bool { return r.sectorOf(e) == index })
}

// advance moves the clock forward, through the exports' lines from before a time. Two regions of one sector have the same
// lines, which does no harm: a sector knows a repeat.
func (r *Run) advance(toMs int64) error {
	for {
		e, err := r.earliestExport()
		if err != nil {
			return err
		} else if e == nil || e.next.LoggedMs >= toMs {
			return r.tickTo(toMs)
		}
		if err := r.tickTo(e.next.LoggedMs); err != nil {
			return err
		}
		if e.next.Act != nil {
			r.act(r.sectorOf(e), e.next.Act)
		} else {
			r.apply(r.sectorOf(e), sector.Record{Mail: e.next.Mail, Scan: e.next.Scan})
		}
		e.next = nil
	}
}

// earliestExport returns the one whose line is next, or nil if all have ended.
func (r *Run) earliestExport() (earliest *export, err error) {
	for _, e := range r.exports {
		if e.next == nil && !e.ended {
			e.next, err = e.read()
			if e.ended = errors.Is(err, io.EOF); err != nil && !e.ended {
				return nil, err
			}
		}
		if !e.ended && (earliest == nil || e.next.LoggedMs < earliest.next.LoggedMs) {
			earliest = e
		}
	}
	return earliest, nil
}

// timeOutExports lets a sector go on after the end of its export, as it would if its neighbours had died then.
func (r *Run) timeOutExports() {
	for _, e := range r.exports {
		index := r.sectorOf(e)
		goesOn := slices.ContainsFunc(r.exports, func(other *export) bool { return r.sectorOf(other) == index && !other.ended })
		if timeouts := r.sectors[index].Wait().Timeouts(r.clockMs); !goesOn && timeouts != nil {
			r.apply(index, sector.Record{Mail: &sector.Mail{Timeouts: timeouts}})
		}
	}
}

// waitsForExport reports whether a final of the recording needs more of an export.
func (r *Run) waitsForExport() bool {
	return len(r.exports) > 0 && slices.ContainsFunc(r.post, func(p *post) bool { return len(p.held) > 0 && p.held[0].TimeMs <= r.LastSecondMs() })
}
