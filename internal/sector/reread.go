package sector

import (
	"cmp"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/parallel"
)

// A final that has been overtaken can wait for minutes, for cores or for mail, and a coast's reports take 22 MB a second.
// So it keeps only their places in the log, and reads them again when it runs.

// source is the record that is being applied, if the log can give it again.
type source struct {
	mail   *Mail
	reread func() (Record, error)
}

// remake makes a batch again.
type remake func(*tracking.Directory) (*tracking.Batch, error)

// ApplyLogged is Apply for a record that can be read again, on any goroutine. If that fails, the final that needs it panics.
// Of the finals that are overtaken, only the last of each stretch is then Resumable.
func (s *Sector) ApplyLogged(stampMs int64, record Record, reread func() (Record, error)) Outcome {
	s.source = source{record.Mail, reread}
	defer func() { s.source = source{} }()
	return s.Apply(stampMs, record)
}

func (s *Sector) leavesReportsInLog() bool { return s.Overtakes() && s.source.reread != nil }

// remakeOf is for the batch of some of a scan's reports. It returns nil if there is no log.
func (from source) remakeOf(site int, scan *api.Scan, reports []keyed) remake {
	reread, letter := from.reread, -1
	if reread == nil {
		return nil
	}
	if from.mail != nil {
		letter = slices.IndexFunc(from.mail.Letters, func(l Letter) bool { return l.Scan == scan })
	}
	count, wanted := len(reports), []bool(nil) // nil for all
	if count < len(scan.Tracks) {
		wanted = make([]bool, len(scan.Tracks))
		for _, k := range reports {
			wanted[k.place] = true
		}
	}
	return func(directory *tracking.Directory) (*tracking.Batch, error) {
		record, err := reread()
		if err != nil {
			return nil, err
		}
		if letter >= 0 {
			record.Scan = record.Mail.Letters[letter].Scan
		}
		batch := tracking.NewBatch(site, record.Scan.TimeMs, count)
		for k := range inOrderOfKey(record.Scan) {
			if wanted == nil || wanted[k.place] {
				batch.Add(k.key, &record.Scan.Tracks[k.place], directory)
			}
		}
		return batch, nil
	}
}

// leaveInLog lets go of those of a final's batches that can be made again.
func (input *finalInput) leaveInLog(open []acceptedBatch) {
	read := input.Batches // in the same order
	input.Batches = nil
	for _, b := range open {
		switch {
		case len(read) == 0 || b.Batch != read[0]:
			continue
		case b.remake == nil:
			input.Batches = append(input.Batches, b.Batch)
		default:
			input.inLog = append(input.inLog, b.remake)
		}
		read = read[1:]
	}
}

// batches returns all that the final reads.
func (input *finalInput) batches() []*tracking.Batch {
	if len(input.inLog) == 0 {
		return input.Batches
	}
	batches, failures := make([]*tracking.Batch, len(input.inLog)), make([]error, len(input.inLog))
	parallel.Ranges(len(batches), 64, func(first, end int) {
		var directory tracking.Directory
		for i := first; i < end && failures[first] == nil; i++ {
			batches[i], failures[first] = input.inLog[i](&directory)
		}
	})
	if err := cmp.Or(failures...); err != nil {
		panic(err)
	}
	return append(batches, input.Batches...)
}

// packSoon returns the live memory for a late final's snapshot. The next live step packs it, since it is twice the size
// otherwise, and pins every batch that has one of its newest reports.
func (l *liveStep) packSoon() func() *tracking.Memory {
	if memory := l.memory; l.packed == nil { // the finals of an outage share one
		packed := link(func() (data []byte) {
			if memory() != nil {
				data, _ = memory().MarshalBinary() // it cannot fail
			}
			return data
		})
		l.packed, l.memory = packed, sync.OnceValue(func() *tracking.Memory {
			packed()
			return memory()
		})
	}
	packed := l.packed
	return link(func() *tracking.Memory {
		if packed() == nil {
			return nil
		}
		memory := new(tracking.Memory)
		if err := memory.UnmarshalBinary(packed()); err != nil {
			panic(err)
		}
		return memory
	})
}
