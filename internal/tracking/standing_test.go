package tracking_test

import (
	"testing"

	"coastpic/api"
)

// outOfOrder has the radars report a ship at once, and the receiver deliver three scans in four 6 s late.
// The receiver always hears another ship, and this one in the seconds that heard allows.
func outOfOrder(s *sea, v ship, heard func(second int64) bool) func() {
	scan := func(second int64) {
		ships := []ship{{label: "other", n: 3000, mmsi: mmsi1 + 1}}
		if heard(second) {
			ships = append(ships, v.sending(mmsi1))
		}
		s.reportAt(second, "ais", ships...)
	}
	return func() {
		s.report(radars, v)
		if s.nowS%4 == 0 {
			scan(s.nowS)
		}
		if late := s.nowS - 6; late > 0 && late%4 != 0 {
			scan(late)
		}
	}
}

func TestASwitchOffShowsSoonThoughTheScansComeOutOfOrder(t *testing.T) {
	s, v := newSea(t), ship{ve: 3}
	scans := outOfOrder(s, v, func(second int64) bool { return second <= 40 })
	s.run(40, scans)
	s.wantFlags(v, 0)
	s.run(8, scans)
	s.wantFlags(v, api.Dark)
}

func TestOneSkippedReportAmongLateScansIsNoSwitchOff(t *testing.T) {
	s, v := newSea(t), ship{ve: 3}
	scans := outOfOrder(s, v, func(second int64) bool { return second != 40 })
	s.run(30, scans)
	for range 20 {
		s.run(1, scans)
		s.wantFlags(v, 0)
	}
}
