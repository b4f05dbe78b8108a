// Package buckettest gives tests a bucket: one in memory, or one on a real S3 server.
package buckettest

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"coastpic/internal/cluster/bucket"
)

// Memory is a bucket that can be made to fail. The zero value is empty.
type Memory struct {
	mutex   sync.Mutex
	objects map[string][]byte
	fault   Fault
}

// Fault comes before each request, which fails with its error. The method is GET, PUT, LIST or DELETE.
type Fault func(ctx context.Context, method, name string) error

// Down refuses every request.
func Down(context.Context, string, string) error {
	return fmt.Errorf("%w: it is down", bucket.ErrFailed)
}

// SetFault replaces the fault, which may be nil.
func (m *Memory) SetFault(fault Fault) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.fault = fault
}

// Change gives a test the objects. It may replace their contents, but must not write to them.
func (m *Memory) Change(change func(objects map[string][]byte)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.objects == nil {
		m.objects = map[string][]byte{}
	}
	change(m.objects)
}

// Names returns those that contain some text, in order.
func (m *Memory) Names(containing string) (names []string) {
	m.Change(func(objects map[string][]byte) { names = slices.Sorted(maps.Keys(objects)) })
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, containing) })
}

func (m *Memory) request(ctx context.Context, method, name string, do func(objects map[string][]byte)) error {
	m.mutex.Lock()
	fault := m.fault
	m.mutex.Unlock()
	if fault != nil {
		if err := fault(ctx, method, name); err != nil {
			return err
		}
	}
	m.Change(do)
	return nil
}

func (m *Memory) String() string { return "s3://memory" }

// Get implements bucket.Bucket.
func (m *Memory) Get(ctx context.Context, name string, offset, length int64, to io.Writer) error {
	var content []byte
	var found bool
	if err := m.request(ctx, "GET", name, func(objects map[string][]byte) { content, found = objects[name] }); err != nil {
		return err
	} else if !found {
		return fs.ErrNotExist
	}
	content = content[min(offset, int64(len(content))):]
	if length != bucket.ToEnd {
		content = content[:min(length, int64(len(content)))]
	}
	_, err := to.Write(content)
	return err
}

// Put implements bucket.Bucket.
func (m *Memory) Put(ctx context.Context, name string, content []byte, pace io.Writer) error {
	if _, err := pace.Write(content); err != nil {
		return err
	}
	return m.request(ctx, "PUT", name, func(objects map[string][]byte) { objects[name] = slices.Clone(content) })
}

// List implements bucket.Bucket.
func (m *Memory) List(ctx context.Context, folder string) ([]bucket.Entry, error) {
	entries := map[string]bucket.Entry{}
	err := m.request(ctx, "LIST", folder, func(objects map[string][]byte) {
		for name, content := range objects {
			rest, within := strings.CutPrefix(name, strings.TrimLeft(path.Join("/", folder)+"/", "/"))
			if first, _, isFolder := strings.Cut(rest, "/"); within && isFolder {
				entries[first] = bucket.Entry{Name: first, IsFolder: true}
			} else if within {
				entries[first] = bucket.Entry{Name: first, Bytes: int64(len(content))}
			}
		}
	})
	return slices.SortedFunc(maps.Values(entries), func(a, b bucket.Entry) int { return strings.Compare(a.Name, b.Name) }), err
}

// Delete implements bucket.Bucket.
func (m *Memory) Delete(ctx context.Context, name string) error {
	return m.request(ctx, "DELETE", name, func(objects map[string][]byte) { delete(objects, name) })
}
