// Package mounts keeps the file systems that tests mount out of other processes' sight.
//
// A new mount namespace copies every mount that its maker sees, and keeps that file system alive after a test has unmounted it.
// A disk whose power the test had cut would then be mounted again still dead.
package mounts

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const hidden = "COASTPIC_OWN_MOUNTS"

// Hide starts the test program anew in a mount namespace of its own. Call it first in TestMain.
// It does nothing without the right to mount, since the tests then mount nothing.
func Hide() {
	runtime.LockOSThread() // the namespace is the thread's
	defer runtime.UnlockOSThread()
	if os.Getenv(hidden) != "" || unix.Unshare(unix.CLONE_NEWNS) != nil {
		return
	}
	program, err := os.Executable()
	if err == nil {
		err = unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")
	}
	if err == nil {
		err = unix.Exec(program, os.Args, append(os.Environ(), hidden+"=1"))
	}
	panic(err)
}
