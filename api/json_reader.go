package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
	"unicode/utf8"
)

// jsonReader reads one JSON document. The contract wants a reason for each bad report and the rest of
// its scan to count, but general decoders return one error for the document, and read a missing or
// null number as 0. So this tells two things apart: broken syntax, which ends the reading, and a
// value that is not what was wanted, which is noted and skipped.
type jsonReader struct {
	arena
	data   []byte
	at     int
	depth  int
	syntax error
	fault  error // the first unwanted value
}

const maxJSONDepth = 64

// finish returns what was wrong with the document, if anything.
func (j *jsonReader) finish(what string) error {
	if j.peek(); j.at < len(j.data) {
		j.broken("the end")
	}
	if j.syntax != nil {
		return fmt.Errorf("the %s is not JSON: %w", what, j.syntax)
	}
	if j.fault != nil {
		return fmt.Errorf("the %s: %w", what, j.fault)
	}
	return nil
}

// broken records a fault of syntax, and moves to the end so that every loop stops.
func (j *jsonReader) broken(wanted string) {
	if j.syntax == nil {
		j.syntax = fmt.Errorf("expected %s at byte %d", wanted, j.at+1)
	}
	j.at = len(j.data)
}

func (j *jsonReader) fail(err error) {
	if j.fault == nil {
		j.fault = err
	}
}

// unwanted skips a value of the wrong type.
func (j *jsonReader) unwanted(name, wanted string) {
	if j.fault == nil {
		j.fault = fmt.Errorf("%q must be %s", name, wanted)
	}
	j.skip()
}

// peek returns the next byte that is not white space, or 0 at the end.
func (j *jsonReader) peek() byte {
	for ; j.at < len(j.data); j.at++ {
		if c := j.data[j.at]; c > ' ' || c != ' ' && c != '\n' && c != '\t' && c != '\r' {
			return c
		}
	}
	return 0
}

func (j *jsonReader) take(c byte) bool {
	found := j.peek() == c
	if found {
		j.at++
	}
	return found
}

func (j *jsonReader) takeWord(word string) bool {
	found := j.peek() == word[0] && bytes.HasPrefix(j.data[j.at:], []byte(word))
	if found {
		j.at += len(word)
	}
	return found
}

// open enters an object or a list, and reports whether it has anything in it.
func (j *jsonReader) open(opening, closing byte, name, wanted string) bool {
	if !j.take(opening) {
		j.unwanted(name, wanted)
		return false
	}
	if j.take(closing) {
		return false
	}
	if j.depth++; j.depth > maxJSONDepth {
		j.broken("less nesting")
	}
	return j.syntax == nil
}

// more reports whether another member follows, and leaves the object or list if none does.
func (j *jsonReader) more(closing byte) bool {
	if j.take(',') {
		return true
	}
	if j.depth--; !j.take(closing) {
		j.broken("a comma or " + string(closing))
	}
	return false
}

// object yields each key of an object. The caller must read or skip each value.
func (j *jsonReader) object(name string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for ok := j.open('{', '}', name, "an object"); ok && yield(j.key()); {
			ok = j.more('}')
		}
	}
}

// list yields the place of each value of a list. The caller must read or skip each.
func (j *jsonReader) list(name string) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, ok := 0, j.open('[', ']', name, "a list"); ok && yield(i); i++ {
			ok = j.more(']')
		}
	}
}

func (j *jsonReader) key() []byte {
	key := j.quoted()
	if !j.take(':') {
		j.broken("a colon")
	}
	return key
}

// takeKey takes a comma and a key, given with its quotes and colon, if they are next as encoders write them.
func (j *jsonReader) takeKey(key string) bool {
	at := j.at + 1
	if at+len(key) >= len(j.data) || j.data[j.at] != ',' {
		return false
	}
	if j.data[at] == ' ' {
		at++
	}
	found := string(j.data[at:at+len(key)]) == key
	if found {
		j.at = at + len(key)
	}
	return found
}

func (j *jsonReader) skip() {
	switch j.peek() {
	case '{':
		for range j.object("") {
			j.skip()
		}
	case '[':
		for range j.list("") {
			j.skip()
		}
	case '"':
		j.quoted()
	default:
		if !j.skipNumber() && !j.null() && !j.takeWord("true") && !j.takeWord("false") {
			j.broken("a value")
		}
	}
}

func (j *jsonReader) null() bool { return j.takeWord("null") }

func (j *jsonReader) boolean(name string) bool {
	if j.takeWord("true") {
		return true
	}
	if !j.takeWord("false") {
		j.unwanted(name, "true or false")
	}
	return false
}

func (j *jsonReader) text(name string) string {
	if j.peek() != '"' {
		j.unwanted(name, "a string")
		return ""
	}
	text, err := j.arena.text(j.quoted(), name)
	j.fail(err)
	return text
}

// quoted reads a string. The result may be a part of the document, and may not be UTF-8.
func (j *jsonReader) quoted() []byte {
	if !j.take('"') {
		j.broken("a string")
		return nil
	}
	data, start, escaped := j.data, j.at, false
	for i := start; i < len(data) && data[i] >= ' '; i++ {
		switch data[i] {
		case '\\':
			escaped = true
			i++
		case '"':
			if j.at = i + 1; escaped {
				return j.unescape(data[start-1 : j.at])
			}
			return data[start:i]
		}
	}
	j.broken("a string that ends")
	return nil
}

func (j *jsonReader) unescape(quoted []byte) []byte {
	var text string
	if json.Unmarshal(quoted, &text) != nil {
		j.broken("a string with valid escapes")
	}
	if !utf8.Valid(quoted) {
		return quoted // mending it, as the standard decoder does, could make two labels one
	}
	return []byte(text)
}

// presence notes which of an object's required fields have been read.
type presence uint

func (j *jsonReader) require(seen presence, names ...string) {
	for i, name := range names {
		if seen&(1<<i) == 0 && j.fault == nil {
			j.fault = fmt.Errorf("%q is missing", name)
		}
	}
}
