package sector

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"coastpic/internal/tracking"
)

// cache is a snapshot's. Its memories are 150 MB of a coast, of which gob would make three more copies. So they follow the rest,
// and each part follows its length.
type cache struct {
	Final, Live           *tracking.Memory
	FinalPanic, LivePanic string // if so, Final is the last that was sound, and Live is nil
	Branches              []savedBranch
	Overtaking            *savedOvertaking
}

var errShortCache = errors.New("the snapshot is damaged: its cache is cut short")

func (c *cache) memories() []**tracking.Memory {
	all := []**tracking.Memory{&c.Final, &c.Live}
	for i := range c.Branches {
		all = append(all, &c.Branches[i].Memory)
	}
	if c.Overtaking != nil {
		all = append(all, &c.Overtaking.Memory, &c.Overtaking.Imported)
	}
	return all
}

// encode leaves the cache without its memories.
func (c *cache) encode() []byte {
	fields := [][]byte{nil}
	for _, memory := range c.memories() {
		var data []byte
		if *memory != nil {
			data, _ = (*memory).MarshalBinary() // it cannot fail
		}
		fields, *memory = append(fields, data), nil
	}
	fields[0] = encode(c)
	var parts [][]byte
	for _, field := range fields {
		parts = append(parts, binary.AppendUvarint(nil, uint64(len(field))), field)
	}
	return slices.Concat(parts...)
}

func (c *cache) decode(b []byte) error {
	field, b, whole := cutField(b)
	if !whole {
		return errShortCache
	}
	if err := decode(field, c); err != nil {
		return err
	}
	for _, memory := range c.memories() {
		if field, b, whole = cutField(b); !whole {
			return errShortCache
		}
		if len(field) == 0 {
			continue
		}
		*memory = new(tracking.Memory)
		if err := (*memory).UnmarshalBinary(field); err != nil {
			return fmt.Errorf("the snapshot is damaged: %w", err)
		}
	}
	return nil
}
