package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/log/consensus"
)

// A seal proves a store current after its process has died, so that a majority can restart without the rest. It is renewed
// after each sync and before anything is acknowledged. It need not be synced: after a reboot it proves nothing anyway.
//
// It goes to two files in turn, and each holds the identity of the other, which no copy can match.
type seal struct {
	Generation uint64
	Writes     uint64 // of all the logs
	Other      identity
}

// identity tells a file from any copy of it. A restored file has another change time, which no
// program can set; a restored disk image needs a new boot.
type identity struct {
	Boot [36]byte
	disk.Identity
}

type sealer struct {
	lock       disk.File
	files      [2]disk.File
	boot       [36]byte // zero if the system does not say, and then every start counts as a reboot
	generation uint64
	marker     *bootMarker // nil unless the store is claimed
}

func openSealer(dir, boot string) (s *sealer, err error) {
	s = &sealer{}
	if s.lock, err = disk.Open(dir); err != nil {
		return nil, err
	}
	if !disk.At(dir).TryLock(s.lock) {
		return nil, errors.Join(fmt.Errorf("%s is in use: stop the node that runs there, or choose another directory", dir), s.lock.Close())
	}
	for i := range s.files {
		if s.files[i], err = disk.OpenFile(filepath.Join(dir, fmt.Sprintf("seal.%d", i)), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
			return nil, errors.Join(err, s.lock.Close())
		}
	}
	copy(s.boot[:], boot)
	return s, disk.SyncDir(filepath.Dir(dir))
}

// evidence is what the newest seal says of its store.
type evidence struct {
	writes    uint64 // that it must have, at least
	untouched bool
	rebooted  bool // since it was written, so that it cannot be untouched
	// The machine's marker has seen a newer seal, or none at all.
	superseded, unmarked bool
}

// trust excuses a store from before there were boot markers for having none, so that an upgrade is no reboot.
func (e evidence) trust(writes uint64, hasHadMarker bool) consensus.Trust {
	switch {
	case writes < e.writes:
		return consensus.Old
	case !e.untouched, e.superseded, e.unmarked && hasHadMarker:
		return consensus.Doubted
	}
	return consensus.Trusted
}

// excuseReboot is for a disk that is never restored from an image. What shows that it has gone back all the same still counts.
func (e *evidence) excuseReboot() { e.untouched, e.unmarked = e.untouched || e.rebooted, false }

func (s *sealer) read() evidence {
	var newest seal
	for _, file := range s.files {
		text, _ := io.ReadAll(io.NewSectionReader(file, 0, 1<<10)) // an unreadable seal is no seal
		var found seal
		size, err := binary.Decode(text, binary.BigEndian, &found)
		if err == nil && bytes.Equal(text, withChecksum(bytes.Clone(text[:size]))) && found.Generation > newest.Generation {
			newest = found
		}
	}
	s.generation = newest.Generation
	e := evidence{writes: newest.Writes, untouched: s.boot != [36]byte{} && newest.Other == s.identify(s.files[(s.generation+1)%2])}
	e.rebooted = newest.Other.Boot != s.boot // a power cut may have torn both seals
	if s.marker != nil {
		seen := s.marker.generation(newestAt)
		e.superseded, e.unmarked = seen > s.generation, seen == 0
		s.generation = max(s.generation, seen) // so that this disk in turn supersedes the one that the marker saw
	}
	return e
}

func (s *sealer) write(writes uint64) error {
	text, err := binary.Append(nil, binary.BigEndian, seal{s.generation + 1, writes, s.identify(s.files[s.generation%2])})
	if err != nil {
		return err
	}
	if _, err := s.files[(s.generation+1)%2].WriteAt(withChecksum(text), 0); err != nil {
		return err
	}
	s.generation++
	if s.marker != nil {
		return s.marker.note(newestAt, s.generation)
	}
	return nil
}

func (s *sealer) sync() error { return errors.Join(s.files[0].Sync(), s.files[1].Sync()) }

func withChecksum(text []byte) []byte {
	return binary.BigEndian.AppendUint32(text, crc32.ChecksumIEEE(text))
}

func (s *sealer) identify(file disk.File) identity {
	found := disk.At(file.Name()).Identify(file)
	if found == (disk.Identity{}) {
		return identity{}
	}
	return identity{s.boot, found}
}

func (s *sealer) close() error {
	if s.marker != nil {
		s.marker.close()
	}
	return errors.Join(s.files[0].Close(), s.files[1].Close(), s.lock.Close())
}
