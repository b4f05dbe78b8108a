package shelf

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// A stretch is known to be of this history by the chain. The unsealed tracks, the bookmark and the rolls are on no chain,
// so the shelf notes which cluster made them.

// Claim deletes those files if another cluster made them, and notes that they are now this one's.
// Earlier programs left no note, and a cluster that they founded has no id.
func (s *Shelf) Claim(cluster string) error {
	if _, err := os.Stat(s.dir); errors.Is(err, fs.ErrNotExist) { // the node keeps nothing of this sector
		return nil
	}
	note, _ := os.ReadFile(s.Path(0, clusterFile)) // then it has no checksum
	maker, unreadable := CutSum(note)
	if cluster == "" || unreadable == nil && string(maker) == cluster {
		return nil
	}
	if unreadable == nil {
		var err error
		for _, file := range []File{UnsealedFile, PagesDir, BookmarkFile, rollsDir} {
			err = errors.Join(err, os.RemoveAll(filepath.Join(s.dir, string(file))))
		}
		if err != nil {
			return err
		}
	}
	return s.PutSummed(clusterFile, func(to io.Writer) error {
		_, err := io.WriteString(to, cluster)
		return err
	})
}
