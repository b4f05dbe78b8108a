//go:build !linux

package process

// UseHugePages does nothing but on Linux.
func UseHugePages() {}
