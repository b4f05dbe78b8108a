// Package ais speaks the Automatic Identification System, as the VDM and VDO sentences of NMEA 0183 carry it.
package ais

import (
	"cmp"

	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
)

// Reader reads one feed, which may join many receivers.
type Reader struct {
	assembler assembler
	register  register
	withAids  bool
	nextMs    int64 // from a $PGHP, for the message that follows it
}

// NewReader returns a reader that has heard nothing. It passes over aids to navigation unless it is asked for them.
func NewReader(withAids bool) *Reader {
	return &Reader{withAids: withAids, assembler: assembler{partial: map[string]*partial{}}, register: register{vessels: map[uint32]*vessel{}}}
}

// Read takes one line. A message that changes a vessel's particulars gives its last fix again, with them.
func (r *Reader) Read(line []byte, arrivedMs int64) ([]fix.Fix, error) {
	announcedMs := r.nextMs
	r.nextMs = 0
	s, err := nmea.Parse(line)
	switch {
	case err != nil:
		return nil, err
	case s.Talker == "P" && s.Type == "GHP" && s.Field(0) == "1":
		r.nextMs, err = gatehouseMs(&s)
		return nil, err
	case s.Type != "VDM" && s.Type != "VDO":
		return nil, nil
	}
	stampedMs, err := stampMs(&s)
	if err != nil {
		return nil, err
	}
	message, sentMs, err := r.assembler.add(&s, cmp.Or(stampedMs, announcedMs, arrivedMs))
	if message == nil || err != nil {
		return nil, err
	}
	if wanted, err := message.wanted(r.withAids); !wanted {
		return nil, err
	}
	if sentMs == fix.Untimed {
		return nil, fix.ErrUntimed
	}
	return r.register.hear(*message, sentMs), nil
}

// ForgetTimes keeps the vessels' particulars, but gives no position again that came before now.
func (r *Reader) ForgetTimes() {
	r.register.prunedMs = 0
	for _, v := range r.register.vessels {
		for i := range v.holders {
			v.holders[i].mistimed = true
		}
	}
}
