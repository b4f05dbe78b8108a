// Package disk is how a node reaches its files. The functions are those of package os, and do the same.
//
// The one difference is that a simulation can mount a file system of its own on a folder, to cut its power or make it
// fail. As in a kernel, the path alone says which file system serves a call, so code that is given a folder needs nothing more.
package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// File is an open file or folder. On the machine's own disks it is an *os.File.
type File interface {
	io.ReadWriteSeeker
	io.ReaderAt
	io.WriterAt
	io.Closer
	Name() string
	Stat() (fs.FileInfo, error)
	Sync() error
	Truncate(size int64) error
}

// OpenFile is os.OpenFile.
func OpenFile(path string, flag int, mode fs.FileMode) (File, error) {
	return At(path).OpenFile(path, flag, mode)
}

// Open is os.Open.
func Open(path string) (File, error) { return OpenFile(path, os.O_RDONLY, 0) }

// Create is os.Create.
func Create(path string) (File, error) {
	return OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o666)
}

// CreateTemp is os.CreateTemp, in a folder that must be named.
func CreateTemp(dir, pattern string) (File, error) {
	prefix, suffix, _ := strings.Cut(pattern, "*")
	name := prefix + strconv.FormatUint(rand.Uint64(), 10) + suffix
	return OpenFile(filepath.Join(dir, name), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
}

// ReadFile is os.ReadFile.
func ReadFile(path string) ([]byte, error) {
	file, err := Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var content bytes.Buffer
	if info, err := file.Stat(); err == nil {
		content.Grow(int(info.Size()) + bytes.MinRead)
	}
	_, err = content.ReadFrom(file)
	return content.Bytes(), err
}

// WriteFile is os.WriteFile.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	file, err := OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// SyncDir makes the names in a folder outlast a power cut.
func SyncDir(dir string) error {
	file, err := Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Stat is os.Stat.
func Stat(path string) (fs.FileInfo, error) { return At(path).Stat(path) }

// ReadDir is os.ReadDir.
func ReadDir(dir string) ([]fs.DirEntry, error) { return At(dir).ReadDir(dir) }

// MkdirAll is os.MkdirAll.
func MkdirAll(dir string, mode fs.FileMode) error { return At(dir).MkdirAll(dir, mode) }

// Rename is os.Rename.
func Rename(from, to string) error { return At(from).Rename(from, to) }

// Link is os.Link.
func Link(from, to string) error { return At(from).Link(from, to) }

// Remove is os.Remove.
func Remove(path string) error { return At(path).Remove(path) }

// RemoveAll is os.RemoveAll.
func RemoveAll(path string) error { return At(path).RemoveAll(path) }
