package client

import "golang.org/x/sys/unix"

func unacknowledgedBytes(socket uintptr) int64 {
	bytes, _ := unix.IoctlGetUint32(int(socket), unix.SIOCOUTQ) // 0 if it fails
	return int64(bytes)
}
