package load

import (
	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/pose"
	"coastpic/internal/trial/truth"
)

// Witness is told everything that a run's sites and consoles send and get, as it happens and from many goroutines.
type Witness interface {
	// Begin comes before all the rest.
	Begin(coast.Coast, truth.Run)
	Truth(*truth.Second)
	// Sending comes before the first attempt to send a scan, and Answered after each that got verdicts. Both get it as it is to be logged.
	Sending(*api.Scan)
	Answered(*api.Scan, *api.Acknowledgement)
	// Watching comes before a console's first picture.
	Watching(console int, box coast.Bounds, revisions bool)
	// Shown gives a whole picture that a console received.
	Shown(console int, event client.Event)
	// Drawn is Shown for the compact stream. The bytes are good until it returns.
	Drawn(console int, header compact.Header, tracks []byte)
}

// asLogged adds a moving radar's errors to its reports, as a node does. The result needs no origin, so to send it is to repeat the scan.
func asLogged(scan *api.Scan) *api.Scan {
	if scan.Origin == nil {
		return scan
	}
	logged := *pose.Allow(scan, coast.Radar)
	logged.Origin = nil
	return &logged
}

// NoWitness is a witness that hears nothing. Embed it to hear only some things.
type NoWitness = noWitness

type noWitness struct{}

func (noWitness) Begin(coast.Coast, truth.Run)             {}
func (noWitness) Truth(*truth.Second)                      {}
func (noWitness) Sending(*api.Scan)                        {}
func (noWitness) Answered(*api.Scan, *api.Acknowledgement) {}
func (noWitness) Watching(int, coast.Bounds, bool)         {}
func (noWitness) Shown(int, client.Event)                  {}
func (noWitness) Drawn(int, compact.Header, []byte)        {}
