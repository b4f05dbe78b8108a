package shown

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A trail reads thirty rows from each of many files, so their index is searched as it stands, without being parsed.
// It has a line for each id: its terms, each between spaces, and then its first row and the row after its last.
//
//	␣i7K2M9Q␣m235000001␣w3XH8RT␣:120:180

func idTerm(id string) string      { return "i" + id }
func mmsiTerm(mmsi uint32) string  { return "m" + strconv.FormatUint(uint64(mmsi), 10) }
func formerTerm(was string) string { return "w" + was }

func (v *vessel) terms() []string {
	terms := []string{idTerm(v.id), mmsiTerm(v.mmsi)}
	for was := range strings.FieldsSeq(v.was) {
		terms = append(terms, formerTerm(was))
	}
	return terms
}

// indexer takes the rows' vessels in order.
type indexer struct {
	lines []byte
	last  *vessel
	first int // the row at which last's id began
	terms []string
}

func (x *indexer) add(row int, v *vessel) {
	if x.last == v || x.last != nil && x.last.who == v.who {
		return
	}
	if x.last != nil && x.last.id != v.id {
		x.finish(row)
	}
	x.last, x.terms = v, append(x.terms, v.terms()...)
}

func (x *indexer) finish(row int) []byte {
	if row > x.first {
		slices.Sort(x.terms)
		x.lines = fmt.Appendf(x.lines, " %s :%d:%d\n", strings.Join(slices.Compact(x.terms), " "), x.first, row)
	}
	x.first, x.terms = row, x.terms[:0]
	return x.lines
}

// span is the rows of one id.
type span struct{ first, end int }

func hasTerm(index []byte, term string) bool { return bytes.Contains(index, []byte(" "+term+" ")) }

func lookUp(index []byte, term string) (spans []span, err error) {
	for sought := []byte(" " + term + " "); ; {
		_, rest, found := bytes.Cut(index, sought)
		if !found {
			return spans, nil
		}
		var line []byte
		line, index, _ = bytes.Cut(rest, []byte("\n"))
		var s span
		if _, err := fmt.Sscanf(string(line[max(0, bytes.IndexByte(line, ':')):]), ":%d:%d", &s.first, &s.end); err != nil {
			return nil, fmt.Errorf("the file's index is malformed: %w", err)
		}
		spans = append(spans, s)
	}
}
