package ports

import (
	"runtime"
	"testing"
)

func TestAReservedPortIsFreeForItsNodeAndForNoOtherClaim(t *testing.T) {
	first := Reserve(3)
	runtime.GC()
	for port := first; port < first+3; port++ {
		if free, claimed := IsFree(Loopback(port)), Claim(port); !free || claimed {
			t.Errorf("port %d: free to listen at %t, claimed again %t", port, free, claimed)
		}
	}
}
