package asterix

import (
	"encoding/binary"
	"errors"
	"fmt"
)

var errCutShort = errors.New("it is cut short")

var profiles = map[byte][]shape{Category: profile, radarTracks: radarProfile, surfaceTracks: surfaceProfile, radarService: serviceProfile}

// Split takes one data block apart. Its records refer to the block's bytes.
// If one record is bad, none is returned: a block of another edition can seem to start well.
func Split(block []byte) ([]Record, error) {
	if len(block) < headerBytes || profiles[block[0]] == nil || blockLength(block) != len(block) {
		return nil, errors.New("it is not one whole data block of category 010, 034, 048 or 062")
	}
	var records []Record
	for rest := block[headerBytes:]; len(rest) > 0; {
		record, length, err := splitItems(profiles[block[0]], rest)
		if err != nil {
			return nil, fmt.Errorf("record %d is not of a known edition of category %03d: %w", len(records)+1, block[0], err)
		}
		records, rest = append(records, record), rest[length:]
	}
	return records, nil
}

func blockLength(block []byte) int { return int(binary.BigEndian.Uint16(block[1:])) }

// splitItems reads a list of which items are present, seven to a byte, and then those items.
func splitItems(shapes []shape, data []byte) (items Record, length int, err error) {
	if length, err = extended(1)(data); err != nil {
		return nil, 0, err
	}
	items = Record{}
	for place := range 7 * length {
		if data[place/7]&(0x80>>(place%7)) == 0 {
			continue
		}
		if place >= len(shapes) || shapes[place] == nil {
			return nil, 0, fmt.Errorf("item %d is spare", place+1)
		}
		size, err := shapes[place](data[length:])
		if err != nil {
			return nil, 0, fmt.Errorf("item %d: %w", place+1, err)
		}
		items[Item(place+1)] = data[length : length+size]
		length += size
	}
	return items, length, nil
}

// A shape measures the item at the start of data.
type shape func(data []byte) (length int, err error)

func fixed(length int) shape {
	return func(data []byte) (int, error) {
		if len(data) < length {
			return 0, errCutShort
		}
		return length, nil
	}
}

func allFixed(lengths ...int) (shapes []shape) {
	for _, length := range lengths {
		shapes = append(shapes, fixed(length))
	}
	return shapes
}

// extended is a chain of parts, each of which says in its last bit whether another follows.
func extended(partBytes int) shape {
	return func(data []byte) (int, error) {
		for length := partBytes; length <= len(data); length += partBytes {
			if data[length-1]&1 == 0 {
				return length, nil
			}
		}
		return 0, errCutShort
	}
}

// repeated is a count, and that many parts.
func repeated(partBytes int) shape {
	return func(data []byte) (int, error) {
		if len(data) == 0 {
			return 0, errCutShort
		}
		return fixed(1 + int(data[0])*partBytes)(data)
	}
}

// explicit starts with its own length.
func explicit(data []byte) (int, error) {
	if len(data) == 0 || data[0] == 0 {
		return 0, errCutShort
	}
	return fixed(int(data[0]))(data)
}

func compound(shapes []shape) shape {
	return func(data []byte) (int, error) {
		_, length, err := splitItems(shapes, data)
		return length, err
	}
}
