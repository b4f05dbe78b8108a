package phase

import (
	"bytes"
	"log/slog"
	"math"
	"strings"
	"testing"
)

func TestTheTableGivesEachPhaseAndTheReplicaThatWasLast(t *testing.T) {
	var table Table
	for node, fusingMs := range map[string]int64{"n1": 50, "n2": 60, "n3": 400} {
		log := bytes.NewBufferString("not JSON\n")
		logger := slog.New(slog.NewJSONHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", node, "sector", "s1")
		for timeMs := int64(1000); timeMs <= 5000; timeMs += 1000 {
			for i, afterMs := range []int64{100, 110, 115, 115 + fusingMs, 135 + fusingMs, 150 + fusingMs} {
				End{Phase: inOrder[i], TimeMs: timeMs, AfterMs: afterMs, Cores: 4, Vessels: 7}.Log(t.Context(), logger)
			}
		}
		End{Phase: Cut, TimeMs: 6000, AfterMs: 9999}.Log(t.Context(), logger) // of a step that never ended
		table.Add(log.Bytes())
	}
	var out strings.Builder
	if err := table.Print(&out, 2000, math.MaxInt64); err != nil {
		t.Fatal(err)
	}
	got := strings.Join(strings.Fields(out.String()), " ")
	for _, want := range []string{"each of 4 seconds", "cut 110 110 110 110", "fused 175 515 515 515", "s1 on n3 4 7 110 5 400 20"} {
		if !strings.Contains(got, want) {
			t.Errorf("%q is not in\n%s", want, &out)
		}
	}
	if table.Print(&out, 6000, 7000) == nil {
		t.Error("a span with no whole second gives a table")
	}
}
