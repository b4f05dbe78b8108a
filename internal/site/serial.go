package site

import (
	"cmp"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
	"golang.org/x/term"
)

// openDevice opens a pipe, or a serial port as a plain stream of bytes. As a terminal, a port would echo each byte to the sensor,
// and take line noise for Ctrl-C or the end of the file. Its speed stays as it was set.
func openDevice(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOCTTY, 0)
	if err != nil {
		return nil, err
	}
	var modeErr error
	raw, err := file.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			if term.IsTerminal(int(fd)) {
				_, modeErr = term.MakeRaw(int(fd))
			}
		})
	}
	if err = cmp.Or(err, modeErr); err != nil {
		file.Close()
		return nil, fmt.Errorf("putting the port in raw mode: %w", err)
	}
	return file, nil
}
