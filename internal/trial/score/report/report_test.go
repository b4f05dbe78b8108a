package report

import (
	"encoding/xml"
	"math"
	"strings"
	"testing"

	"coastpic/internal/trial/score"
)

// sparseRun has gaps, zeros and a label that must not be taken for markup.
func sparseRun() *score.Result {
	nothing := score.Figure(math.NaN())
	revision := &score.Revision{
		Name: "final", Breaches: map[score.Defect]int{score.BelowFloor: 3},
		Timeline: []score.Moment{
			{Missed: nothing, Service: score.Glimpse{PositionANEES: nothing}},
			{Service: score.Glimpse{PositionANEES: 0.5, AreaM2: 700}, Naive: score.Glimpse{PositionANEES: score.Figure(math.Inf(1))}},
		},
		Examples: map[score.Defect][]score.Example{score.Missed: {{Subject: "vessel 1", Text: "radar/<script>"}}},
	}
	revision.Strata[score.All].Due = 1000
	return &score.Result{Scenario: "sparse", Seed: 7, Revisions: []*score.Revision{revision}}
}

func TestALimitIsMissedIfAnySeedMissesIt(t *testing.T) {
	good := sparseRun()
	good.Revisions[0].Breaches = nil
	text := strings.Join(strings.Fields(Text([]*score.Result{good, sparseRun()}, true)), " ")
	for _, want := range []string{"final: tracks below the floor ≤ 0 0 3 MISSED", "final: missed ≤ 0.5% 0.00% 0.00% met"} {
		if !strings.Contains(text, want) {
			t.Errorf("%q is not in %s", want, text)
		}
	}
}

func TestThePageIsSafeAndHasOnlyNumbersInItsPlots(t *testing.T) {
	var page strings.Builder
	if err := WritePage(&page, []*score.Result{sparseRun()}); err != nil {
		t.Fatal(err)
	}
	for _, unwanted := range []string{"<script", "NaN", "Inf", "src=", "href="} {
		if strings.Contains(page.String(), unwanted) {
			t.Errorf("the page holds %q", unwanted)
		}
	}
	if err := xml.Unmarshal([]byte(EchoPlot(sparseRun().Revisions[0])), new(struct{})); err != nil {
		t.Errorf("the plot is not well-formed: %v", err)
	}
}

func TestTheWorstSeedStandsBesideTheBaselines(t *testing.T) {
	inside := score.Measure{Name: "inside", Short: "in", Unit: score.Share, AtLeast: true}
	sheet := func(value float64) score.Sheet {
		return score.Sheet{Scenario: "bay", Checks: []score.Check{inside.Check("final", value, 0.99)}}
	}
	for want, got := range map[string]string{
		"| inside | ≥ 99% | 99.20% | **98.00%** |": Worst([]score.Sheet{sheet(1), sheet(0.992)}, []score.Sheet{sheet(0.98), sheet(1)}),
		"| inside | ≥ 99% | **-** |":               Worst([]score.Sheet{sheet(0.5), sheet(math.NaN())}, nil),
		"final, seed 0  *98.00%":                   Terse([]score.Sheet{sheet(0.98)}),
	} {
		if !strings.Contains(got, want) {
			t.Errorf("%q is not in\n%s", want, got)
		}
	}
}
