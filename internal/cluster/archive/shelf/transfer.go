package shelf

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"

	"coastpic/internal/cluster/disk"
)

// Transfer is a stretch on its way from one source. Always Discard it in the end.
type Transfer struct {
	// Around is optional. It is given the step that puts the verified copy on the shelf, and may leave that out.
	Around func(place func() error) error

	shelf   *Shelf
	sector  string
	startMs int64
	drafts  map[File]*Draft
}

// Fetch writes a file from an offset to its end. The seal is nil until it has itself been fetched.
type Fetch func(seal *Seal, file File, offset int64, to io.Writer) error

// NewTransfer begins to take a stretch of a sector's log.
func (s *Shelf) NewTransfer(sector string, startMs int64) *Transfer {
	return &Transfer{shelf: s, sector: sector, startMs: startMs, drafts: map[File]*Draft{}}
}

// Run replaces the shelf's own stretch only once the copy has been accepted and has proved whole.
// If fetch fails, another Run goes on from where that stopped.
func (t *Transfer) Run(accept func(*Seal) error, fetch Fetch) (err error) {
	var seal *Seal
	take := func(file File) error {
		if t.drafts[file] == nil {
			draft, err := t.shelf.newCopy()
			if err != nil {
				return err
			}
			t.drafts[file] = draft
		}
		return fetch(seal, file, t.drafts[file].bytes, t.drafts[file])
	}
	if err := take(SealFile); err != nil {
		return err
	}
	if seal, err = readSeal(t.drafts[SealFile].file.Name(), t.startMs); err != nil {
		return err
	}
	if seal.Sector != t.sector {
		return damaged(fmt.Sprint("stretch ", t.startMs, " of ", t.sector), fmt.Errorf("its seal is of %s", seal.Sector))
	}
	if err := accept(seal); err != nil {
		return err
	}
	if err := seal.checkInnerParts(t.drafts[SealFile].file.Name()); err != nil {
		return err
	}
	files := seal.Files()
	for _, file := range slices.Sorted(maps.Keys(files)) {
		if err := take(file); err != nil {
			return err
		}
		if err := t.drafts[file].verify(files[file]); err != nil {
			return err
		}
	}
	place := func() error { return t.shelf.place(seal, t.drafts) }
	if t.Around != nil {
		return t.Around(place)
	}
	return place()
}

// Discard deletes what has not been put on the shelf.
func (t *Transfer) Discard() {
	for _, draft := range t.drafts {
		draft.Discard()
	}
}

// Fetch returns what gives one of this shelf's stretches to another's Transfer, in one Run.
func (s *Shelf) Fetch(startMs int64) Fetch {
	return func(_ *Seal, file File, _ int64, to io.Writer) error {
		path := s.Path(startMs, file)
		original, err := disk.Open(path)
		if err != nil {
			return damaged(path, err)
		}
		defer original.Close()
		_, err = io.Copy(to, original)
		if failed, is := errors.AsType[*fs.PathError](err); is && failed.Path == path {
			return damaged(path, err)
		}
		return err
	}
}

// CopyTables takes just the two Parquet files of another's stretch, verified, and describes them in a seal that is to be Put.
func (s *Shelf) CopyTables(own, offered *Seal, fetch Fetch) (table, tracks *Draft, err error) {
	var drafts []*Draft
	for _, file := range []File{TableFile, TracksFile} {
		draft, err := s.newCopy()
		if err == nil {
			drafts, err = append(drafts, draft), fetch(offered, file, 0, draft)
		}
		if err == nil {
			err = draft.verify(offered.Files()[file])
		}
		if err != nil {
			discard(drafts)
			return nil, nil, err
		}
	}
	own.Table, own.Tracks, own.TrackBlocks = offered.Table, offered.Tracks, offered.TrackBlocks
	return drafts[0], drafts[1], nil
}
