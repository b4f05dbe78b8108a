package shelf

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"

	"coastpic/internal/cluster/disk"
)

// For a few minutes a stretch has a third file, with what it added to the sector's ledger. That only makes a
// restart quick: the stretch is whole without it, and it is neither scrubbed nor backed up.

const ledgerDir = "ledger"

// PutLedger keeps a stretch's ledger, and names it in the seal, which must be Put afterwards.
func (s *Shelf) PutLedger(seal *Seal, ledger *Draft) error {
	seal.Ledger = new(ledger.part())
	if err := disk.MkdirAll(filepath.Join(s.keeper(seal.StartMs).dir, ledgerDir), 0o750); err != nil {
		return err
	}
	return ledger.rename(s.Path(seal.StartMs, LedgerFile))
}

// ImportLedger takes a stretch's ledger from elsewhere. Like any other, it is verified when it is read.
func (s *Shelf) ImportLedger(startMs int64, fetch func(io.Writer) error) error {
	draft, err := s.NewDraft()
	if err != nil {
		return err
	}
	defer draft.Discard()
	if err := fetch(draft); err != nil {
		return err
	}
	return s.PutLedger(&Seal{StartMs: startMs}, draft)
}

// Ledger returns the verified ledger of a stretch whose seal names one.
func (s *Shelf) Ledger(seal *Seal) ([]byte, error) {
	return readPart(s.Path(seal.StartMs, LedgerFile), 0, *seal.Ledger)
}

// RemoveLedgers deletes those of the stretches that start before a time.
func (s *Shelf) RemoveLedgers(beforeMs int64) error {
	files, _ := disk.ReadDir(filepath.Join(s.dir, ledgerDir)) // there may be none yet
	for _, file := range files {
		if startMs, err := strconv.ParseInt(strings.TrimSuffix(file.Name(), string(LedgerFile)), 10, 64); err == nil && startMs < beforeMs {
			// Both halves of a divided sector delete those that they share, and close their stretches at the same moment.
			if err := disk.Remove(s.Path(startMs, LedgerFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	if s.parent != nil {
		return s.parent.RemoveLedgers(min(beforeMs, s.ownFromMs))
	}
	return nil
}
