// Package bucket reaches an object store: an S3 bucket, or a folder in one.
package bucket

import (
	"bytes"
	"context"
	"errors"
	"io"
)

// ToEnd is the length of the rest of an object.
const ToEnd = -1

// ErrFailed is in the error of any request that a store has not carried out.
var ErrFailed = errors.New("the store has failed")

// Bucket holds objects, each of which appears whole or not at all. Their names are paths with slashes.
type Bucket interface {
	// Get writes a range of an object, or as much of that as there is. It stops at the writer's first error, and returns that.
	// Only fs.ErrNotExist says that there is no such object. Any other failure leaves that unknown.
	Get(ctx context.Context, name string, offset, length int64, to io.Writer) error
	// Put also writes to pace what it has just sent, so that may hold it back.
	Put(ctx context.Context, name string, content []byte, pace io.Writer) error
	// List returns what lies directly in a folder, in order of name.
	List(ctx context.Context, folder string) ([]Entry, error)
	// Delete succeeds if there is no such object.
	Delete(ctx context.Context, name string) error
	// String is its URL.
	String() string
}

// Entry is an object or a folder, by its name within its own folder.
type Entry struct {
	Name     string
	IsFolder bool
	Bytes    int64
}

// Read returns all of an object.
func Read(ctx context.Context, b Bucket, name string) ([]byte, error) {
	var content bytes.Buffer
	err := b.Get(ctx, name, 0, ToEnd, &content)
	return content.Bytes(), err
}
