package client

import (
	"time"

	"golang.org/x/sys/unix"
)

func askSocket(socket uintptr) (t transit) {
	bytes, _ := unix.IoctlGetUint32(int(socket), unix.SIOCOUTQ) // 0 if it fails
	t.unacknowledgedBytes = int64(bytes)
	if info, err := unix.GetsockoptTCPInfo(int(socket), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
		t.packetsIn, t.packetsOut = int64(info.Data_segs_in), int64(info.Delivered)
		t.unsentBytes, t.roundTrip = int64(info.Notsent_bytes), time.Duration(info.Rtt)*time.Microsecond
	}
	return t
}
