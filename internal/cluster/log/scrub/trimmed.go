package scrub

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/nats-io/nats-server/v2/server"
)

// MendTrimmed puts a stream back at its snapshot, if a trim and a power cut have left it short of that.
// The store must not be running.
//
// JetStream makes a stream anew from its snapshot's last record on, and needs to find that place in the stream.
// A trim past it deletes all that was synced, and what is left may be lost. The replica would then wait for a leader to
// send records that are trimmed everywhere, and if all replicas do, for good. The trim itself is synced in the group's
// log before it is applied, so there is always proof that those records were meant to go.
func MendTrimmed(storeDir string) error {
	groups, _ := os.ReadDir(filepath.Join(storeDir, groupsDir)) // a new store has none
	for _, group := range groups {
		folder := filepath.Join(storeDir, groupsDir, group.Name())
		_, synced, err := readSnapshot(folder)
		if err != nil || synced == 0 {
			continue // damage is for Inspect to judge
		}
		trim := furthestTrim(folder)
		stream := filepath.Join(storeDir, streamsDir, trim.Stream)
		if trim.Request.Sequence <= synced || readFolder(stream).last >= synced {
			continue
		}
		if err := emptyAt(stream, synced); err != nil {
			return fmt.Errorf("mend the trimmed log of %s: %w", trim.Stream, err)
		}
	}
	return nil
}

// trim is an order to drop a stream's records before a sequence.
type trim struct {
	Stream  string
	Request server.JSApiStreamPurgeRequest
}

// furthestTrim returns the furthest in a Raft group's log, or zero. It need not be committed: whoever
// asked for it had no more use for the records.
func furthestTrim(folder string) (furthest trim) {
	for _, number := range blocksOf(folder) {
		data, _ := os.ReadFile(blockPath(folder, number)) // what cannot be read proves nothing
		checksum := blockChecksum(folder, number)
		for length, intact := measure(data, checksum); intact; length, intact = measure(data, checksum) {
			for _, t := range trimsIn(data[prefixBytes : length-checksumBytes]) {
				if t.Request.Sequence > furthest.Request.Sequence {
					furthest = t
				}
			}
			data = data[length:]
		}
	}
	return furthest
}

// trimsIn reads a message of a Raft log: leader, term, commit, previous term and previous index (8 bytes each),
// a count (2), and that many entries, each: length (4), type (1), operation (1), content.
func trimsIn(message []byte) (trims []trim) {
	const countAt, entriesAt, purge = 40, 42, 5
	if len(message) < entriesAt {
		return nil
	}
	rest := message[entriesAt:]
	for count := binary.LittleEndian.Uint16(message[countAt:]); count > 0 && len(rest) >= 4; count-- {
		end := min(4+int(binary.LittleEndian.Uint32(rest)), len(rest))
		var t trim
		if entry := rest[4:end]; len(entry) > 2 && entry[0] == byte(server.EntryNormal) && entry[1] == purge && json.Unmarshal(entry[2:], &t) == nil {
			trims = append(trims, t)
		}
		rest = rest[end:]
	}
	return trims
}

// emptyAt leaves a stream with only the mark of a sequence. If it is cut short, the next start does it again.
func emptyAt(stream string, sequence uint64) error {
	if _, err := os.Stat(stream); errors.Is(err, os.ErrNotExist) {
		return nil // the replica was being dropped
	}
	for _, name := range []string{"msgs", "__msgs__", "__new_msgs__"} { // the others are left by a trim that was cut short
		if err := os.RemoveAll(filepath.Join(stream, name)); err != nil {
			return err
		}
	}
	mark := make([]byte, prefixBytes)
	binary.LittleEndian.PutUint32(mark, prefixBytes+checksumBytes)
	binary.LittleEndian.PutUint64(mark[4:], tombstoneBit|sequence)
	binary.LittleEndian.PutUint64(mark[12:], uint64(time.Now().UnixNano()))
	checksum := blockChecksum(stream, 1)
	checksum.Write(mark[4:20])
	block := blockPath(stream, 1)
	return errors.Join(os.Mkdir(filepath.Dir(block), 0o700), os.WriteFile(block, checksum.Sum(mark), 0o600),
		syncPath(block), syncPath(filepath.Dir(block)), syncPath(stream))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
