//go:build !linux

package client

func unacknowledgedBytes(uintptr) int64 { return 0 }
