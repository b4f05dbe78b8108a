package border

import (
	"encoding/binary"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
)

// A tracker flags an MMSI that it has in two places. For those beyond its reach, sectors list their ships to each other.
// The flag is only put on what is shown, and soon expires. So a list that is missed changes only the next few finals.

const (
	// ListedEveryMs is how often.
	ListedEveryMs = 5000
	// So many fit in a parcel.
	mostListed = 200_000
)

// Ship is a broadcast that a sector shows.
type Ship struct {
	MMSI     uint32
	Lat, Lon float64
}

// MMSIs is a rising list, as the varints of its steps.
type MMSIs []byte

// MMSIsOutside lists the ships that do not lie in some waters.
func MMSIsOutside(waters *coast.Waters, ships []Ship) (list MMSIs) {
	var last uint32
	for _, ship := range ships[:min(len(ships), mostListed)] {
		if !waters.Contains(ship.Lat, ship.Lon) {
			list, last = binary.AppendUvarint(list, uint64(ship.MMSI-last)), ship.MMSI
		}
	}
	return list
}

func (list MMSIs) all(yield func(uint32) bool) {
	for mmsi := uint32(0); len(list) > 0; {
		step, size := binary.Uvarint(list)
		if mmsi += uint32(step); size <= 0 || !yield(mmsi) {
			return
		}
		list = list[size:]
	}
}

func broadcasts(track *api.Track) bool { return track.MMSI != 0 && track.Flags&api.Dark == 0 }

// shipsToList returns them in order of MMSI. It leaves out any that rests on one message, which may have had wrong bits.
func (v *review) shipsToList() (ships []Ship) {
	const copiesMs = 5000
	if v.timeMs%ListedEveryMs != 0 || len(v.layout.Sectors) == 1 {
		return nil
	}
	for i := range v.tracks {
		t := &v.tracks[i]
		if broadcasts(t) && t.Flags&api.Coasting == 0 && v.holdsTitle(v.Side, v.timeMs, t.ID) && t.SeenMs-v.Titles[t.ID].SinceMs >= copiesMs {
			ships = append(ships, Ship{t.MMSI, t.Lat, t.Lon})
		}
	}
	slices.SortFunc(ships, func(a, b Ship) int { return int(a.MMSI) - int(b.MMSI) })
	return ships
}

// noteNamesakes keeps those of the listed MMSIs that the sector has too, until the next list is due.
func (v *review) noteNamesakes(before map[uint32]int64, notices []Notice) {
	note := func(mmsi uint32, listedMs int64) {
		if v.timeMs < listedMs+NoticeDueAfterMs+ListedEveryMs {
			if v.Namesakes == nil {
				v.Namesakes = map[uint32]int64{}
			}
			v.Namesakes[mmsi] = listedMs
		}
	}
	for mmsi, listedMs := range before {
		note(mmsi, listedMs)
	}
	if !slices.ContainsFunc(notices, func(n Notice) bool { return len(n.MMSIs) > 0 }) {
		return
	}
	own := make(map[uint32]bool, len(v.tracks))
	for i := range v.tracks {
		own[v.tracks[i].MMSI] = true
	}
	for _, notice := range notices {
		for mmsi := range notice.MMSIs.all {
			if own[mmsi] {
				note(mmsi, notice.TimeMs)
			}
		}
	}
}

// HasNamesake reports whether another sector shows a track's MMSI. The list must be too recent for its ship to have come here since.
func (r Register) HasNamesake(side *Side, timeMs int64, track *api.Track) bool {
	listedMs, listed := r.Namesakes[track.MMSI]
	return listed && timeMs-listedMs < NoticeDueAfterMs+ListedEveryMs+GivenAfterMs && broadcasts(track) && side.offing.Contains(track.Lat, track.Lon)
}
