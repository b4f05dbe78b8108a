package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/cluster/disk"
)

// A process that is killed saves no unsealed tracks, and the next may have rules that cannot compute them. So each picture also
// goes on a page at once. No picture waits for that, and if the disk hangs or has no byte left, it does without.
// A page stays until its stretch is sealed, however long that takes: so do the stretch's records in the log, which are far larger.

// recentPages hold more than the recent pictures. The older ones are read only as their stretches close.
const recentPages = 12

// pages are the files of the pictures that have yet to be sealed. Each has some of one stretch, and is named by its first cut.
type pages struct {
	due chan *shown.Picture

	mutex sync.Mutex
	openPage
	lastMs int64 // the newest cut that this process has put on a page
}

// openPage is where the pictures of one stretch go.
type openPage struct {
	stretchMs int64
	paged     map[shown.Moment]bool // on any page of the stretch, so that a process that keeps restarting adds nothing
	file      disk.File             // nil until it has a picture
	page      shown.Page
	frame     []byte
}

func (p *pages) offer(picture *shown.Picture) {
	select {
	case p.due <- picture:
	default:
	}
}

func (p *openPage) close() {
	if p.file != nil {
		_ = p.file.Close() // what it has lost is not read
	}
	p.file, p.page = nil, shown.Page{}
}

func (p *openPage) sync() {
	if p.file != nil {
		_ = p.file.Sync() // it outlasts a kill in any case
	}
}

func (a *Archive) pagesDir() string { return a.shelf.Path(0, shelf.PagesDir) }

func (a *Archive) keepPages(ctx context.Context) {
	for ctx.Err() == nil || len(a.pages.due) > 0 {
		select {
		case picture := <-a.pages.due:
			a.addToPage(picture)
		case <-ctx.Done():
		}
	}
	a.pages.mutex.Lock()
	defer a.pages.mutex.Unlock()
	a.pages.close()
}

// addToPage says nothing of a failure, since the writer meets the same disk.
func (a *Archive) addToPage(picture *shown.Picture) {
	p, atMs := &a.pages, cutMs(picture.Moment)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if atMs <= p.lastMs { // a replica that cannot get past some record repeats its steps without end
		return
	}
	if a.recent.find(picture.Moment) != picture { // it has been sealed or distrusted meanwhile
		return
	}
	if a.putOnPage(&p.openPage, picture) != nil {
		return
	}
	if p.lastMs = atMs; picture.Final && len(p.due) == 0 {
		p.sync()
	}
}

func (a *Archive) putOnPage(p *openPage, picture *shown.Picture) (err error) {
	atMs := cutMs(picture.Moment)
	if p.paged == nil || p.stretchMs != stretchOf(atMs) {
		a.turnPage(p, stretchOf(atMs))
	}
	if p.paged[picture.Moment] {
		return nil
	}
	first := p.file == nil
	if p.frame = p.frame[:0]; first {
		if p.file, err = a.createPage(atMs); err != nil {
			return err
		}
		p.frame = p.page.Begin(p.frame, a.mark())
	}
	p.frame = p.page.Append(p.frame, picture)
	if _, err := p.file.Write(p.frame); err != nil {
		if first {
			_ = disk.Remove(p.file.Name()) // or a full disk would get an empty file for each picture
		}
		p.close()
		return err
	}
	p.paged[picture.Moment] = true
	return nil
}

func (a *Archive) turnPage(p *openPage, startMs int64) {
	p.sync()
	p.close()
	sealedMs := a.recent.sealedThroughMs()
	p.stretchMs, p.paged = startMs, map[shown.Moment]bool{}
	for _, name := range a.pageNames() {
		switch firstMs, _ := strconv.ParseInt(name, 10, 64); {
		case stretchOf(firstMs)+stretchMs <= sealedMs:
			_ = disk.Remove(filepath.Join(a.pagesDir(), name)) // or else the next page does
		case stretchOf(firstMs) == startMs:
			for _, picture := range a.ownPage(name) {
				p.paged[picture.Moment] = true
			}
		}
	}
}

func (a *Archive) createPage(atMs int64) (disk.File, error) {
	if err := disk.MkdirAll(a.pagesDir(), 0o750); err != nil {
		return nil, err
	}
	for ; ; atMs++ {
		if file, err := disk.OpenFile(a.shelf.Path(atMs, shelf.PageFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); !errors.Is(err, fs.ErrExist) {
			return file, err
		}
	}
}

// putOnPages adds those of some pictures that are neither sealed nor on a page.
func (a *Archive) putOnPages(pictures []*shown.Picture) {
	a.pages.mutex.Lock()
	defer a.pages.mutex.Unlock()
	var p openPage
	for _, picture := range slices.SortedFunc(slices.Values(pictures), inOrderOfCut) {
		if cutMs(picture.Moment) > a.recent.sealedThroughMs() {
			_ = a.putOnPage(&p, picture) // the next call tries again
		}
	}
	p.sync()
	p.close()
}

func (a *Archive) ownPage(name string) []*shown.Picture {
	page, _ := disk.ReadFile(filepath.Join(a.pagesDir(), name)) // it may just have been sealed
	return a.readPage(page)
}

func (a *Archive) readPage(page []byte) []*shown.Picture {
	if !a.believes(shown.MarkOfPage(page)) {
		return nil
	}
	return shown.ReadPage(page)
}

// pageNames are oldest first.
func (a *Archive) pageNames() (names []string) {
	files, _ := disk.ReadDir(a.pagesDir()) // it may have none
	for _, file := range files {
		names = append(names, file.Name())
	}
	return names
}

func (a *Archive) takePages() {
	names := a.pageNames()
	for _, name := range names[max(0, len(names)-recentPages):] {
		a.recent.putNew(a.ownPage(name))
	}
}

// pagesWithin returns the first cuts of the pages that may have a cut from one time to another.
func (a *Archive) pagesWithin(fromMs, toMs int64) (firsts []int64) {
	a.claimShelf()
	for _, name := range a.pageNames() {
		if firstMs, _ := strconv.ParseInt(name, 10, 64); stretchOf(fromMs) <= firstMs && stretchOf(firstMs) <= toMs {
			firsts = append(firsts, firstMs)
		}
	}
	return firsts
}

// pagedWithin returns the pictures of a stretch that are on this node's pages. It reads one page at a time.
func (a *Archive) pagedWithin(afterMs, throughMs int64) (pictures []*shown.Picture) {
	for _, firstMs := range a.pagesWithin(afterMs, throughMs) {
		pictures = complete(pictures, a.ownPage(strconv.FormatInt(firstMs, 10)), afterMs, throughMs)
	}
	return pictures
}

// takeOffered reports whether a peer has given all the pages that it can.
func (a *Archive) takeOffered(ctx context.Context, offer reply, take func([]*shown.Picture)) bool {
	if offer.err != nil {
		return strings.Contains(offer.err.Error(), unknownQuestion) // an earlier program has none
	}
	var firsts []int64
	_ = json.Unmarshal(offer.data, &firsts) // then it offers none
	for _, firstMs := range firsts {
		var page bytes.Buffer
		err := a.download(ctx, offer.node, request{Ask: askChunk, Ms: firstMs, File: shelf.PageFile}, &page)
		if take(a.readPage(page.Bytes())); errors.Is(err, errSilent) { // each frame has its checksum
			return false
		}
	}
	return true
}

func (a *Archive) dropPages() {
	a.pages.mutex.Lock()
	defer a.pages.mutex.Unlock()
	a.pages.close()
	a.pages.lastMs, a.pages.paged = 0, nil
	if err := disk.RemoveAll(a.pagesDir()); err != nil {
		a.logger.Error("could not drop the tracks that it may have computed wrongly", "error", err)
	}
}
