//go:build !linux

package process

func shortenSlices() {}
