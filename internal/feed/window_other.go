//go:build !linux

package feed

import "net"

func offeredBytes(*net.TCPConn) int { return 0 }
