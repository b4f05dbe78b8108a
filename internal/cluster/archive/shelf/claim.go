package shelf

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"

	"coastpic/internal/cluster/disk"
)

// A stretch is known to be of this history by the chain. The bookmark and the rolls are on no chain,
// so the shelf notes which cluster made them.

// Claim deletes those files if another cluster made them, and notes that they are now this one's.
// Earlier programs left no note. A cluster that they founded has an empty id, which is noted like any other.
func (s *Shelf) Claim(cluster string) error {
	if _, err := disk.Stat(s.dir); errors.Is(err, fs.ErrNotExist) { // the node keeps nothing of this sector
		return nil
	}
	note, _ := disk.ReadFile(s.Path(0, clusterFile)) // then it has no checksum
	maker, unreadable := CutSum(note)
	if unreadable == nil && string(maker) == cluster {
		return nil
	}
	if unreadable == nil {
		// The note goes too. If the new one cannot be written, it must not be there to disown what this cluster then makes.
		for _, file := range []File{BookmarkFile, rollsDir, clusterFile} {
			if err := disk.RemoveAll(filepath.Join(s.dir, string(file))); err != nil {
				return err
			}
		}
	}
	return s.PutSummed(clusterFile, func(to io.Writer) error {
		_, err := io.WriteString(to, cluster)
		return err
	})
}
