package book

import (
	"hash/fnv"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
)

// Every sector has every note, and gives it to a ship that turns up with its MMSI. That ship is only a namesake if another
// sector was still showing the note's own, far away. So sectors tell each other where their notes' ships are.
// A note with no MMSI has only its vessel's id, and only the sector that shows that sees it change. So they tell that too.

// WithToldLines moves each note as the sector that shows its vessel has moved it, unless this one knows better.
func (b Book) WithToldLines(ships []fleet.NotedShip, f *fleet.Fleet) Book {
	told := map[uint64]fleet.NotedShip{}
	for _, ship := range ships {
		if ship.Vessel != "" && ship.SeenMs >= told[ship.Note].SeenMs && !f.IsOutdated(ship.Vessel, ship.Track, ship.SeenMs) {
			told[ship.Note] = ship
		}
	}
	for i, shared := 0, true; i < len(b.Entries) && len(told) > 0; i++ {
		e := &b.Entries[i]
		if e.Kind != api.PutNote {
			continue
		}
		ship, heard := told[e.Hash()]
		if !heard || ship.Vessel == e.Vessel && ship.Track == e.HolderAt(calls.Now) && ship.DoubtedMs == e.DoubtedMs || f.HasOwnedSince(e.HolderAt(calls.Now), ship.SeenMs) {
			continue
		}
		if shared {
			b.Entries, shared = slices.Clone(b.Entries), false
		}
		e = &b.Entries[i]
		e.Vessel = ship.Vessel
		e.setDoubt(ship.DoubtedMs, f.TimeMs)
		e.moveAbroad(f, ship.Track)
	}
	return b
}

func (e *Entry) moveAbroad(f *fleet.Fleet, id string) {
	if id != e.HolderAt(calls.Now) {
		e.moveTo(f, id, f.TimeMs)
		e.Holdings[len(e.Holdings)-1].Foreign = true
	}
}

// Hash returns one of the act's id, by which other sectors know a note.
func (e *Entry) Hash() uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(e.ID)) // it cannot fail
	return hash.Sum64()
}

// WithoutNamesakes gives each note that has gone to a namesake back to the ship that another sector shows.
func (b Book) WithoutNamesakes(ships []fleet.NotedShip, f *fleet.Fleet) Book {
	if len(ships) == 0 {
		return b
	}
	entries := b.Entries
	for i := range entries {
		if entries[i].Kind != api.PutNote || entries[i].FoundMs == 0 {
			continue
		}
		hash := entries[i].Hash()
		own := slices.IndexFunc(ships, func(ship fleet.NotedShip) bool {
			return ship.Note == hash && ship.Vessel == "" && holdsNamesakeOf(f, ship, &entries[i])
		})
		if own < 0 {
			continue
		}
		b.Entries = slices.Clone(b.Entries)
		e := &b.Entries[i]
		e.Vessel, e.FoundMs, e.SeenAbroadMs = ships[own].Track, ships[own].FoundMs, ships[own].SeenMs
		e.moveTo(f, ships[own].Track, f.TimeMs)
	}
	return b
}

// holdsNamesakeOf reports whether a note is on a vessel that got it later than a ship did, and was elsewhere while that was seen.
// One that the ship can have reached since may be the same: a sector that has been paused tells of where it was before.
func holdsNamesakeOf(f *fleet.Fleet, ship fleet.NotedShip, note *Entry) bool {
	const nearM, fastestMps = 5000, 30
	i, shown := f.Place(note.HolderAt(calls.Now))
	if !shown || note.FoundMs <= ship.FoundMs {
		return false
	}
	v := f.Vessels[i]
	reachM := nearM + fastestMps*max(0, f.TimeMs-ship.SeenMs)/1000
	return !f.Register.Leads(ship.Track, v.ID) && v.WasThereAt(note.MMSI, ship.SeenMs) && plane.PositionOf(&v.Fix).DistanceM(plane.Point{Lat: ship.Lat, Lon: ship.Lon}) > float64(reachM)
}
