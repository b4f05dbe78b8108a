package scrub

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"

	"github.com/nats-io/nats-server/v2/server"
)

// A snapshot is: term (8 bytes), index (8), length of the members (4), members, state, checksum (8).
const snapshotPrefixBytes = 20

// readSnapshot returns the index of a Raft group's newest snapshot, and its stream's last sequence then.
func readSnapshot(folder string) (index, streamSequence uint64, err error) {
	entries, _ := os.ReadDir(filepath.Join(folder, "snapshots")) // a young group has none
	var path string
	for _, entry := range entries {
		var term, i uint64
		_, _ = fmt.Sscanf(entry.Name(), "snap.%d.%d", &term, &i)
		if entry.Name() == fmt.Sprintf("snap.%d.%d", term, i) && i > index {
			index, path = i, filepath.Join(folder, "snapshots", entry.Name())
		}
	}
	if path == "" {
		return 0, 0, nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return 0, 0, err
	}
	end := max(0, len(data)-checksumBytes)
	checksum := newChecksum(filepath.Base(folder))
	checksum.Write(data[:end])
	if end < snapshotPrefixBytes || !bytes.Equal(checksum.Sum(nil), data[end:]) {
		return 0, 0, fmt.Errorf("%s has a wrong checksum", path)
	}
	state := data[snapshotPrefixBytes+binary.LittleEndian.Uint32(data[16:]) : end]
	if stream, err := server.DecodeStreamState(state); err == nil {
		streamSequence = stream.LastSeq
	}
	return index, streamSequence, nil
}
