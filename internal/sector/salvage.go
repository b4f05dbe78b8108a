package sector

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"slices"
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

// Renewed returns a handover, with its clock, for a replica that cannot run the rules in force. It is made of the one that it has,
// if any, of one that was salvaged from their newest checkpoint, and of the tracks that they show now.
func Renewed(own, salvaged []byte, shown []api.Track, shownMs int64) (packed []byte, clockMs int64, err error) {
	h, err := unpackHandover(salvaged)
	if err != nil {
		return nil, 0, err
	}
	h.LacksSlow = true
	if older, err := unpackHandover(own); err == nil && older.ClockMs >= h.ClockMs {
		h = older
	} else if err == nil {
		h.Vessels, h.Lessons, h.Claimed, h.Whereabouts = older.Vessels, older.Lessons, older.Claimed, older.Whereabouts
	}
	h.rename(shown, shownMs)
	return h.pack(), h.ClockMs, nil
}

// rename puts the names of some newer tracks in place of any that they contradict.
func (h *handover) rename(shown []api.Track, timeMs int64) {
	older := h.Vessels
	h.Vessels = make([]namedVessel, len(shown))
	ids, labels := map[string]bool{}, map[[2]string]bool{}
	for i := range shown {
		t := &shown[i]
		if h.Vessels[i], ids[t.ID] = nameOf(t, timeMs), true; t.Flags&api.Dark != 0 {
			h.Vessels[i].MMSI, h.Vessels[i].Particulars = t.MMSI, t.Particulars
		}
		for _, former := range t.Was {
			ids[former] = true
		}
		for _, source := range t.Sources {
			labels[[2]string{source.Site, source.Label}] = true
		}
	}
	isReplaced := func(v namedVessel) bool {
		return ids[v.ID] || slices.ContainsFunc(v.Labels, func(label [2]string) bool { return labels[label] })
	}
	h.Vessels = append(h.Vessels, slices.DeleteFunc(older, isReplaced)...)
	slices.SortFunc(h.Vessels, func(a, b namedVessel) int { return strings.Compare(a.ID, b.ID) })
	h.Sought = slices.DeleteFunc(h.Sought, func(v soughtVessel) bool { return isReplaced(v.namedVessel) })
}
