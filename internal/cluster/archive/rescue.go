package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"coastpic/internal/cluster/archive/columnar"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/cluster/disk"
)

// The stretch in which the rules change is closed by a program that cannot compute its first pictures. Only the old
// programs had them, in memory. So a program saves its unsealed tracks and verdicts when it stops and when a peer asks, and a writer
// that meets records under other rules gathers what every node has saved.

// saveUnsealed writes the UnsealedFile and the VerdictsFile. It keeps what they had, unless that is sealed by now.
func (a *Archive) saveUnsealed() error {
	a.rescuing.Lock()
	defer a.rescuing.Unlock()
	if a.mark() == 0 && a.mostApplied.Load() == 0 { // it has nothing to add, and cannot tell which files are its own
		return nil
	}
	a.takeOwnUnsealed()
	var err error
	if text := a.given.encode(); text != nil {
		err = a.shelf.PutSummed(shelf.VerdictsFile, func(to io.Writer) error {
			_, err := to.Write(text)
			return err
		})
	}
	if pictures, _ := a.recent.list(); len(pictures) > 0 {
		file, writeErr := shown.MarkedFile(a.mark(), pictures)
		if writeErr == nil {
			writeErr = a.shelf.PutUnsealed(file)
		}
		err = errors.Join(err, writeErr)
	}
	return err
}

// readUnsealed also reads earlier programs' files, which have a checksum at their end or none.
func readUnsealed(content []byte) (pictures []*shown.Picture, err error) {
	defer func() { // the library trusts its input
		if why := recover(); why != nil {
			pictures, err = nil, fmt.Errorf("they are damaged: %v", why)
		}
	}()
	content, err = shelf.CutSum(content)
	switch unsummed := errors.Is(err, shelf.ErrNoSum); {
	case unsummed && shown.MarkOfFile(content) == 0:
		return readUnsummed(content)
	case !unsummed && err != nil:
		return nil, err
	}
	return shown.Read(bytes.NewReader(content), int64(len(content)), func() {})
}

// readUnsummed believes a file only if its pictures give the same bytes again. Its pages have checksums of their own, and all
// the rest follows from them, so damage shows in one or the other.
func readUnsummed(content []byte) ([]*shown.Picture, error) {
	if err := columnar.CheckSizes(content); err != nil {
		return nil, err
	}
	pictures, err := shown.Read(bytes.NewReader(content), int64(len(content)), func() {})
	if err != nil {
		return nil, err
	}
	var again bytes.Buffer
	if shown.Write(&again, pictures, func() {}) != nil || !bytes.HasPrefix(content, columnar.Unsigned(again.Bytes())) {
		return nil, errors.New("they are damaged")
	}
	return pictures, nil
}

// rescue adds to the recent pictures, and to the given verdicts, those that any node has saved.
func (a *Archive) rescue(ctx context.Context) {
	if silent := a.rescueFrom(ctx, a.config.Peers()); len(silent) == 0 {
		a.recent.await(0)
	}
}

// rescueFrom asks only some peers, and returns those that fell silent.
func (a *Archive) rescueFrom(ctx context.Context, peers []string) (silent []string) {
	a.takeOwnUnsealed()
	for saved := range a.replies(ctx, peers, request{Ask: askToSave}, workTimeout) {
		failures := saved.err
		for file, take := range a.takers() {
			if errors.Is(failures, errSilent) {
				break
			}
			var content bytes.Buffer
			err := a.download(ctx, saved.node, request{Ask: askChunk, File: file}, &content) // it may have none
			if failures = errors.Join(failures, err); err == nil {
				take(saved.node, content.Bytes())
			}
		}
		if errors.Is(failures, errSilent) {
			silent = append(silent, saved.node)
		}
	}
	a.takeBookmarked(ctx)
	a.cutLastFinals()
	return silent
}

// takeBookmarked takes the tracks in the newest bookmark of other rules. They are all that a killed program leaves, if it kept no pages.
func (a *Archive) takeBookmarked(ctx context.Context) {
	wanted := func(b *shelf.Bookmark) bool {
		last := shown.Moment{TimeMs: b.TimeMs, Final: true}
		return b.Rules != a.rules && cutMs(last) > a.recent.sealedThroughMs() && a.recent.find(last) == nil
	}
	for _, node := range a.bookmarkHolders(ctx, wanted) {
		content, _ := a.bookmarkOf(ctx, node) // then it fails its checksum
		b, err := shelf.ParseBookmark(content)
		if err != nil || !wanted(b) || !a.believes(shown.MarkOfFile(b.Tracks)) {
			continue
		}
		if pictures, err := shown.Read(bytes.NewReader(b.Tracks), int64(len(b.Tracks)), func() {}); err == nil {
			a.recent.putNew(pictures)
			return
		}
	}
}

// cutLastFinals computes those that fell due while no node ran. They are only ever stored, like the old rules' own.
func (a *Archive) cutLastFinals() {
	finals := a.uncut.Swap(nil)
	if finals == nil {
		return
	}
	for _, cut := range *finals {
		if a.recent.find(shown.Moment{TimeMs: cut.TimeMs, Final: true}) == nil {
			a.keepTracks(cut)
		}
	}
}

func (a *Archive) takers() map[shelf.File]func(node string, content []byte) {
	return map[shelf.File]func(string, []byte){shelf.UnsealedFile: a.takeUnsealed, shelf.VerdictsFile: a.takeVerdicts}
}

// claimShelf comes before any use of the files that are on no chain.
func (a *Archive) claimShelf() {
	if cluster, known := a.config.Cluster(); known {
		if err := a.shelf.Claim(cluster); err != nil {
			a.logger.Warn("could not mark its history as this cluster's", "error", err)
		}
	}
}

// mark is put in each of those files too, since one may be copied by itself. It is zero until the cluster is known.
func (h *History) mark() shown.Mark {
	if cluster, known := h.config.Cluster(); known {
		return shown.MarkOf(cluster)
	}
	return 0
}

// believes a file without a mark, or every cluster would lose its last seconds in the upgrade from an earlier program.
func (h *History) believes(mark shown.Mark) bool { return mark == 0 || mark == h.mark() }

func (a *Archive) takeOwnUnsealed() {
	a.claimShelf()
	for file, take := range a.takers() {
		if content, err := disk.ReadFile(a.shelf.Path(0, file)); !errors.Is(err, fs.ErrNotExist) {
			take(a.config.Node, content)
		}
	}
	a.takePages()
}

func (a *Archive) takeVerdicts(node string, content []byte) {
	text, err := shelf.CutSum(content)
	if err == nil {
		err = a.given.take(text, lastSequenceOf(a.ownNewest())+1)
	}
	if err != nil {
		a.logger.Warn("could not read the verdicts that a node saved before it sealed them", "of", node, "error", err)
	}
}

func (a *Archive) takeUnsealed(node string, content []byte) {
	pictures, err := readUnsealed(content)
	if err != nil {
		a.logger.Warn("could not read the tracks that a node saved before it sealed them", "of", node, "error", err)
		return
	}
	mark := shown.MarkOfFile(content)
	if !a.believes(mark) {
		a.logger.Warn("passed over a file of unsealed tracks, which is not known to be this cluster's", "of", node)
		return
	}
	if _, err := shelf.CutSum(content); mark == 0 && errors.Is(err, shelf.ErrNoSum) {
		a.putOnPages(pictures) // an earlier program kept none, and its file will be replaced
	}
	a.recent.putNew(pictures)
}
