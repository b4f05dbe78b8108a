package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// Every error of the machine is sorted here, and never reaches Pebble. So whatever Pebble complains of is about
// bytes that it has read, and only that is damage. A shortage is waited out. Anything else ends the process.
var (
	// ErrDamaged marks files that were read, and are wrong. The store must be set aside.
	ErrDamaged = errors.New("its logs are damaged")
	// ErrUnreadable marks a read that the device failed. That may be a bad block, or a volume that is away for a moment.
	ErrUnreadable = errors.New("its logs cannot be read")
	// ErrForeign marks the store of another node. No new process would fare better.
	ErrForeign = errors.New("its disk holds another node's logs")
)

func isAny(err error, causes ...error) bool {
	return err != nil && slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

func full(err error) bool { return isAny(err, syscall.ENOSPC, syscall.EDQUOT) }

func shortage(err error) bool {
	return full(err) || isAny(err, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EAGAIN)
}

// ofTheFiles reports whether a call has told how the files are, be it that one is missing or has ended.
func ofTheFiles(err error) bool { return err == nil || isAny(err, io.EOF, fs.ErrNotExist, fs.ErrExist) }

func failedRead(err error) error {
	if isAny(err, syscall.EIO, syscall.EBADMSG) {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return fmt.Errorf("its logs cannot be opened: %w", err)
}

func failedWrite(err error) error { return fmt.Errorf("its disk refused a write: %w", err) }

func damage(err error) error { return fmt.Errorf("%w: %w", ErrDamaged, err) }
