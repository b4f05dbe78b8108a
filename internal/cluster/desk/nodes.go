package desk

import (
	"context"
	"encoding/json"
	"fmt"
)

// A scoped token may not ask a peer for whole findings, the node's own questions have no token, and a ship's course is too long
// for a URL. So those go between the nodes themselves.

type nodeQuestion struct {
	Sector   string
	Question question
}

func (d *Desk) askAsNode(ctx context.Context, index int, q question) (found findings, err error) {
	text, _ := json.Marshal(nodeQuestion{d.layout().Sectors[index].ID, q}) // its numbers were checked
	if text, err = d.AskNode(ctx, index, text); err == nil {
		err = json.Unmarshal(text, &found)
	}
	return found, err
}

// AnswerNode answers another node's AskNode.
func (d *Desk) AnswerNode(ctx context.Context, text []byte) ([]byte, error) {
	var asked nodeQuestion
	err := json.Unmarshal(text, &asked)
	index, known := d.layout().SectorIndex(asked.Sector)
	if err != nil || !known {
		return nil, fmt.Errorf("the question is about no sector that this node knows: %.100s", text)
	}
	ctx, cancel := context.WithTimeout(ctx, asked.Question.patience())
	defer cancel()
	found, err := d.find(ctx, index, asked.Question)
	if err != nil {
		return nil, err
	}
	return json.Marshal(found)
}
