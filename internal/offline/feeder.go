package offline

import "coastpic/api"

// A recording ends with stragglers: late scans and repeats, which run the clock on for half a minute or
// so. Pictures of those seconds are written only if a newer scan follows. So stragglers are held back until
// one does or the recording ends, and in the second case the pictures are never computed.
const mostHeldReports = 200_000

// feeder gives a run its arrivals in order, and passes on their acknowledgements.
type feeder struct {
	run      *Run
	out      Output
	answered int

	held        []*api.Arrival
	heldReports int
}

func (f *feeder) take(arrival *api.Arrival) error {
	f.held, f.heldReports = append(f.held, arrival), f.heldReports+1+len(arrival.Scan.Tracks)
	if lastMs := f.run.LastSecondMs(); arrival.Scan.TimeMs <= lastMs && arrival.ReceivedMs > lastMs+1000 && f.heldReports < mostHeldReports {
		return nil
	}
	return f.feedHeld()
}

func (f *feeder) feedHeld() error {
	for _, arrival := range f.held {
		ack, err := f.run.Feed(arrival)
		if err == nil {
			err = f.answer(ack)
		}
		if err != nil {
			return err
		}
		if f.out.Spent != nil {
			f.out.Spent(arrival)
		}
	}
	f.held, f.heldReports = nil, 0
	return nil
}

// refuse answers an entry that could not be read.
func (f *feeder) refuse(why error) error {
	if err := f.feedHeld(); err != nil {
		return err
	}
	return f.answer(&api.Acknowledgement{Error: why.Error()})
}

func (f *feeder) answer(ack *api.Acknowledgement) error {
	f.answered++
	return f.out.Acknowledgement(f.answered, ack)
}

func (f *feeder) finish() error {
	f.run.finishing = true
	if err := f.feedHeld(); err != nil {
		return err
	}
	return f.run.Finish()
}
