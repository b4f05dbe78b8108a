package scrub

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/nats-io/nats-server/v2/server"
)

// A power cut leaves what was not synced as zeros, up to the end of a page.
func TestAPowerCutIsNotDamageWhenAllThatWasSyncedHasBeenTrimmed(t *testing.T) {
	const synced = 45
	for name, c := range map[string]struct {
		sequences []uint64
		sound     bool
	}{
		"after a catch-up":               {[]uint64{erasedBit | synced}, true},
		"after a restart":                {[]uint64{tombstoneBit | synced, tombstoneBit | 1, tombstoneBit | 2}, true},
		"with all that was synced":       {[]uint64{44, 45}, true},
		"without the last that was":      {[]uint64{43, 44}, false},
		"with a mark of an earlier trim": {[]uint64{tombstoneBit | 30}, false},
		"with marks of a truncation":     {[]uint64{tombstoneBit | 44, tombstoneBit | synced, tombstoneBit | 46}, false},
	} {
		store := t.TempDir()
		var block []byte
		for _, sequence := range c.sequences {
			block = append(block, emptyMessage("r01-2", sequence)...)
		}
		write(t, filepath.Join(store, streamsDir, "r01", "msgs", "2.blk"), append(block, make([]byte, 4096-len(block))...))
		write(t, filepath.Join(store, groupsDir, "group", "snapshots", "snap.2.48"), snapshotAt(t, "group", synced))
		if err := Inspect(store, map[string]Progress{"group": {Committed: 48, Stream: "r01"}}); (err == nil) != c.sound {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func emptyMessage(block string, sequence uint64) []byte {
	message := make([]byte, prefixBytes)
	binary.LittleEndian.PutUint32(message, prefixBytes+checksumBytes)
	binary.LittleEndian.PutUint64(message[4:], sequence)
	checksum := newChecksum(block)
	checksum.Write(message[4:20])
	return checksum.Sum(message)
}

func snapshotAt(t *testing.T, group string, last byte) []byte {
	const magic, version = 42, 1
	state := []byte{magic, version, 1, 1, last, last, 0, 0} // messages, bytes, first, last, failed, deleted
	if decoded, err := server.DecodeStreamState(state); err != nil || decoded.LastSeq != uint64(last) {
		t.Fatalf("JetStream's snapshots have changed: %+v, %v", decoded, err)
	}
	snapshot := slices.Concat(make([]byte, snapshotPrefixBytes), state)
	checksum := newChecksum(group)
	checksum.Write(snapshot)
	return checksum.Sum(snapshot)
}

func write(t *testing.T, path string, content []byte) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
}
