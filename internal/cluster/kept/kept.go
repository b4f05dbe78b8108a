// Package kept holds a node's copies of the programs that it has run, each with its coast. After an upgrade only the old
// program can finish the old rules' last records, and every process that ran it may have been killed.
package kept

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/host"
	"coastpic/internal/cluster/wholefile"
	"coastpic/internal/coast"
)

// Command is what a copy is run with, before its folder. Every later program calls it so.
const Command = "finish-records"

const programFile, labelFile = "coastpic", "rules.json"

// Programs is a folder with a folder for each set of rules.
type Programs struct {
	Dir  string
	Host host.Host
}

// label is written last, so a copy without one does not exist.
type label struct {
	Rules  string          `json:"rules"`
	SHA256 string          `json:"sha256"` // of the program
	Coast  coast.Coast     `json:"coast"`
	Shape  json.RawMessage `json:"shape"`
}

func (p Programs) folder(rules string) string {
	return filepath.Join(p.Dir, strings.NewReplacer("/", "-", ".", "-").Replace(rules))
}

// Keep copies the running program, unless its copy is whole already.
func (p Programs) Keep(rules string, layout *coast.Layout) error {
	path := filepath.Join(p.folder(rules), programFile)
	sum, err := sumOf(p.Host.Program())
	if err != nil {
		return err
	}
	if present, _ := sumOf(disk.Open(path)); present != sum {
		if err := p.checkRoom(); err != nil {
			return err
		}
		if err := p.copyTo(path); err != nil {
			return err
		}
	}
	text, err := json.Marshal(label{rules, sum, layout.Coast, layout.Shape().Text()})
	if err != nil {
		return err
	}
	return wholefile.Write(filepath.Join(p.folder(rules), labelFile), text)
}

// leftBytes must be free beside a copy: what is reserved for the log, and as much for the history that an upgrade must close.
const leftBytes = 128 << 20

func (p Programs) checkRoom() error {
	program, err := p.Host.Program()
	if err != nil {
		return err
	}
	defer program.Close()
	bytes, err := io.Copy(io.Discard, program)
	if freeBytes, _, unknown := disk.At(p.Dir).Space(filepath.Dir(p.Dir)); unknown == nil && freeBytes < bytes+leftBytes {
		return fmt.Errorf("the disk has %d MiB free, and needs %d", freeBytes>>20, (bytes+leftBytes)>>20)
	}
	return err
}

func (p Programs) copyTo(path string) error {
	program, err := p.Host.Program()
	if err != nil {
		return err
	}
	defer program.Close()
	if err := disk.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	draft, err := disk.OpenFile(path+".draft", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o700)
	if err != nil {
		return err
	}
	// The log shares this disk, and its syncs would wait behind one of the whole file.
	const syncEveryBytes = 4 << 20
	for err == nil {
		if _, err = io.CopyN(draft, program, syncEveryBytes); err == nil {
			err = draft.Sync()
		}
	}
	if !errors.Is(err, io.EOF) {
		return errors.Join(err, draft.Close(), disk.Remove(draft.Name()))
	}
	return errors.Join(wholefile.Place(draft, path), draft.Close())
}

func sumOf(file io.ReadCloser, err error) (string, error) {
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return hex.EncodeToString(hash.Sum(nil)), err
}

func readLabel(folder string) (l label, err error) {
	text, err := disk.ReadFile(filepath.Join(folder, labelFile))
	if err != nil {
		return l, err
	}
	return l, json.Unmarshal(text, &l)
}

// Check says why there is no whole copy of the program of some rules.
func (p Programs) Check(rules string) error {
	l, err := readLabel(p.folder(rules))
	if sum, _ := sumOf(disk.Open(filepath.Join(p.folder(rules), programFile))); err != nil || l.Rules != rules || sum != l.SHA256 {
		return fmt.Errorf("%s has no whole copy of the program of %s: start one node with that program and its coast file, until the others are ready", p.Dir, rules)
	}
	return nil
}

// Run runs a copy that has been checked.
func (p Programs) Run(ctx context.Context, rules string, input io.Reader) error {
	return p.Host.Run(ctx, filepath.Join(p.folder(rules), programFile), []string{Command, p.folder(rules)}, input)
}

// Read returns the rules and the layout that a copy's folder is of.
func Read(folder string) (rules string, layout *coast.Layout, err error) {
	l, err := readLabel(folder)
	if err != nil {
		return "", nil, err
	}
	shape, err := coast.ParseShape(l.Shape)
	if err != nil {
		return "", nil, err
	}
	layout, err = shape.LayOut(l.Coast)
	return l.Rules, layout, err
}

// KeepOnly deletes the copies of all other rules.
func (p Programs) KeepOnly(rules string) error {
	folders, err := disk.ReadDir(p.Dir)
	for _, folder := range folders {
		if path := filepath.Join(p.Dir, folder.Name()); path != p.folder(rules) {
			err = errors.Join(err, disk.RemoveAll(path))
		}
	}
	return err
}
