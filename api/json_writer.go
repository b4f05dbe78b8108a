package api

import (
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"
)

// The functions here each append some literal text, such as `,"lat":`, and then one JSON value.

func writeInteger[T int | int64 | uint32](b []byte, before string, value T) []byte {
	return strconv.AppendInt(append(b, before...), int64(value), 10)
}

// writeDouble writes the fewest digits that read back as the same number, or null if it is not finite.
func writeDouble(b []byte, before string, value float64) []byte {
	return appendDouble(append(b, before...), value) // in this form it is inlined, and the text copied as a constant
}

func appendDouble(b []byte, value float64) []byte {
	switch size := math.Abs(value); {
	case size >= leastPlain && size < mostShort:
		if value < 0 {
			b = append(b, '-')
		}
		if text, ok := appendShort(b, size); ok {
			return text
		}
		value = size
	case math.Float64bits(value) == 0:
		return append(b, '0')
	case !finite(value):
		return append(b, "null"...)
	case size != 0 && (size < leastPlain || size >= 1e21):
		return strconv.AppendFloat(b, value, 'e', -1, 64)
	}
	return strconv.AppendFloat(b, value, 'f', -1, 64)
}

func writeDoubles(b []byte, before string, values []float64) []byte {
	b = writeDouble(append(b, before...), "[", values[0])
	for _, value := range values[1:] {
		b = writeDouble(b, ",", value)
	}
	return append(b, ']')
}

func writeString(b []byte, before, value string) []byte {
	return appendString(append(b, before...), value)
}

// writeStrings writes an optional list, unless it is empty.
func writeStrings(b []byte, before string, values []string) []byte {
	if len(values) == 0 {
		return b
	}
	return writeAny(b, before, values)
}

func appendString(b []byte, value string) []byte {
	quoted := slices.Grow(b, len(value)+2)[:len(b)+len(value)+2]
	letters := quoted[len(b)+1:][:len(value)]
	for i := range letters {
		c := value[i]
		if letters[i] = c; !plain[c] {
			return writeAny(b, "", value)
		}
	}
	quoted[len(b)], quoted[len(quoted)-1] = '"', '"'
	return quoted
}

// plain says which bytes are ASCII that JSON need not escape.
var plain = func() (table [256]bool) {
	for c := ' '; c < utf8.RuneSelf; c++ {
		table[c] = c != '"' && c != '\\'
	}
	return table
}()

// writeKnown writes an optional field, unless it is zero.
func writeKnown[T comparable](b []byte, before string, value T, write func([]byte, string, T) []byte) []byte {
	var unknown T
	if value == unknown {
		return b
	}
	return write(b, before, value)
}

func writeList[T any](b []byte, before string, items []T, write func(*T, []byte) []byte) []byte {
	b = append(append(b, before...), '[')
	for i := range items {
		if i > 0 {
			b = append(b, ',')
		}
		b = write(&items[i], b)
	}
	return append(b, ']')
}

// writeAny leaves rare values to the standard encoder.
func writeAny(b []byte, before string, value any) []byte {
	text, _ := json.Marshal(value) // only strings come here, and they cannot fail
	return append(append(b, before...), text...)
}
