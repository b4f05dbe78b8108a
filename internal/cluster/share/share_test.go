package share

import (
	"strconv"
	"testing"
)

func TestTheGreatestHolderGivesUpItsFirstClaim(t *testing.T) {
	var a Account[string]
	check := func(item string, held, total int) {
		t.Helper()
		if gotItem, gotHeld := a.Greatest(); gotItem != item || gotHeld != held || a.Total() != total {
			t.Errorf("got %q of %d in %d, and want %q of %d in %d", gotItem, gotHeld, a.Total(), item, held, total)
		}
	}
	a1, b1 := a.Claim("a", "a1", 2), a.Claim("b", "b1", 2)
	check("a1", 2, 4) // among equals, the newcomer stays
	b2 := a.Claim("b", "b2", 1)
	check("b1", 3, 5)
	b1.Keep()
	check("b2", 3, 5)
	b1.Offer()
	a1.Resize(9)
	check("a1", 9, 12)
	a1.Release()
	a1.Release()
	a1.Resize(5)
	check("b1", 3, 3)
	b1.Release()
	b2.Release()
	check("", 0, 0)
}

func TestAFloodUsesUpOnlyItsOwnRationAndLittleMemory(t *testing.T) {
	rations := NewRations(0.001, 1)
	if !rations.Allow("flood") || rations.Allow("flood") {
		t.Error("the ration is not one")
	}
	for i := range 3 * mostRations {
		if !rations.Allow(strconv.Itoa(i)) || len(rations.byName) > mostRations+100 {
			t.Fatalf("holder %d was refused, or %d are too many to keep", i, len(rations.byName))
		}
	}
}

func TestAnAddressOfIPv6StandsForItsNetwork(t *testing.T) {
	for remote, want := range map[string]string{"10.0.0.1:80": "10.0.0.1", "[::ffff:10.0.0.1]:80": "10.0.0.1", "[2001:db8::7]:80": "2001:db8::/64"} {
		if got := Address(remote); got != want {
			t.Errorf("%s is %s", remote, got)
		}
	}
}
