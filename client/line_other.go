//go:build !linux

package client

func askSocket(uintptr) transit { return transit{} }
