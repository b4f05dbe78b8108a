package region_test

import (
	"reflect"
	"testing"

	"coastpic/api"
	"coastpic/internal/region"
)

func TestADebtIsPaidByWhatTheGatewayWouldHaveCopied(t *testing.T) {
	layout := halvedCoast()
	scan := &api.Scan{Site: "a", TimeMs: epochMs}
	for _, text := range []string{"1,e=-9000", "2,e=-500", "a-long-label,e=-1500,mmsi=7"} {
		scan.Tracks = append(scan.Tracks, parseReport(text, 0))
	}
	scan.Tracks[2].Particulars = &api.Particulars{Name: "TERN"}
	home, neighbour, part := region.New(layout, 0), region.New(layout, 1), region.Part{Record: region.Record{Scan: scan}}
	verdicts, _ := home.Apply(epochMs, part.Record)
	debts, mark := home.Accepted().Debts(0, epochMs)
	if lacking := neighbour.Lacks(debts[1]); len(lacking) != 1 {
		t.Fatalf("of %+v the neighbour lacks %v", debts, lacking)
	}
	payment := debts[1][0].Copy()
	if copied := region.Copies(layout, part, verdicts)[0].Record; !reflect.DeepEqual(payment, copied) {
		t.Errorf("it pays %+v, not %+v", payment.Scan, copied.Scan)
	}
	neighbour.Apply(debts[1][0].ClosesMs()-1, payment)
	again, _ := home.Accepted().Debts(mark, epochMs)
	back, _ := neighbour.Accepted().Debts(0, epochMs+60_000)
	if lacking := neighbour.Lacks(debts[1]); len(lacking)+len(again)+len(back) > 0 {
		t.Errorf("it still lacks %v, is owed %v, and owes %v", lacking, again, back)
	}
}
