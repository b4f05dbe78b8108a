package shelf

import (
	"encoding/binary"
	"encoding/json"
	"errors"
)

// A stretch's alerts are in its seal's file, so they stay for as long as anything of it does, and on the disk. They are a skippable
// frame (RFC 8878, 3.1.2) before that of the digests. So they are under its checksum, and earlier releases copy them unread.

const skippableMagic, skippableHeadBytes = 0x184D2A5A, 8

// SetAlerts gives a seal that is to be Put its alerts, as JSON.
func (s *Seal) SetAlerts(alerts any) error {
	text, err := json.Marshal(alerts)
	packed := packer.EncodeAll(text, nil)
	s.alertsFrame = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, skippableMagic), uint32(len(packed)))
	s.alertsFrame = append(s.alertsFrame, packed...)
	return err
}

// Alerts reads those of a stretch, and reports whether it has stored any list of them.
func (s *Shelf) Alerts(seal *Seal, into any) (stored bool, _ error) {
	path := s.Path(seal.StartMs, SealFile)
	part, err := readPart(path, seal.headerBytes, seal.Digests)
	if err != nil || len(part) < skippableHeadBytes || binary.LittleEndian.Uint32(part) != skippableMagic {
		return false, err
	}
	bytes, rest := int(binary.LittleEndian.Uint32(part[4:])), part[skippableHeadBytes:]
	if bytes > len(rest) {
		return false, damaged(path, errors.New("its alerts are cut short"))
	}
	text, err := unpacker.DecodeAll(rest[:bytes], nil)
	if err != nil {
		return false, damaged(path, err)
	}
	return true, json.Unmarshal(text, into)
}
