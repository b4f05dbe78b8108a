package alerts

import (
	"hash/fnv"
	"slices"

	"coastpic/api"
)

// Every sector has every note, and gives it to a ship that turns up with its MMSI. That ship is only a namesake if another
// sector was still showing the note's own, far away. So sectors tell each other where their notes' ships are.
// A note with no MMSI has only its vessel's id, and only the sector that shows that sees it change. So they tell that too.

// NotedShip is a sector's word that it shows a note's ship.
type NotedShip struct {
	Note      uint64  `json:"note"` // a hash of its act's id, which may be long
	Track     string  `json:"track"`
	Lat       float64 `json:"lat"`
	Lon       float64 `json:"lon"`
	SeenMs    int64   `json:"seen_ms"`
	FoundMs   int64   `json:"found_ms,omitempty"`   // as the note's entry has it
	Vessel    string  `json:"vessel,omitempty"`     // of a note that has no MMSI
	DoubtedMs int64   `json:"doubted_ms,omitempty"` // of such a note
}

// NotedShips returns the sector's own ships that have a note and its MMSI, or a note with none that has moved.
func (m *Memory) NotedShips() (ships []NotedShip) {
	for _, e := range m.standingNotes(Now) {
		i, shown := placeOf(m.Vessels, e.holderAt(Now))
		if !shown || m.Vessels[i].Foreign {
			continue
		}
		switch v := m.Vessels[i]; {
		case e.MMSI != 0 && v.MMSI == e.MMSI:
			ships = append(ships, NotedShip{e.hash(), v.ID, v.Fix.Lat, v.Fix.Lon, v.SeenMs, e.FoundMs, "", 0})
		case e.MMSI == 0 && (len(e.Holdings) > 1 || v.ReacquiredMs != 0 || v.VouchedMs != 0):
			ships = append(ships, NotedShip{Note: e.hash(), Track: v.ID, SeenMs: v.SeenMs, Vessel: e.Vessel, DoubtedMs: e.DoubtedMs})
		}
	}
	return ships
}

// withToldLines moves each note as the sector that shows its vessel has moved it, unless this one knows better.
func (b Book) withToldLines(ships []NotedShip, f *fleet) Book {
	told := map[uint64]NotedShip{}
	for _, ship := range ships {
		if ship.Vessel != "" && ship.SeenMs >= told[ship.Note].SeenMs && !f.isOutdated(ship.Vessel, ship.Track, ship.SeenMs) {
			told[ship.Note] = ship
		}
	}
	for i, shared := 0, true; i < len(b.Entries) && len(told) > 0; i++ {
		e := &b.Entries[i]
		if e.Kind != api.PutNote {
			continue
		}
		ship, heard := told[e.hash()]
		if !heard || ship.Vessel == e.Vessel && ship.Track == e.holderAt(Now) && ship.DoubtedMs == e.DoubtedMs || f.hasOwnedSince(e.holderAt(Now), ship.SeenMs) {
			continue
		}
		if shared {
			b.Entries, shared = slices.Clone(b.Entries), false
		}
		e = &b.Entries[i]
		e.Vessel = ship.Vessel
		e.setDoubt(ship.DoubtedMs, f.timeMs)
		e.moveAbroad(f, ship.Track)
	}
	return b
}

func (e *entry) moveAbroad(f *fleet, id string) {
	if id != e.holderAt(Now) {
		e.moveTo(f, id, f.timeMs)
		e.Holdings[len(e.Holdings)-1].Foreign = true
	}
}

// hasOwnedSince reports whether the sector shows a vessel, or has lost it after seeing it at a time or later.
func (f *fleet) hasOwnedSince(id string, timeMs int64) bool {
	if i, shown := f.place(id); shown {
		return !f.vessels[i].Foreign
	}
	l := f.lostByID()[id]
	return l != nil && l.Vessel.SeenMs >= timeMs
}

func (e *entry) hash() uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(e.ID)) // it cannot fail
	return hash.Sum64()
}

// withoutNamesakes gives each note that has gone to a namesake back to the ship that another sector shows.
func (b Book) withoutNamesakes(ships []NotedShip, f *fleet) Book {
	if len(ships) == 0 {
		return b
	}
	entries := b.Entries
	for i := range entries {
		if entries[i].Kind != api.PutNote || entries[i].FoundMs == 0 {
			continue
		}
		hash := entries[i].hash()
		own := slices.IndexFunc(ships, func(ship NotedShip) bool {
			return ship.Note == hash && ship.Vessel == "" && f.holdsNamesakeOf(ship, &entries[i])
		})
		if own < 0 {
			continue
		}
		b.Entries = slices.Clone(b.Entries)
		e := &b.Entries[i]
		e.Vessel, e.FoundMs, e.SeenAbroadMs = ships[own].Track, ships[own].FoundMs, ships[own].SeenMs
		e.moveTo(f, ships[own].Track, f.timeMs)
	}
	return b
}

// holdsNamesakeOf reports whether a note is on a vessel that got it later than a ship did, and was elsewhere while that was seen.
// One that the ship can have reached since may be the same: a sector that has been paused tells of where it was before.
func (f *fleet) holdsNamesakeOf(ship NotedShip, note *entry) bool {
	const nearM, fastestMps = 5000, 30
	i, shown := f.place(note.holderAt(Now))
	if !shown || note.FoundMs <= ship.FoundMs {
		return false
	}
	v := f.vessels[i]
	reachM := nearM + fastestMps*max(0, f.timeMs-ship.SeenMs)/1000
	return !f.register.Leads(ship.Track, v.ID) && v.wasThereAt(note.MMSI, ship.SeenMs) && positionOf(&v.Fix).distanceM(point{ship.Lat, ship.Lon}) > float64(reachM)
}
