package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
)

// A process that is killed saves no unsealed tracks, and the next may have rules that cannot compute them. So each picture also
// goes on a page at once. No picture waits for that, and if the disk is slow or full, it does without.

const (
	// A page stays until its stretch is sealed, but a writer that has stopped must not fill the disk. These hold an hour.
	mostPages = 240
	// recentPages hold more than the recent pictures. The older ones are read only as their stretches close.
	recentPages = 12
)

// pages are the files of the pictures that have yet to be sealed: one for each stretch and process, named by its first cut.
type pages struct {
	due chan *shown.Picture

	mutex     sync.Mutex
	file      *os.File // nil unless a page is open
	open      shown.Page
	stretchMs int64
	lastMs    int64 // the newest cut that this process has put on a page
	frame     []byte
}

func (p *pages) offer(picture *shown.Picture) {
	select {
	case p.due <- picture:
	default:
	}
}

func (p *pages) close() {
	if p.file != nil {
		_ = p.file.Close() // what it has lost is not read
	}
	p.file, p.open = nil, shown.Page{}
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
	if (p.file == nil || p.stretchMs != stretchOf(atMs)) && a.beginPage(atMs) != nil {
		return
	}
	p.frame = p.open.Append(p.frame[:0], picture)
	if _, err := p.file.Write(p.frame); err != nil {
		p.close()
	} else if p.lastMs = atMs; picture.Final && len(p.due) == 0 {
		_ = p.file.Sync() // it outlasts a kill in any case
	}
}

func (a *Archive) beginPage(atMs int64) (err error) {
	a.pages.close()
	names, sealedMs := a.pageNames(), a.recent.sealedThroughMs()
	for i, name := range names {
		if firstMs, _ := strconv.ParseInt(name, 10, 64); i <= len(names)-mostPages || stretchOf(firstMs)+stretchMs <= sealedMs {
			_ = os.Remove(filepath.Join(a.pagesDir(), name)) // or else the next page does
		}
	}
	if err := errors.Join(a.checkRoom(), os.MkdirAll(a.pagesDir(), 0o750)); err != nil {
		return err
	}
	a.pages.stretchMs = stretchOf(atMs)
	for slices.Contains(names, strconv.FormatInt(atMs, 10)) { // an earlier process's, which may have got further than this one will
		atMs++
	}
	a.pages.file, err = os.Create(a.shelf.Path(atMs, shelf.PageFile))
	return err
}

// putOnPages gives each unsealed stretch of some pictures a whole page, unless an earlier call has.
func (a *Archive) putOnPages(pictures []*shown.Picture) {
	a.pages.mutex.Lock()
	defer a.pages.mutex.Unlock()
	stretches := map[int64][]*shown.Picture{}
	for _, p := range slices.SortedFunc(slices.Values(pictures), inOrderOfCut) {
		startMs := stretchOf(cutMs(p.Moment))
		stretches[startMs] = append(stretches[startMs], p)
	}
	for startMs, within := range stretches {
		path := a.shelf.Path(cutMs(within[0].Moment), shelf.PageFile)
		if _, err := os.Stat(path); err == nil || startMs+stretchMs <= a.recent.sealedThroughMs() || a.checkRoom() != nil {
			continue
		}
		var page shown.Page
		var content []byte
		for _, p := range within {
			content = page.Append(content, p)
		}
		if os.MkdirAll(a.pagesDir(), 0o750) != nil || os.WriteFile(path, content, 0o600) != nil {
			_ = os.Remove(path) // so that the next call tries again
		}
	}
}

// pageNames are oldest first.
func (a *Archive) pageNames() (names []string) {
	files, _ := os.ReadDir(a.pagesDir()) // it may have none
	for _, file := range files {
		names = append(names, file.Name())
	}
	return names
}

func (a *Archive) takePages() {
	names := a.pageNames()
	for _, name := range names[max(0, len(names)-recentPages):] {
		page, _ := os.ReadFile(filepath.Join(a.pagesDir(), name)) // it may just have been sealed
		a.recent.putNew(shown.ReadPage(page))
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

// pagedWithin returns the pictures of a stretch that are on any node's pages. It reads one page at a time.
func (a *Archive) pagedWithin(ctx context.Context, afterMs, throughMs int64) (pictures []*shown.Picture) {
	for _, firstMs := range a.pagesWithin(afterMs, throughMs) {
		page, _ := os.ReadFile(a.shelf.Path(firstMs, shelf.PageFile)) // the peers may have it
		pictures = complete(pictures, shown.ReadPage(page), afterMs, throughMs)
	}
	for node, answer := range a.askAll(ctx, a.config.Peers(), request{Ask: askPages, FromMs: afterMs, Ms: throughMs}, workTimeout) {
		var firsts []int64
		_ = json.Unmarshal(answer, &firsts) // then it offers none
		for _, firstMs := range firsts {
			var page bytes.Buffer
			_ = a.download(ctx, node, request{Ask: askChunk, Ms: firstMs, File: shelf.PageFile}, &page) // each frame has its checksum
			pictures = complete(pictures, shown.ReadPage(page.Bytes()), afterMs, throughMs)
		}
	}
	return pictures
}

func (a *Archive) dropPages() {
	a.pages.mutex.Lock()
	defer a.pages.mutex.Unlock()
	a.pages.close()
	a.pages.lastMs = 0
	if err := os.RemoveAll(a.pagesDir()); err != nil {
		a.logger.Error("could not drop the tracks that it may have computed wrongly", "error", err)
	}
}
