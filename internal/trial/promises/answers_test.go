package promises

import (
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
)

func TestAnswersFromOtherMachinesEnterTheRecord(t *testing.T) {
	layout := coast.NewLayout(coast.Coast{Bounds: coast.Bounds{East: 1, North: 1}, Sites: []coast.Site{{ID: "radar"}}})
	o := &observer{record: newRecord(layout, 0), remote: &remoteScans{}, grader: &grader{work: make(chan func(), 10)}}
	part := func(timeMs int64, label string) *api.Scan {
		return &api.Scan{Site: "radar", TimeMs: timeMs, Tracks: []api.Report{{Label: label}}}
	}
	timeMs := nowMs()
	saved, late, unanswered := part(timeMs, "1"), part(timeMs, "2"), part(timeMs, "3")
	for _, due := range []*api.Scan{saved, late, unanswered} {
		o.record.sending(due, timeMs)
		o.remote.Store(nameOf(due), due)
	}
	var book AnswerBook
	answer := func(scan *api.Scan, verdict api.Verdict) {
		var ack api.Acknowledgement
		ack.Add(scan.Tracks[0].Label, verdict, "")
		book.Answered(scan, &ack)
	}
	read := func() ([]byte, error) { return book.Lines.Bytes(), nil }

	answer(saved, api.Accepted)
	answer(late, api.Late)
	if err := o.enterAnswers(read); err != nil {
		t.Fatal(err)
	}
	entered := func(scan *api.Scan) *report { return o.record.scanOf("radar", timeMs).find(&scan.Tracks[0]) }
	if entered(saved).savedMs == never || entered(late).refusal != refusedLate || entered(unanswered).savedMs != never {
		t.Errorf("the record has %+v as saved, %+v as late and %+v as unanswered", entered(saved), entered(late), entered(unanswered))
	}

	if told := len(o.grader.work); told != 1 {
		t.Errorf("the scorer is told of %d answers, want the one that saved a report: without it no second is scored", told)
	}

	answer(part(timeMs+1, "1"), api.Accepted)
	if err := o.enterAnswers(read); err == nil || !strings.Contains(err.Error(), "not of this run") {
		t.Errorf("an answer from another run gave %v", err)
	}
}
