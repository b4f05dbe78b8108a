package gate

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"coastpic/internal/cluster/log/scrub"
)

// Seal is what a node writes beside its logs, several times a second, to judge them by when it next starts.
type Seal struct {
	// Counter rises for as long as the node votes. Peers hear a value only once it is on the disk.
	Counter uint64
	// Remembers holds the highest counter heard of each node.
	Remembers map[string]uint64
	// Fences are those with which the store last started.
	Fences Fences `json:",omitempty"`
	// Voters are the nodes that vote, as last known.
	Voters []string
	// Joined is set once the node has been among the voters. If it no longer is, it has been drained.
	Joined bool
	// Doubted is set from when the node is let in with a bad disk, or by an override, until it has caught up.
	Doubted bool `json:",omitempty"`
	Tenure  Tenure
	// Groups says how far each Raft group's files must reach.
	Groups map[string]scrub.Progress
	// Fault says why the logs are unusable, and Suspicion why they might be old. Both stay until the gate is passed.
	Fault     string
	Suspicion Suspicion
}

// sealFile is a seal and the circumstances of its writing, which a copy of the file cannot share.
type sealFile struct {
	Seal
	Generation uint64
	Other      identity // of the other file
}

// identity tells a file from any copy of it. A restored file has another change time, which no
// program can set; a restored disk image needs a new boot.
type identity struct {
	Boot          string
	Device, Inode uint64
	ChangedNs     int64
}

// Sealer writes seals to two files in turn. It writes in place, which works on a full disk; a torn
// write leaves the other file.
type Sealer struct {
	files      [2]*os.File
	generation uint64
}

const sealBlockBytes = 16 << 10

// OpenSealer returns the newest seal in a directory, which is zero if there is none. It locks the
// directory against other processes until Close.
func OpenSealer(dir string) (*Sealer, Seal, error) {
	s := &Sealer{}
	var newest sealFile
	for i := range s.files {
		file, err := os.OpenFile(filepath.Join(dir, fmt.Sprintf("seal.%d", i)), os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return nil, Seal{}, errors.Join(err, s.Close())
		}
		s.files[i] = file
		if found, ok := readSeal(file); ok && found.Generation > newest.Generation {
			newest = found
		}
	}
	if err := unix.Flock(int(s.files[0].Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, Seal{}, errors.Join(fmt.Errorf("%s is in use: stop the node that runs there, or choose another directory", dir), s.Close())
	}
	if newest.Counter > 0 {
		newest.Suspicion = max(newest.Suspicion, identify(s.files[(newest.Generation+1)%2]).against(newest.Other))
	}
	s.generation = newest.Generation
	return s, newest.Seal, errors.Join(SyncDir(dir), SyncDir(filepath.Dir(dir)))
}

// Write returns once the seal is durable.
func (s *Sealer) Write(seal Seal) error {
	file := s.files[(s.generation+1)%2]
	body, err := json.Marshal(sealFile{seal, s.generation + 1, identify(s.files[s.generation%2])})
	if err != nil {
		return err
	}
	text := fmt.Appendf(nil, "%08x %s\n", crc32.ChecksumIEEE(body), body)
	text = append(text, bytes.Repeat([]byte{' '}, sealBlockBytes-len(text)%sealBlockBytes)...)
	if _, err := file.WriteAt(text, 0); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	s.generation++
	return nil
}

// Close releases the directory.
func (s *Sealer) Close() error { return errors.Join(s.files[0].Close(), s.files[1].Close()) }

func readSeal(file *os.File) (found sealFile, ok bool) {
	text, _ := os.ReadFile(file.Name()) // an unreadable seal is no seal
	line, _, _ := bytes.Cut(text, []byte("\n"))
	sum, body, _ := bytes.Cut(line, []byte(" "))
	ok = string(sum) == fmt.Sprintf("%08x", crc32.ChecksumIEEE(body)) && json.Unmarshal(body, &found) == nil
	return found, ok
}

func (now identity) against(then identity) Suspicion {
	switch {
	case now.Inode != then.Inode || now.ChangedNs != then.ChangedNs:
		return Copied
	case now.Boot == "" || now != then:
		return Rebooted
	}
	return Untouched
}

func identify(file *os.File) identity {
	var stat unix.Stat_t
	if unix.Fstat(int(file.Fd()), &stat) != nil {
		return identity{}
	}
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, every start counts as a reboot
	device := uint64(stat.Dev)                                //nolint:unconvert // it is narrower on some systems
	return identity{string(bytes.TrimSpace(boot)), device, stat.Ino, stat.Ctim.Nano()}
}

// SyncDir makes the names in a directory durable.
func SyncDir(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
