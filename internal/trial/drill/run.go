package drill

import (
	"context"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/sector"
	"coastpic/internal/trial/simulate"
)

func noPicture(offline.Result) error { return nil }

// Simulated fuses a simulation and judges its alerts. It calls onSecond after each simulated second.
func Simulated(ctx context.Context, simulator *simulate.Simulator, onSecond func()) (Result, error) {
	c := simulator.Coast()
	judge := NewJudge(simulator.Truth(), c.Zones)
	run := offline.New(coast.NewLayout(c), offline.Options{OnPicture: noPicture, OnAlert: func(a api.Alert, cut *sector.Cut) error {
		judge.Alert(a, cut.LiveTracks())
		return nil
	}})
	for step, more := simulator.Next(); more && ctx.Err() == nil; step, more = simulator.Next() {
		judge.Truth(step.Truth)
		for i := range step.Arrivals {
			judge.Arrival(&step.Arrivals[i])
			if _, err := run.Feed(&step.Arrivals[i]); err != nil {
				return Result{}, err
			}
		}
		onSecond()
	}
	if err := run.Finish(); err != nil {
		return Result{}, err
	}
	return judge.Result(), ctx.Err()
}

// Tally is what a real recording raised. Nobody knows its truth, so every alert is taken for needless.
type Tally struct {
	Alerts  []api.Alert
	Vessels int // by MMSI
	Minutes float64
}

// Allowed is one alert in ten minutes for each 500 vessels, or for the recording if that is more.
func (t Tally) Allowed() float64 { return t.Minutes / 10 * max(1, float64(t.Vessels)/500) }

// Recorded fuses real arrivals, which are in order, and collects the alerts that they raise.
func Recorded(c coast.Coast, arrivals []*api.Arrival) (tally Tally, err error) {
	run := offline.New(coast.NewLayout(c), offline.Options{OnPicture: noPicture, OnAlert: func(a api.Alert, _ *sector.Cut) error {
		if a.EndedMs == 0 {
			tally.Alerts = append(tally.Alerts, a)
		}
		return nil
	}})
	heard := map[uint32]bool{}
	for _, arrival := range arrivals {
		for i := range arrival.Scan.Tracks {
			heard[arrival.Scan.Tracks[i].MMSI] = true
		}
		if _, err := run.Feed(arrival); err != nil {
			return tally, err
		}
		tally.Vessels, tally.Minutes = len(heard), float64(arrival.ReceivedMs-arrivals[0].ReceivedMs)/60_000
	}
	err = run.Finish()
	return tally, err
}
