// Package jotter keeps the last few notes of a process on its disk. A note outlasts a kill as soon as it is added, and a
// power cut a moment later. No writer waits for a sync.
package jotter

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"coastpic/internal/cluster/disk"
)

const syncAfter = 500 * time.Millisecond

// Jotter has two pages, each a file with a line for each note: its checksum, and its JSON.
type Jotter[Note any] struct {
	path string

	mutex    sync.Mutex
	page     disk.File // nil until a note is added to it
	unsynced bool
}

// At returns the jotter whose newer page is at a path.
func At[Note any](path string) *Jotter[Note] { return &Jotter[Note]{path: path} }

func (j *Jotter[Note]) olderPath() string { return j.path + ".older" }

// Add writes a note on the newer page.
func (j *Jotter[Note]) Add(note Note) error {
	text, err := json.Marshal(note)
	if err != nil {
		return err
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if err := j.open(); err != nil {
		return err
	}
	if !j.unsynced {
		j.unsynced = true
		time.AfterFunc(syncAfter, j.sync)
	}
	_, err = fmt.Fprintf(j.page, "\n%s %s", sumOf(text), text) // the newline comes first, since the last line may be torn
	return err
}

func sumOf(text []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) }

func (j *Jotter[Note]) open() (err error) {
	if j.page != nil {
		return nil
	}
	if err := disk.MkdirAll(filepath.Dir(j.path), 0o700); err != nil {
		return err
	}
	j.page, err = disk.OpenFile(j.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	return err
}

// sync closes the page too, so that a jotter needs no closing. If it fails, the notes are still safe from a kill.
func (j *Jotter[Note]) sync() {
	j.mutex.Lock()
	page := j.page
	j.page, j.unsynced = nil, false
	j.mutex.Unlock()
	finish(page)
}

func finish(page disk.File) {
	if page != nil {
		_, _ = page.Sync(), page.Close()
	}
}

// Turn drops the older page, and begins a new one.
func (j *Jotter[Note]) Turn() error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	go finish(j.page)
	j.page = nil
	err := disk.Rename(j.path, j.olderPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Clear drops both pages.
func (j *Jotter[Note]) Clear() error { return errors.Join(j.Turn(), disk.RemoveAll(j.olderPath())) }

// Notes returns those that can be read, oldest first.
func (j *Jotter[Note]) Notes() (notes []Note) {
	j.mutex.Lock()
	older, _ := disk.ReadFile(j.olderPath()) // either page may be missing
	newer, _ := disk.ReadFile(j.path)
	j.mutex.Unlock()
	for line := range bytes.SplitSeq(append(older, newer...), []byte("\n")) {
		var note Note
		if sum, text, _ := bytes.Cut(line, []byte(" ")); string(sum) == sumOf(text) && json.Unmarshal(text, &note) == nil {
			notes = append(notes, note)
		}
	}
	return notes
}
