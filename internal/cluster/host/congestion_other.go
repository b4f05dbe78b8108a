//go:build !linux

package host

import "syscall"

func askForBBR(string, string, syscall.RawConn) error { return nil }
