package sector_test

import (
	"fmt"
	"testing"
)

// Earlier releases stored a merge without its tracks' ids.
func TestAVesselThatLeftAnEarlierReleasesMergeIsLostOnceThatIsUndone(t *testing.T) {
	for k := range 2 {
		t.Run(fmt.Sprint("vessel ", k), func(t *testing.T) {
			c := mergedConvoy(t, false)
			c.vanish(k)
			c.run(20)
			stored := must(c.final.LastSnapshot().Read())
			stored.Orders.Rulings[0].IDs = [2]string{}
			c.takeOver(stored.Snapshot())
			c.run(60)
			c.undo()
			c.wantLostWhereItVanished(k)
		})
	}
}
