package site

import (
	"fmt"
	"io"
	"testing"

	"golang.org/x/sys/unix"
)

func TestASerialPortPassesEveryByteAndEchoesNone(t *testing.T) {
	sensor, err := unix.Open("/dev/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_NONBLOCK, 0)
	if err != nil {
		t.Skipf("there are no pseudo-terminals: %v", err)
	}
	defer unix.Close(sensor)
	number, err := unix.IoctlGetUint32(sensor, unix.TIOCGPTN)
	if err != nil || unix.IoctlSetPointerInt(sensor, unix.TIOCSPTLCK, 0) != nil {
		t.Fatal(err)
	}
	port, err := openDevice(fmt.Sprint("/dev/pts/", number))
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	const noisy = "$RA\x03\x04\x13\x1a\x1c\x7fTTM\r\n"
	got := make([]byte, len(noisy))
	if _, err := unix.Write(sensor, []byte(noisy+"and enough to fill the read\n")); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadFull(port, got); string(got) != noisy {
		t.Errorf("read %q: %v", got, err)
	}
	if n, _ := unix.Read(sensor, got); n > 0 {
		t.Errorf("the sensor is sent %q", got[:n])
	}
}
