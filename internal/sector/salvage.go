package sector

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"strings"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/sector/border"
)

// A checkpoint's tracks are of use only under its own rules. But what people did is in it too, and after a restore
// there is no other copy. So these fields of it keep their names and types, as the handover's do.
type lasting struct {
	Rules     string
	Divisions []coast.Division
	Register  border.Register
	FinalMs   int64
	Sites     siteList
	Receipts  receipts
	Orders    orders
	Watch     *alerts.Memory
}

// unlinkedRules are the last whose acts did not say what they had replaced.
const unlinkedRules = "fusion-89"

// Salvage makes a handover of a checkpoint of any rules. It has the sites, the acts and the alerts, but no ids of vessels.
func Salvage(checkpoint []byte) (packed []byte, err error) {
	var saved lasting
	if err := gob.NewDecoder(bytes.NewReader(checkpoint)).Decode(&saved); err != nil {
		return nil, fmt.Errorf("the checkpoint is damaged, or of a program too far from this one: %w", err)
	}
	number, layout, _ := strings.Cut(saved.Rules, "/coast-")
	h := handover{
		ClockMs: CutMs(saved.FinalMs, FinalRevision), Sites: saved.Sites, Receipts: saved.Receipts, Orders: saved.Orders,
		Divisions: saved.Divisions, Layout: layout, Register: saved.Register,
	}
	if saved.Watch != nil {
		h.Watch = saved.Watch.Handover(everywhere)
		h.Watch.Linked = number != unlinkedRules
	}
	return h.pack(), nil
}

// NameNoted adds the ids of the vessels that have notes to a handover that was salvaged from a checkpoint. It calls
// read for the scans that were logged between two times.
func NameNoted(packed, checkpoint []byte, read func(fromMs, toMs int64, show func(*api.Scan)) error) ([]byte, error) {
	watch, err := WatchIn(checkpoint)
	if err != nil || watch == nil {
		return packed, err
	}
	noted, fromMs := watch.Noted(), watch.TimeMs-alerts.SoughtForMs
	if len(noted) == 0 {
		return packed, nil
	}
	h, err := unpackHandover(packed)
	if err != nil {
		return nil, err
	}
	err = read(fromMs-FutureMs, h.ClockMs, func(scan *api.Scan) {
		if fromMs <= scan.TimeMs && scan.TimeMs <= watch.TimeMs {
			for _, vessel := range noted {
				vessel.Look(scan)
			}
		}
	})
	for _, vessel := range noted {
		h.Sought = append(h.Sought, soughtVessel{namedVessel{ID: vessel.ID, Labels: vessel.Labels()}, vessel.Fix, vessel.SeenMs})
	}
	return h.pack(), err
}
