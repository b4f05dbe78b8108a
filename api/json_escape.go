package api

import (
	"encoding/hex"
	"unicode/utf16"
	"unicode/utf8"
)

// hasLoneSurrogate reports whether a quoted string has an escape that stands for no character.
func hasLoneSurrogate(quoted []byte) bool {
	for at := 0; at < len(quoted); at++ {
		if quoted[at] != '\\' {
			continue
		}
		if first := escapedUnit(quoted[at:]); utf16.IsSurrogate(first) {
			if at += unitBytes; utf16.DecodeRune(first, escapedUnit(quoted[at:])) == utf8.RuneError {
				return true
			}
		}
		at++
	}
	return false
}

const unitBytes = len(`\u0000`)

// escapedUnit reads a \u escape, or returns -1.
func escapedUnit(text []byte) rune {
	var unit [2]byte
	if len(text) < unitBytes || text[0] != '\\' || text[1] != 'u' {
		return -1
	}
	if _, err := hex.Decode(unit[:], text[2:unitBytes]); err != nil {
		return -1
	}
	return rune(unit[0])<<8 | rune(unit[1])
}

// spells reports whether a key, as it is written between its quotes, is a name of plain letters.
func spells(key []byte, name string) bool {
	for _, letter := range name {
		switch {
		case len(key) > 0 && rune(key[0]) == letter:
			key = key[1:]
		case escapedUnit(key) == letter:
			key = key[unitBytes:]
		default:
			return false
		}
	}
	return len(key) == 0
}
