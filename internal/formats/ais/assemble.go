package ais

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
)

const (
	// The parts of a message follow each other closely. This many sentences later, the rest is lost,
	// and its sequence number, a single digit, may be another message's.
	partsWithinSentences = 100
	mostParts            = 9
)

// assembler joins the sentences of a long message. Those of several stations may be interleaved.
type assembler struct {
	sentences int // seen so far
	partial   map[string]*partial
}

type partial struct {
	payload      string
	parts, began int
	sentMs       int64 // of the first part: often only that has a time
}

var errLostPart = fmt.Errorf("%w: an earlier part of this message is missing", fix.ErrFragment)

// add returns a message when its last part comes, with the time of its first.
func (a *assembler) add(s *nmea.Sentence, sentMs int64) (message *bits, firstSentMs int64, err error) {
	total, totalErr := strconv.Atoi(s.Field(0))
	number, numberErr := strconv.Atoi(s.Field(1))
	fillBits, fillErr := strconv.ParseUint(s.Field(5), 10, 3)
	if errors.Join(totalErr, numberErr, fillErr) != nil || number < 1 || number > total || total > mostParts {
		return nil, 0, fmt.Errorf("part %q of %q with %q fill bits makes no sense", s.Field(1), s.Field(0), s.Field(5))
	}
	a.forgetLost()
	key := messageKey(s)
	p := a.partial[key]
	delete(a.partial, key)
	if number == 1 {
		p = &partial{began: a.sentences, sentMs: sentMs}
	} else if p == nil || p.parts != number-1 {
		return nil, 0, errLostPart
	}
	p.payload, p.parts = p.payload+s.Field(4), number
	if number < total {
		a.partial[key] = p
		return nil, 0, nil
	}
	whole, err := unarmour(p.payload, int(fillBits))
	return &whole, p.sentMs, err
}

func (a *assembler) forgetLost() {
	if a.sentences++; a.partial == nil {
		a.partial = map[string]*partial{}
	}
	for key, p := range a.partial {
		if a.sentences-p.began > partsWithinSentences {
			delete(a.partial, key)
		}
	}
}

// messageKey is the same for all the parts of a message.
func messageKey(s *nmea.Sentence) string {
	station := s.Tags["s"]
	if group := s.Tags["g"]; group != "" { // "part-parts-id"; only the first part need name the station
		station = group[strings.LastIndexByte(group, '-')+1:]
	}
	for name, id := range s.Tags { // NMEA 4.00 writes the same as "1G2:id"
		if strings.Trim(name, "0123456789") == "G" {
			station = id
		}
	}
	return strings.Join([]string{station, s.Talker, s.Type, s.Field(0), s.Field(2), s.Field(3)}, ",")
}
