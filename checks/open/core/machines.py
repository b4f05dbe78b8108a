"""Gives each node a clock, a boot id, a /dev/shm and, if asked, an ext4 disk of its own, whose power can be cut."""
import fcntl
import struct
import uuid

from lib import *


def _start(self):
    if has_own_network():
        nft(f"add rule ip cuts marks ct state new meta skgid {self.port} ct mark set {self.port}")
    boot = self.folder / "boot"
    if not boot.exists():
        (boot / "shm").mkdir(parents=True)
        (boot / "id").write_text(str(uuid.uuid4()) + "\n")
    others = "".join(f"umount -l {n.data} 2>/dev/null; " for n in self.cluster.nodes if n is not self)
    shell = f'{others}mount --bind {boot}/id /proc/sys/kernel/random/boot_id && mount --bind {boot}/shm /dev/shm && exec {PROGRAM} node --config {self.folder}/node.yaml'
    with open(self.log, "a") as log:
        self.process = subprocess.Popen(["unshare", "--mount", "sh", "-c", shell], stdout=log, stderr=log, stdin=subprocess.DEVNULL,
                                        env=os.environ | {"GOMAXPROCS": "4", "COASTPIC_CLOCK_STEP_FILE": str(self.folder / "step")}, group=self.port)
    CHILDREN.append(self.process)


def _disk(self):
    image = self.folder / "disk.img"
    if not image.exists():
        subprocess.run(f"truncate -s 4G {image} && mkfs.ext4 -q -E lazy_itable_init=1,lazy_journal_init=1 {image}", shell=True, check=True)
    self.data.mkdir(exist_ok=True)
    subprocess.run(["mount", "-o", "loop,noinit_itable,discard", image, self.data], check=True)
    shutil.rmtree(self.data / "lost+found", ignore_errors=True)


def power_cut(*nodes):
    """Drops what was not synced, and leaves the machines rebooted, with the nodes not yet started."""
    for n in nodes:
        n.process.send_signal(signal.SIGSTOP)
    for n in nodes:
        if os.path.ismount(n.data):
            fd = os.open(n.data, os.O_RDONLY)
            fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, without a flush of the journal
            os.close(fd)
    for n in nodes:
        n.kill()
        if os.path.ismount(n.data):
            need(until(lambda: subprocess.run(["umount", n.data]).returncode == 0, 10), "umount")
            n.disk()
        shutil.rmtree(n.folder / "boot")


def _step(self, seconds):
    (self.folder / "step.new").write_text(f"{seconds}s")
    (self.folder / "step.new").rename(self.folder / "step")


Node.start, Node.disk, Node.step = _start, _disk, _step
