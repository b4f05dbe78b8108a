package mirror

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"coastpic/internal/cluster/disk"
)

// A file is a series of JSON values, each gzipped by itself for the checksum. So a change is appended, and zcat reads it all.

func pack(value any) []byte {
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed)    // the level is valid
	_, _ = json.NewEncoder(packer).Encode(value), packer.Close() // it came as JSON, and a buffer takes anything
	return packed.Bytes()
}

func appendPacked(path string, packed []byte) error {
	file, err := disk.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(packed)
	return errors.Join(err, file.Sync(), file.Close())
}

// ReadValues returns a file's values up to any damage, or none if there is no file. It passes over one that is only partly appended.
func ReadValues[T any](path string) (values []T, err error) {
	packed, err := disk.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var unpacker gzip.Reader
	for rest := bytes.NewReader(packed); rest.Len() > 0 || values == nil; {
		var value T
		var text []byte
		if err = unpacker.Reset(rest); err == nil {
			unpacker.Multistream(false)
			text, err = io.ReadAll(&unpacker)
		}
		if errors.Is(err, io.ErrUnexpectedEOF) && values != nil {
			break
		}
		if err = cmp.Or(err, json.Unmarshal(text, &value)); err != nil {
			return values, fmt.Errorf("%s is damaged: %w", path, err)
		}
		values = append(values, value)
	}
	return values, nil
}
