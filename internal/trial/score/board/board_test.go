package board

import (
	"math"
	"path/filepath"
	"slices"
	"testing"

	"coastpic/internal/trial/score"
)

func TestAFigureFailsOnlyBeyondItsLimit(t *testing.T) {
	for _, c := range []struct {
		kind        Kind
		scenes      bool
		before, now float64
		want        Verdict
	}{
		{Safety, false, 2, 2, Same},
		{Safety, false, 2, 1, Better},
		{Safety, false, 2, 2.09, Within},
		{Safety, false, 2, 2.11, Worse},
		{Safety, false, 0, 1e-6, Worse},
		{Safety, true, 0, 1, Within},
		{Safety, true, 3, 5, Worse},
		{Safety, true, 100, 105, Within},
		{Safety, true, 100, 106, Worse},
		{Cost, false, 2, 2.19, Within},
		{Cost, false, 2, 2.21, Worse},
		{Contract, false, 0, 0, Same},
		{Contract, false, 3, 3, Broken},
		{Safety, false, 2, math.NaN(), Gone},
		{Safety, false, math.NaN(), 2, Unknown},
		{Safety, false, math.NaN(), math.NaN(), Same},
	} {
		before := Figure{Row: 1, Kind: c.kind, Scenes: c.scenes, Value: score.Figure(c.before)}
		now := before
		now.Value = score.Figure(c.now)
		line := Compare([]Figure{now}, []Figure{before})[0]
		if line.Verdict != c.want || line.Fails() == slices.Contains([]Verdict{Same, Better, Within}, c.want) {
			t.Errorf("%+v gave %+v", c, line)
		}
	}
}

func verdicts(figures, baseline []Figure) (all []Verdict) {
	for _, line := range Compare(figures, baseline) {
		all = append(all, line.Verdict)
	}
	return all
}

func TestAFigureCannotBeAddedOrDroppedUnseenButARowMayBeLeftOut(t *testing.T) {
	baseline := []Figure{{Row: 1, Name: "kept"}, {Row: 1, Name: "dropped"}, {Row: 2, Name: "not run"}}
	if got := verdicts([]Figure{{Row: 1, Name: "kept"}, {Row: 1, Name: "added"}}, baseline); !slices.Equal(got, []Verdict{Same, Unknown, Gone}) {
		t.Errorf("the verdicts are %q", got)
	}
}

func TestOnOtherSeedsOnlyTheContractBinds(t *testing.T) {
	baseline := []Figure{{From: 1, Name: "missed", Kind: Safety}, {From: 1, Name: "breaches", Kind: Contract}}
	fresh := []Figure{{From: 9, Name: "missed", Kind: Safety, Value: 1}, {From: 9, Name: "breaches", Kind: Contract, Value: 1}}
	if got := verdicts(fresh, baseline); !slices.Equal(got, []Verdict{OtherSeeds, Broken}) {
		t.Errorf("the verdicts are %q", got)
	}
}

func TestRenewingARowKeepsTheOthers(t *testing.T) {
	path := filepath.Join(t.TempDir(), "baseline.jsonl")
	if err := Write(path, Renewed([]Figure{{Row: 1, Name: "old"}, {Row: 2, Value: 0.1}}, []Figure{{Row: 1, Name: "new", Value: 3}})); err != nil {
		t.Fatal(err)
	}
	if got, err := Read(path); err != nil || !slices.Equal(got, []Figure{{Row: 1, Name: "new", Value: 3}, {Row: 2, Value: 0.1}}) {
		t.Errorf("it reads %+v, and the error is %v", got, err)
	}
}
