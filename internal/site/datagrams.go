package site

import (
	"bytes"
	"net/netip"
	"regexp"
	"slices"

	"coastpic/internal/formats/nmea"
)

// sentencesHeader begins each datagram of sentences in IEC 61162-450.
var sentencesHeader = []byte("UdPbC\x00")

// datagrams cuts those of any number of senders into frames. A serial server sends whatever it has, so a line may be cut anywhere.
// Other senders put whole sentences in each, often with no line ending.
type datagrams struct {
	*agent
	senders map[netip.AddrPort]*sender
}

type sender struct {
	tail      []byte // a line that has not ended
	tailMs    int64
	cuts      bool // it has cut a sentence, so only a line ending shows that one is whole
	endsLines bool // it has sent a line ending. Until then, one that does not come is not awaited again
}

func (d *datagrams) take(from netip.AddrPort, datagram []byte, nowMs int64, deliver func([]byte)) {
	if d.Format.text {
		d.endOverdue(nowMs, deliver)
		datagram = d.sender(from, deliver).join(bytes.TrimPrefix(datagram, sentencesHeader), nowMs)
	}
	_ = d.cut(bytes.NewReader(datagram), deliver) // memory cannot fail to be read
}

// endOverdue hands over the whole sentences whose endings have not come in time.
func (d *datagrams) endOverdue(nowMs int64, deliver func([]byte)) {
	for _, s := range d.senders {
		if nowMs-s.tailMs > endingWithin.Milliseconds() && endOfSentence.Match(s.tail) {
			s.end(deliver)
		}
	}
}

func (s *sender) end(deliver func([]byte)) {
	if s.endsLines {
		s.tail = slices.Concat(s.tail, []byte(cutShort))
	}
	deliver(s.tail)
	s.tail, s.cuts = nil, s.cuts && s.endsLines
}

func (d *datagrams) sender(from netip.AddrPort, deliver func([]byte)) *sender {
	const mostSenders = 256
	if d.senders[from] != nil {
		return d.senders[from]
	}
	if d.senders == nil || len(d.senders) >= mostSenders {
		for _, s := range d.senders {
			if len(s.tail) > 0 {
				s.end(deliver)
			}
		}
		d.senders = map[netip.AddrPort]*sender{}
	}
	d.senders[from] = &sender{}
	return d.senders[from]
}

// join returns the lines that are whole once a datagram has come.
func (s *sender) join(datagram []byte, nowMs int64) []byte {
	restWithinMs := endingWithin.Milliseconds()
	text := slices.Concat(s.tail, datagram)
	s.endsLines = s.endsLines || bytes.ContainsAny(datagram, lineEndings)
	switch {
	case len(s.tail) == 0:
	case nowMs-s.tailMs <= restWithinMs && isSentence(firstLine(text)) && !isSentence(s.tail):
		s.cuts = true
	case nowMs-s.tailMs > restWithinMs || isSentence(firstLine(datagram)): // the rest is lost
		text = slices.Concat(s.tail, []byte{'\n'}, datagram)
		s.cuts = s.cuts && s.endsLines
	}
	var last tail
	last.add(text)
	ended := len(text) - len(last.text)
	s.tail, s.tailMs = text[ended:], nowMs
	if !s.cuts && (isSentence(last.text) || bytes.ContainsFunc(nmea.TrimNoise(last.text), nmea.IsNoise)) {
		ended, s.tail = len(text), possibleCallIn(last.text)
	}
	return text[:ended]
}

// begunSentence matches the start of one that has no checksum yet.
var begunSentence = regexp.MustCompile(`[!$][ -#%-)+-~]{0,200}(\*[0-9A-Fa-f]?)?$`)

// possibleCallIn returns the sentence that has only begun at the end of a line, or nil. It may have lost a tag block with its time,
// so it is marked as damaged, and then only a call for help is heeded.
func possibleCallIn(line []byte) []byte {
	if begun := begunSentence.Find(line); begun != nil {
		return slices.Concat([]byte("?"), begun)
	}
	return nil
}

func firstLine(text []byte) []byte {
	if end := bytes.IndexAny(text, lineEndings); end >= 0 {
		return text[:end]
	}
	return text
}

func isSentence(line []byte) bool {
	_, err := nmea.Parse(line)
	return err == nil
}
