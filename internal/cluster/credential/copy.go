package credential

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/wholefile"
)

// CopyFile holds the credentials that were issued or revoked, in a data directory or a backup. A backup is taken
// from it, and a node that starts refuses a revoked peer by it before it has read the log. The gzip is for its checksum.
const CopyFile = "credentials.json.gz"

// readCopy returns an empty snapshot if there is no copy.
func readCopy(dir string) (s snapshot, err error) {
	path := filepath.Join(dir, CopyFile)
	packed, err := disk.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	} else if err != nil {
		return s, err
	}
	var text []byte
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	if err == nil {
		text, err = io.ReadAll(unpacker)
	}
	if err != nil {
		return s, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return s, json.Unmarshal(text, &s)
}

func writeCopy(dir string, s snapshot) error {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	if err := errors.Join(json.NewEncoder(packer).Encode(s), packer.Close()); err != nil {
		return err
	}
	return wholefile.Write(filepath.Join(dir, CopyFile), packed.Bytes())
}

// Backup adds the copies in some directories, and any further credentials, to the copy in another.
// It serves for a restore too. It returns how many that then holds.
func Backup(sources []string, target string, further ...Credential) (int, error) {
	all := NewTable(nil)
	for _, dir := range append([]string{target}, sources...) {
		s, err := readCopy(dir)
		if err != nil {
			return 0, err
		}
		all.Enter(0, s.Credentials...)
	}
	all.Enter(0, further...)
	merged := all.List()
	return len(merged), writeCopy(target, snapshot{Credentials: merged})
}
