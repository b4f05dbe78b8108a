package promises

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"coastpic/api"
	"coastpic/internal/trial/load"
)

// Sites on other machines need not tell a check what they sent, since the same scenario and seed give
// it the same scans. They keep only the answers, and the check enters those once the load is over.

// scanName tells the parts of a scan apart.
type scanName struct {
	Site       string `json:"site"`
	TimeMs     int64  `json:"time_ms"`
	FirstLabel string `json:"first_label"`
}

func nameOf(scan *api.Scan) scanName {
	name := scanName{Site: scan.Site, TimeMs: scan.TimeMs}
	if len(scan.Tracks) > 0 {
		name.FirstLabel = scan.Tracks[0].Label
	}
	return name
}

// remoteScans holds each *api.Scan that other processes are due to send, by its name.
type remoteScans = sync.Map

type answerLine struct {
	scanName
	AtMs   int64                `json:"at_ms"`
	Answer *api.Acknowledgement `json:"answer"`
}

// AnswerBook is a load's witness that keeps its sites' answers, as JSON Lines.
type AnswerBook struct {
	load.NoWitness
	mutex sync.Mutex
	Lines bytes.Buffer
}

// Answered adds a line.
func (b *AnswerBook) Answered(sent *api.Scan, ack *api.Acknowledgement) {
	line := answerLine{nameOf(sent), nowMs(), ack}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	_ = json.NewEncoder(&b.Lines).Encode(line) // neither it nor a buffer can fail
}

func (o *observer) enterAnswers(books func() ([]byte, error)) error {
	text, err := books()
	if err != nil {
		return err
	}
	if len(text) == 0 {
		return errors.New("the sites have no answers, so there is nothing to check")
	}
	for text := range bytes.Lines(text) {
		var line answerLine
		if err := json.Unmarshal(text, &line); err != nil || line.Answer == nil {
			return fmt.Errorf("%.80q is not a site's answer: give what load --answers wrote", text)
		}
		sent, due := o.remote.Load(line.scanName)
		if !due {
			return fmt.Errorf("%s answered for a scan of time %d that is not of this run: give all the same scenario, seed, seconds and start", line.Site, line.TimeMs)
		}
		o.record.answered(sent.(*api.Scan), line.Answer, line.AtMs)
		o.grader.answered(sent.(*api.Scan), line.Answer, line.AtMs)
	}
	return nil
}
