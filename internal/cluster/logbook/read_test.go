package logbook

import (
	"context"
	"testing"

	"coastpic/internal/cluster/log"
)

// keptRecords is a replica that has some records, of which the last stands for a reader's own.
type keptRecords []log.Entry

func (k keptRecords) Append(context.Context, string, []byte) (uint64, error) {
	return k[len(k)-1].Sequence, nil
}

func (k keptRecords) Span(string) (first, last uint64, _ error) {
	return k[0].Sequence, k[len(k)-1].Sequence, nil
}

func (k keptRecords) Follow(_ context.Context, _ string, _ uint64, each func(log.Entry) error) error {
	for _, record := range k {
		if err := each(record); err != nil {
			return err
		}
	}
	return nil
}

func TestALateEntryLowersTheStartOnlyOfALogbookThatWasNeverTrimmed(t *testing.T) {
	late := []byte(mark + sealed(line{Entry: Entry{TimeMs: 1000}, ID: "late"}))
	for first, wantMs := range map[uint64]int64{1: 1000, 70: 9000} {
		records := keptRecords{{Sequence: first, StampMs: 9000, Data: late}, {Sequence: first + 1, StampMs: 9500, Data: []byte("{}")}}
		page, err := scan(t.Context(), records, Question{ToMs: 9500, Limit: 10}, nil)
		if err != nil || len(page.Entries) != 1 || page.KeptFromMs != wantMs {
			t.Errorf("a log that begins at record %d gives %+v, %v", first, page, err)
		}
	}
}
