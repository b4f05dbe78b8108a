package accuracy_test

import (
	"math"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/formats/accuracy"
	"coastpic/internal/formats/nmea"
)

func hear(t *testing.T, pending *accuracy.Pending, line []byte) error {
	t.Helper()
	s, err := nmea.Parse(line)
	if err != nil || !accuracy.Is(&s) {
		t.Fatalf("%s is not read: %v", line, err)
	}
	return pending.Hear(&s)
}

func TestTheLongestStatementFitsASentenceAndIsTakenOnceByItsTarget(t *testing.T) {
	const longest, varianceM2 = 82, 50_000 * 50_000
	track := &api.Track{State: api.State{Ve: -150, Vn: -120, Cov: [10]float64{0: varianceM2, 1: -varianceM2 / 2, 4: varianceM2, 7: 1e4, 9: 1e4}}}
	line := accuracy.Append(nil, accuracy.OfMMSI(999_999_999), track, 1_800_000_000_000)
	var pending accuracy.Pending
	if err := hear(t, &pending, line); err != nil || len(line) > longest {
		t.Fatalf("%s has %d characters: %v", line, len(line), err)
	}
	_, another := pending.Take(accuracy.OfNumber(999_999_999))
	stated, found := pending.Take(accuracy.OfMMSI(999_999_999))
	_, again := pending.Take(accuracy.OfMMSI(999_999_999))
	if another || !found || again || math.Abs(stated.Ve+150) > 0.01 {
		t.Errorf("it is taken by another: %v, by its own: %v, and again: %v, as %+v", another, found, again, stated)
	}
}

func TestAnUnsoundStatementIsRefused(t *testing.T) {
	for _, fields := range []string{"T1", "T1,-4,0,-4,0,0,1", "T1,4,5,4,0,0,1", "T1,NaN,0,4,0,0,1", "T1,4,0,4,Inf,0,1", "T1,4,0,4,0,0,0", "T1,1e300,0,4,0,0,1"} {
		var pending accuracy.Pending
		err := hear(t, &pending, nmea.Append(nil, "$PCPCU", strings.Split(fields, ",")...))
		if _, found := pending.Take("T1"); err == nil || found {
			t.Errorf("%s is taken", fields)
		}
	}
}
