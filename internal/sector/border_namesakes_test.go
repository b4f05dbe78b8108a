package sector_test

import (
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// The eastern ship falls silent at second 90.
func TestOneMMSIInTwoSectorsIsFlaggedInBoth(t *testing.T) {
	for _, eastM := range [][2]int{{-9000, 9000}, {-1000, 9000}, {-1000, 1000}} {
		o := overABorder(140, func(second int) (radar, receiver []string) {
			ships := []string{fmt.Sprint("1,mmsi=235000001,vn=2,e=", eastM[0]), "3,mmsi=235000003,n=3000,e=5000,vn=2", fmt.Sprint("2,mmsi=235000001,n=1500,vn=2,e=", eastM[1])}
			return nil, ships[:3-second/90]
		})
		for second, want := range map[int64]int{30: 2, 31: 2, 32: 2, 33: 2, 34: 2, 89: 2, 128: 0} {
			for _, at := range []moment{{second, 0}, {second, sector.FinalRevision}} {
				flagged := 0
				for _, tracks := range o.tracks[at] {
					if len(tracks) == 1 && tracks[0].Flags&api.MMSIConflict != 0 {
						flagged++
					}
				}
				if flagged != want {
					t.Errorf("with ships at %v m, %+v flags %d", eastM, at, flagged)
				}
			}
		}
		if !o.raised["spoof in lane 4"] && !o.raised["spoof in lane 5"] {
			t.Errorf("with ships at %v m, the alerts are %v", eastM, o.raised)
		}
	}
}
