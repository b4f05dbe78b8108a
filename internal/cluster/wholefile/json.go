package wholefile

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"coastpic/internal/cluster/disk"
)

// WriteJSON is Write for a value. It is gzipped, for the checksum.
func WriteJSON(path string, value any) error {
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // the level is valid
	if err := errors.Join(json.NewEncoder(packer).Encode(value), packer.Close()); err != nil {
		return err
	}
	return Write(path, packed.Bytes())
}

// ReadJSON reads what WriteJSON wrote.
func ReadJSON(path string, into any) error {
	packed, err := disk.ReadFile(path)
	if err != nil {
		return err
	}
	var text []byte
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	if err == nil {
		text, err = io.ReadAll(unpacker)
	}
	if err == nil {
		err = json.Unmarshal(text, into)
	}
	if err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	return nil
}
