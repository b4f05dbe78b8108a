// Package ais speaks the Automatic Identification System, as the VDM and VDO sentences of NMEA 0183 carry it, or as archives tabulate it.
package ais

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/formats/accuracy"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
)

// Reader reads one feed, which may join many receivers.
type Reader struct {
	register
	// StampsMustFit says that the caller refuses a fix that is not current when it comes, and does not shift it to its own clock.
	StampsMustFit bool
	// OnHeader, unless it is nil, is told which of a table's columns are read, and which are not.
	OnHeader func(used, unused []string)

	assembler nmea.Assembler
	withAids  bool
	table     *table // nil until a header has come
	refusal   error  // of that header, which then stands for each of its rows
	nextMs    int64  // from a $PGHP, for the message that follows it
}

// NewReader returns a reader that has heard nothing. It passes over aids to navigation unless it is asked for them.
func NewReader(withAids bool) *Reader {
	return &Reader{withAids: withAids}
}

// Read takes one line. A message that changes a vessel's particulars gives its last fix again, with them.
func (r *Reader) Read(line []byte, arrivedMs int64) ([]fix.Fix, error) {
	announcedMs := r.nextMs
	if r.nextMs, r.nowMs = 0, fix.Untimed; r.StampsMustFit {
		r.nowMs = arrivedMs
	}
	s, err := nmea.Parse(line)
	switch {
	case err != nil:
		return r.readTable(line, err)
	case isGatehouseTime(&s):
		r.nextMs, err = gatehouseMs(&s)
		return nil, err
	case accuracy.Is(&s):
		return nil, r.accuracies.Hear(&s)
	case s.Type != "VDM" && s.Type != "VDO":
		return nil, nil
	}
	stampedMs, err := s.ReceivedMs()
	if err != nil {
		return nil, err
	}
	whole, stampedMs, err := r.assembler.Add(&s, cmp.Or(stampedMs, announcedMs))
	if whole == nil || err != nil {
		return nil, err
	}
	message := bits{*whole}
	if wanted, err := message.wanted(r.withAids); !wanted {
		if err == nil && message.isOfAid() {
			r.Omit(fix.Unreal)
		}
		return nil, err
	}
	sentMs := cmp.Or(stampedMs, arrivedMs)
	if sentMs == fix.Untimed {
		return nil, fix.ErrUntimed
	}
	fixes := r.hear(message.sender(), message, sentMs)
	for i := range fixes {
		fixes[i].SentMs, fixes[i].ByArrival = sentMs, stampedMs == 0
	}
	return fixes, nil
}

// readTable takes a line that is no sentence, for the reason given.
func (r *Reader) readTable(line []byte, noSentence error) ([]fix.Fix, error) {
	if t, err := readHeader(string(line)); t != nil || err != nil {
		if err == nil && r.OnHeader != nil && (r.table == nil || !slices.Equal(t.headings, r.table.headings)) {
			r.OnHeader(t.usage())
		}
		r.table, r.refusal = t, err
		return nil, err
	}
	if r.table == nil || r.refusal != nil {
		return nil, cmp.Or(r.refusal, noSentence)
	}
	row, err := r.table.read(string(line))
	if row == nil {
		return nil, err
	}
	r.Omissions[fix.Unreadable].Add(int64(row.unreadable))
	if row.ashore {
		return nil, nil
	}
	if isAid(row.number) && !r.withAids {
		r.Omit(fix.Unreal)
		return nil, nil
	}
	var fixes []fix.Fix
	if err == nil {
		fixes = r.hear(row.number, row, row.timeMs)
	}
	if len(fixes) == 0 && row.asksForHelp() && (err != nil || !row.at.known()) {
		nowhere := api.State{Lat: 91, Lon: 181}
		fixes = []fix.Fix{{Report: api.Report{State: nowhere, MMSI: row.number, Status: row.at.status}, TimeMs: row.timeMs, OnlyCalls: true}}
	}
	for i := range fixes {
		fixes[i].SentMs = row.timeMs
	}
	return fixes, err
}

// ForgetTimes keeps the vessels' particulars, but gives no position again that came before now.
func (r *Reader) ForgetTimes() {
	r.prunedMs = 0
	for _, v := range r.vessels {
		for i := range v.holders {
			v.holders[i].mistimed, v.holders[i].marks = true, nil
		}
	}
}
