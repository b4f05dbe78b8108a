package live_test

import (
	"os/exec"
	"syscall"
	"testing"
	"time"

	"coastpic/internal/known"
	"coastpic/internal/trial/rig"
)

// A volume is put back from a snapshot (LVM, ZFS, a cloud disk) while its machine stays up. It needs the right to mount a loop device.
func TestAVolumeThatIsRolledBackWithoutARebootCatchesUpBeforeItVotes(t *testing.T) {
	t.Parallel()
	known.Bug(t, "L-4")
	c := rig.Start(t, sound, 3)
	dir, image := c.Nodes[1].DataDir, c.Nodes[1].DataDir+".img"
	shell := func(script string) error {
		output, err := exec.Command("sh", "-ec", script, "sh", dir, image).CombinedOutput()
		if err != nil {
			t.Logf("%s: %s", script, output)
		}
		return err
	}
	c.Kill(1)
	if shell(`truncate -s 4G "$2"; mkfs.ext4 -q "$2"; mv "$1" "$1.was"; mkdir "$1"`) != nil {
		t.Skip("no file system can be made")
	}
	device, err := exec.Command("losetup", "--find", "--show", image).Output()
	if err != nil {
		t.Skip("no loop device can be had")
	}
	image = string(device[:len(device)-1])
	t.Cleanup(func() { _ = shell(`umount -l "$1" || true; losetup -d "$2"`) })
	do := func(script string) {
		if shell(script) != nil {
			t.FailNow()
		}
	}
	if shell(`mount "$2" "$1"`) != nil {
		t.Skip("nothing can be mounted")
	}
	do(`cp -a "$1.was/." "$1"`)
	c.Restart(1)
	c.AwaitReady(0, 1, 2)

	c.Kill(1, 2) // n3 stays down, and so lags
	do(`sync -f "$1"; umount "$1"; cp --sparse=always "$1.img" "$1.snapshot"; mount "$2" "$1"; touch "$1/since"`)
	c.Restart(1)
	c.AwaitReady(0, 1)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 12)
	traffic.stop()

	c.Signal(syscall.SIGSTOP, 0) // its disk is sound, and has every report
	c.Kill(1)
	do(`umount "$1"; cp --sparse=always "$1.snapshot" "$1.img"; blockdev --flushbufs "$2"; mount "$2" "$1"; rm "$1.snapshot"`)
	if shell(`test ! -e "$1/since"`) != nil {
		c.Signal(syscall.SIGCONT, 0)
		t.Skip("the volume was not rolled back: another mount namespace may have kept it mounted")
	}
	c.Restart(1, 2)
	if holdsWithin(10*time.Second, func() error { return acceptsScanAged(c, 0, 1, 2) }) == nil {
		t.Error("n2 has voted with its old disk, and scans are accepted without those that it had acknowledged")
	}
	c.Signal(syscall.SIGCONT, 0)
	time.Sleep(3 * time.Second)
	c.AwaitReady(1, 2)
	checkKept(t, c, 2, traffic.scans())
}
