package tally

import (
	"bytes"
	"testing"

	"coastpic/api"
)

func TestAComparisonSeesWhatIsLostDoubledChangedOrWronglyKept(t *testing.T) {
	first, second, late, unanswered := api.Report{Label: "a"}, api.Report{Label: "b"}, api.Report{Label: "c"}, api.Report{Label: "d"}
	changed := api.Report{Label: "b", Existence: 0.5}
	for name, c := range map[string]struct {
		withOpen bool
		held     []api.Report
		agrees   bool
	}{
		"all there":               {false, []api.Report{second, first}, true},
		"one lost":                {false, []api.Report{first}, false},
		"all lost":                {false, nil, false},
		"one twice":               {false, []api.Report{first, second, second}, false},
		"one changed":             {false, []api.Report{first, changed}, false},
		"a late one kept":         {false, []api.Report{first, second, late}, false},
		"an open one kept":        {true, []api.Report{first, second, unanswered}, true},
		"an open one not kept":    {true, []api.Report{first, second}, true},
		"an open one, one lost":   {true, []api.Report{first, unanswered}, false},
		"more than could be open": {true, []api.Report{first, second, unanswered, late}, false},
	} {
		var book Book
		scan := &api.Scan{Site: "a site", TimeMs: 1500, Tracks: []api.Report{first, second, late}}
		ack := &api.Acknowledgement{Refused: []api.Refusal{{Label: "c", Verdict: api.Late}}}
		if c.withOpen {
			scan.Tracks, ack.Refused = append(scan.Tracks, unanswered), append(ack.Refused, api.Refusal{Label: "d", Verdict: api.Retry})
		}
		book.Sending(scan)
		book.Answered(scan, ack)
		book.Sending(scan) // a resend takes nothing back
		var file bytes.Buffer
		told, other := Tally{}, Second{"another", 1}
		if err := book.Tally().Write(&file); err != nil {
			t.Fatal(err)
		}
		if err := told.Read(&file); err != nil {
			t.Fatal(err)
		}
		told[other] = Sum{Saved: 1}
		exported := Tally{other: {Saved: 1}}
		for i := range c.held {
			exported.add(Second{"a site", 1}, Sum{Saved: 1, Checksum: checksum(1500, &c.held[i])})
		}
		if err := Compare(told, exported).Err(); (err == nil) != c.agrees {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if Compare(Tally{}, Tally{}).Err() == nil {
		t.Error("empty tallies passed")
	}
}
