// Package ports chooses ports on loopback for nodes that are yet to start.
//
// Seeing that a port is free is not enough. It lies idle until its node starts, and again whenever
// that is down, and another cluster on this machine could choose it meanwhile. So whoever chooses a
// TCP port keeps the UDP port of the same number. Others respect that, and it ends with the process.
package ports

import (
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
)

// The system gives ports above these to outgoing connections, which respect no claim.
const lowest, highest = 10_000, 32_000

// claims keeps the sockets from being closed as garbage.
var claims sync.Map

// Reserve returns the first of some ports in a row, which stay reserved until this process ends.
// If it finds none, the node that gets the last ones tried will say so.
func Reserve(count int) (first int) {
	for range 1000 {
		first = lowest + rand.IntN(highest-lowest-count)
		claimed := 0
		for claimed < count && Claim(first+claimed) {
			claimed++
		}
		if claimed == count {
			break
		}
	}
	return first
}

// Claim reserves one port until this process ends, and reports whether nobody else had or used it.
func Claim(port int) bool {
	claim, err := net.ListenPacket("udp", Loopback(port))
	if err != nil {
		return false
	}
	claims.Store(port, claim)
	return IsFree(Loopback(port))
}

// ReserveAddress reserves a port, and returns its address.
func ReserveAddress() string { return Loopback(Reserve(1)) }

// Loopback is the address of a port on this machine.
func Loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// IsFree reports whether a node could listen at an address now.
func IsFree(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}
