package sector_test

import (
	"testing"

	"coastpic/internal/known"
)

func TestASmallLieAtRestRaisesAnAlertAsSoonAsItEverDid(t *testing.T) {
	known.Bug(t, "W-58")
	falseBroadcast{0, 100, 100}.wantAlertAtSpeed(t, 0, 416)
}
