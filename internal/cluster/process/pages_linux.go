package process

import (
	"os"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// UseHugePages asks Linux to back the heap with pages of 2 MiB, which many distributions do only on
// request. The fusion reads all over hundreds of megabytes, and with small pages most of those reads
// also miss the processor's table of pages, which is dear in a virtual machine.
//
// Go has no way to ask for its heap. So this takes blocks, which cost nothing until they are touched,
// asks for those, and gives them back to the allocator, which always fills the lowest addresses first.
func UseHugePages() {
	if mode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory"); string(mode) == "2\n" {
		return // here even untouched memory counts, and there may not be so much
	}
	// Go clears a whole block if any of it has been used before, so they are small.
	const blockBytes = 16 << 20
	const mostBytes = 8 << 30 // Go's records of the blocks take a thousandth of their size
	blocks := make([][]byte, min(machineCeiling(), mostBytes)/blockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // a refusal costs only speed
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
}
