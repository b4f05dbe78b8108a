package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/bucket"
)

// The store has a folder for each cluster, and in it each stretch's seal and contents. A content is named by its checksum, so
// replicas that upload at once do each other no harm. A cluster writes and deletes only in its own folder. It reads
// another's only where a restored seal names that.
//
// What is read from the store is checked against the seal, and does not come back to the disk.

var errNoStore = errors.New(`that part of the history is in a store, and none is named: set "archive.url", or give verify --archive`)

// storeFolder is this cluster's.
func (h *History) storeFolder() (string, error) {
	switch id, known := h.config.Cluster(); {
	case !known:
		return "", errors.New("this node does not yet know its cluster")
	case id == "" || id == "0": // it was founded before there were ids
		return "authority-" + h.config.Authority, nil
	default:
		return "cluster-" + id, nil
	}
}

// objectOf names a content of a stretch that is StoredIn some folder.
func objectOf(seal *shelf.Seal, c shelf.Content) string {
	return path.Join(seal.StoredIn, Key{seal.Sector, c.File, seal.StartMs, c.SHA256}.String())
}

func objectsOf(seal *shelf.Seal) (names []string) {
	for _, c := range seal.Contents() {
		if seal.StoredIn != "" {
			names = append(names, objectOf(seal, c))
		}
	}
	return names
}

func sealObject(folder string, seal *shelf.Seal) string {
	return path.Join(folder, Key{seal.Sector, shelf.SealFile, seal.StartMs, seal.Entry().ID().String()}.String())
}

// damagedObject is one that the store has answered for, with other bytes than its seal says or with none.
type damagedObject string

func (d damagedObject) Error() string {
	return fmt.Sprintf("%s in the store is %v", string(d), shelf.ErrDamaged)
}

func (damagedObject) Unwrap() error { return shelf.ErrDamaged }

// checkReadable says why another's copy of a stretch would not help this node, whose own has failed in some way.
func (a *Archive) checkReadable(seal *shelf.Seal, failure error) error {
	if damaged, is := errors.AsType[damagedObject](failure); is && slices.Contains(objectsOf(seal), string(damaged)) {
		return damaged
	}
	if seal.StoredIn != "" && a.config.Store == nil {
		return errNoStore
	}
	return nil
}

// download fails at the end if a content was not what its seal says.
func (a *Archive) download(ctx context.Context, seal *shelf.Seal, c shelf.Content, to io.Writer) error {
	if a.config.Store == nil {
		return errNoStore
	}
	hash := sha256.New()
	err := a.config.Store.Get(ctx, objectOf(seal, c), 0, c.Bytes, io.MultiWriter(hash, to))
	if errors.Is(err, fs.ErrNotExist) || err == nil && hex.EncodeToString(hash.Sum(nil)) != c.SHA256 {
		return damagedObject(objectOf(seal, c))
	}
	return err
}

// content returns one, verified, from wherever its seal says that it is.
func (a *Archive) content(ctx context.Context, seal *shelf.Seal, c shelf.Content) ([]byte, error) {
	if seal.StoredIn == "" {
		return a.shelf.Read(seal, c)
	}
	content := bytes.NewBuffer(make([]byte, 0, c.Bytes))
	err := a.download(ctx, seal, c, content)
	return content.Bytes(), err
}

func (a *Archive) checkpoint(ctx context.Context, seal *shelf.Seal, part shelf.Part) (shelf.Checkpoint, error) {
	packed, err := a.content(ctx, seal, shelf.Content{File: shelf.CheckpointFile, Part: part})
	return shelf.Checkpoint{TimeMs: part.TimeMs, Packed: packed}, err
}

// readStoredTracks fetches only the parts of the file that are read.
func (a *Archive) readStoredTracks(ctx context.Context, seal *shelf.Seal, read func(file io.ReaderAt, bytes int64) error) error {
	if a.config.Store == nil {
		return errNoStore
	}
	name := objectOf(seal, shelf.Content{File: shelf.TracksFile, Part: *seal.Tracks})
	object := &watchedReader{ReaderAt: bucket.NewReader(ctx, a.config.Store, name, seal.Tracks.Bytes)}
	checked := &watchedReader{ReaderAt: shelf.CheckedTracks(object, name, seal)}
	switch err := read(checked, seal.Tracks.Bytes); {
	case object.err != nil && !errors.Is(object.err, fs.ErrNotExist) && !errors.Is(object.err, bucket.ErrShort):
		return object.err
	case checked.err != nil:
		return damagedObject(name)
	default:
		return err
	}
}

// watchedReader keeps its first failure, since the Parquet library does not always pass that on.
type watchedReader struct {
	io.ReaderAt
	err error
}

func (w *watchedReader) ReadAt(into []byte, offset int64) (int, error) {
	if w.err != nil {
		return 0, w.err
	}
	n, err := w.ReaderAt.ReadAt(into, offset)
	if err != io.EOF { // not errors.Is, since the failure of a connection may wrap it
		w.err = err
	}
	return n, err
}

// checkObjects asks only for the last byte of each of a stretch's objects. The store checks the rest itself, and charges for each read.
func (a *Archive) checkObjects(ctx context.Context, seal *shelf.Seal) error {
	if seal.StoredIn == "" || a.config.Store == nil || a.health.read().StoreProblem != "" {
		return nil
	}
	for _, c := range seal.Contents() {
		var last bytes.Buffer
		length := min(c.Bytes, 1)
		err := a.config.Store.Get(ctx, objectOf(seal, c), c.Bytes-length, length, &last)
		if errors.Is(err, fs.ErrNotExist) || err == nil && int64(last.Len()) != length {
			return damagedObject(objectOf(seal, c))
		} else if err != nil {
			return err
		}
	}
	return nil
}

// storeFor returns the store as a source of a stretch's seal, if it can have that. So a restart, which reads newer ones, never waits for it.
func (a *Archive) storeFor(s catalogue.Stretch) []Blobs {
	newestMs := a.lastRead().Newest().StartMs
	if a.config.Store == nil || !s.Known() || a.inLog(s) || newestMs != 0 && s.StartMs >= newestMs-expiryMarginMs {
		return nil
	}
	return []Blobs{storeSource{a}}
}

type storeSource struct{ *Archive }

func (s storeSource) Get(ctx context.Context, key Key, offset int64, to io.Writer) error {
	folder, err := s.storeFolder()
	if err != nil {
		return err
	}
	key.Sector = s.authorOf(key.StartMs)
	if err = s.config.Store.Get(ctx, path.Join(folder, key.String()), offset, bucket.ToEnd, to); errors.Is(err, fs.ErrNotExist) {
		return ErrNoBlob
	}
	return err
}
