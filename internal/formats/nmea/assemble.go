package nmea

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"coastpic/internal/formats/fix"
)

// PartsWithinSentences is how closely the parts of a message follow each other. After that the rest is lost,
// and its sequence number, a single digit, may be another message's.
const PartsWithinSentences = 100

// Assembler joins the sentences of a long message. Those of several stations may be interleaved.
type Assembler struct {
	sentences int // seen so far
	partial   map[string]*partial
}

type partial struct {
	payload string
	parts   uint64
	heard   int   // the count of sentences at its last part
	sentMs  int64 // of the first part: often only that has a time
}

// ErrLostPart is for a sentence that continues no message.
var ErrLostPart = fmt.Errorf("%w: an earlier part of this message is missing", fix.ErrFragment)

// Add returns a message when its last part comes, with the time of its first.
func (a *Assembler) Add(s *Sentence, sentMs int64) (message *Bits, firstSentMs int64, err error) {
	payloadField, mostParts := 4, uint64(9)
	if s.Type == "TTD" { // which names no radio channel
		payloadField, mostParts = 3, 0xFF
	}
	total, totalErr := strconv.ParseUint(s.Field(0), 16, 8)
	number, numberErr := strconv.ParseUint(s.Field(1), 16, 8)
	fillBits, fillErr := strconv.ParseUint(s.Field(payloadField+1), 10, 3)
	if errors.Join(totalErr, numberErr, fillErr) != nil || number < 1 || number > total || total > mostParts {
		return nil, 0, fmt.Errorf("part %q of %q with %q fill bits makes no sense", s.Field(1), s.Field(0), s.Field(5))
	}
	a.forgetLost()
	key := messageKey(s, s.Fields[2:payloadField])
	if number > 1 {
		key = a.continued(key, number)
	}
	p := a.partial[key]
	delete(a.partial, key)
	if number == 1 {
		p = &partial{sentMs: sentMs}
	} else if p == nil || p.parts != number-1 {
		return nil, 0, ErrLostPart
	}
	p.payload, p.parts, p.heard = p.payload+s.Field(payloadField), number, a.sentences
	if number < total {
		a.partial[key] = p
		return nil, 0, nil
	}
	whole, err := Unarmour(p.payload, int(fillBits))
	return &whole, p.sentMs, err
}

// continued returns the key of the message that a later part belongs to. One that names no station continues the only message that fits.
func (a *Assembler) continued(key string, number uint64) string {
	if a.partial[key] != nil || !strings.HasPrefix(key, ",") {
		return key
	}
	var fitting []string
	for open, p := range a.partial {
		if strings.HasSuffix(open, key) && p.parts == number-1 {
			fitting = append(fitting, open)
		}
	}
	if len(fitting) != 1 {
		return key
	}
	return fitting[0]
}

func (a *Assembler) forgetLost() {
	if a.sentences++; a.partial == nil {
		a.partial = map[string]*partial{}
	}
	for key, p := range a.partial {
		if a.sentences-p.heard > PartsWithinSentences {
			delete(a.partial, key)
		}
	}
}

// messageKey is the same for all the parts of a message.
func messageKey(s *Sentence, ids []string) string {
	station := s.Tags["s"]
	if group := s.Tags["g"]; group != "" { // "part-parts-id"; only the first part need name the station
		station = group[strings.LastIndexByte(group, '-')+1:]
	}
	for name, id := range s.Tags { // NMEA 4.00 writes the same as "1G2:id"
		if strings.Trim(name, "0123456789") == "G" {
			station = id
		}
	}
	return strings.Join(append([]string{station, s.Talker, s.Type, s.Field(0)}, ids...), ",")
}
