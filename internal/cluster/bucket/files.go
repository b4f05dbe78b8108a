package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"coastpic/internal/cluster/disk"
)

// AsFolder gives one goroutine a path under which package disk reaches a bucket, as far as a backup or a restore needs that.
// Callers take a file that cannot be read for a damaged one, so the first
// request that fails ends the context and all later requests, and is what AsFolder returns.
func AsFolder(ctx context.Context, b Bucket, use func(ctx context.Context, dir string) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	f := &files{ctx: ctx, fail: fail, bucket: b, dir: path.Clean(b.String()), listed: map[string][]Entry{}, drafts: map[string]*bytes.Buffer{}}
	defer disk.Mount(f.dir, f)()
	err := use(ctx, f.dir)
	return cmp.Or(context.Cause(ctx), err)
}

// Serves reports whether a path lies in such a folder.
func Serves(path string) bool {
	_, is := disk.At(path).(*files)
	return is
}

// NameOf returns the URL of such a folder, and any other as it is.
func NameOf(dir string) string {
	if f, is := disk.At(dir).(*files); is {
		return f.bucket.String()
	}
	return dir
}

type files struct {
	disk.FileSystem // nil: the rest is for logs

	ctx    context.Context
	fail   context.CancelCauseFunc
	bucket Bucket
	dir    string

	listed map[string][]Entry       // by folder, so that each is listed once
	drafts map[string]*bytes.Buffer // temporary files, which are uploaded when they get their names
}

func (f *files) request(file string, do func(name string) error) error {
	err := context.Cause(f.ctx)
	if err == nil {
		err = do(strings.TrimLeft(strings.TrimPrefix(file, f.dir), "/"))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.fail(err)
	}
	return err
}

func (f *files) list(dir string) (entries []Entry, err error) {
	entries, known := f.listed[dir]
	if known {
		return entries, nil
	}
	err = f.request(dir, func(name string) error {
		if entries, err = f.bucket.List(f.ctx, name); err == nil {
			f.listed[dir] = entries
		}
		return err
	})
	return entries, err
}

func find(entries []Entry, name string) (at int, found bool) {
	return slices.BinarySearchFunc(entries, name, func(e Entry, name string) int { return strings.Compare(e.Name, name) })
}

func (f *files) Stat(file string) (fs.FileInfo, error) {
	if draft := f.drafts[file]; draft != nil {
		return info{Entry{Name: path.Base(file), Bytes: int64(draft.Len())}}, nil
	}
	entries, err := f.list(path.Dir(file))
	if at, found := find(entries, path.Base(file)); found {
		return info{entries[at]}, nil
	}
	return nil, &fs.PathError{Op: "stat", Path: file, Err: cmp.Or(err, fs.ErrNotExist)}
}

func (f *files) ReadDir(dir string) (found []fs.DirEntry, _ error) {
	entries, err := f.list(dir)
	for _, e := range entries {
		found = append(found, fs.FileInfoToDirEntry(info{e}))
	}
	return found, err
}

// MkdirAll only notes the folder, since a bucket has none of its own.
func (f *files) MkdirAll(dir string, _ fs.FileMode) error {
	if dir == f.dir {
		return nil
	}
	return f.note(dir, Entry{IsFolder: true})
}

func (f *files) note(file string, e Entry) error {
	entries, err := f.list(path.Dir(file))
	if err != nil {
		return err
	}
	e.Name = path.Base(file)
	if at, found := find(entries, e.Name); found {
		entries[at] = e
	} else {
		f.listed[path.Dir(file)] = slices.Insert(entries, at, e)
	}
	return f.MkdirAll(path.Dir(file), 0)
}

func (f *files) OpenFile(name string, flag int, _ fs.FileMode) (disk.File, error) {
	opened := &file{name: name, written: new(bytes.Buffer), close: func() error { return nil }}
	switch draft := f.drafts[name]; {
	case flag&os.O_EXCL != 0:
		f.drafts[name] = opened.written
	case flag&os.O_TRUNC != 0:
		opened.close = func() error { return f.upload(name, opened.written.Bytes()) }
	case flag != os.O_RDONLY:
		return nil, &fs.PathError{Op: "open", Path: name, Err: errors.ErrUnsupported}
	case draft != nil:
		opened.SectionReader = io.NewSectionReader(bytes.NewReader(draft.Bytes()), 0, int64(draft.Len()))
	case name != f.dir:
		found, err := f.Stat(name)
		if err != nil {
			return nil, err
		}
		opened.SectionReader = io.NewSectionReader(&reader{bytes: found.Size(), get: func(offset, length int64, to io.Writer) error {
			return f.request(name, func(object string) error { return f.bucket.Get(f.ctx, object, offset, length, to) })
		}}, 0, found.Size())
	}
	return opened, nil
}

// upload also reads the file back.
func (f *files) upload(file string, content []byte) error {
	return f.request(file, func(name string) error {
		const tries = 3 // another node's backup may write the same file meanwhile
		for range tries {
			if err := f.bucket.Put(f.ctx, name, bytes.NewReader(content), int64(len(content))); err != nil {
				return err
			}
			if back, err := Read(f.ctx, f.bucket, name); err != nil {
				return err
			} else if bytes.Equal(back, content) {
				return f.note(file, Entry{Bytes: int64(len(content))})
			}
		}
		return fmt.Errorf("%s does not give back what it has been given as %s", f.bucket, name)
	})
}

// Rename leaves an object where it was too: a backup moves one only to put another in its place.
func (f *files) Rename(from, to string) error {
	content, err := disk.ReadFile(from)
	if err != nil {
		return err
	}
	delete(f.drafts, from)
	return f.upload(to, content)
}

// Remove deletes no object, and so a backup's keys need no right to.
func (f *files) Remove(file string) error {
	delete(f.drafts, file)
	return nil
}

// file is open either for reading or for writing.
type file struct {
	*io.SectionReader
	written *bytes.Buffer
	name    string
	close   func() error
}

func (f *file) Name() string                     { return f.name }
func (f *file) Write(b []byte) (int, error)      { return f.written.Write(b) }
func (f *file) Close() error                     { return f.close() }
func (*file) Sync() error                        { return nil }
func (*file) Stat() (fs.FileInfo, error)         { return nil, errors.ErrUnsupported }
func (*file) Truncate(int64) error               { return errors.ErrUnsupported }
func (*file) WriteAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }

type info struct{ entry Entry }

func (i info) Name() string     { return i.entry.Name }
func (i info) Size() int64      { return i.entry.Bytes }
func (i info) IsDir() bool      { return i.entry.IsFolder }
func (info) ModTime() time.Time { return time.Time{} }
func (info) Sys() any           { return nil }

func (i info) Mode() fs.FileMode {
	if i.IsDir() {
		return fs.ModeDir
	}
	return 0
}
