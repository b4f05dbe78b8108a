package promises

import (
	"math"
	"unique"

	"coastpic/api/compact"
)

// The first drawnConsoles each have one second in drawnEveryS of their compact streams held against the whole pictures.
const drawnConsoles, drawnEveryS = 12, 10

// drawing is a frame of the compact stream.
type drawing struct {
	pictureName
	console int
	tracks  []track
}

func (r *record) drawn(console int, header compact.Header, packed []byte) {
	if console >= drawnConsoles || (header.TimeMs/1000+int64(console))%drawnEveryS != 0 {
		return
	}
	d := drawing{pictureName: pictureName{header.Region, header.TimeMs, header.Revision}, console: console}
	tracks, _ := compact.Tracks(packed) // what cannot be read is then missing
	for i := range tracks {
		d.tracks = append(d.tracks, track{id: unique.Make(tracks[i].ID), lat: float32(tracks[i].Lat), lon: float32(tracks[i].Lon)})
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.drawings = append(r.drawings, d)
}

// checkDrawings holds that a frame has its picture's tracks within the console's view, and no others than its picture's.
func (r *record) checkDrawings(f *findings) {
	for _, d := range r.drawings {
		for _, whole := range r.pictures[d.pictureName] {
			f.examined(OneContent, 1)
			undrawn := map[trackID]track{}
			for _, t := range whole.tracks {
				undrawn[t.id] = t
			}
			for _, t := range d.tracks {
				if !alike(t, undrawn[t.id]) {
					f.broken(OneContent, "console %d drew %v, which %v does not have there", d.console, shownTrack{&t, whole}, d.pictureName)
				}
				delete(undrawn, t.id)
			}
			for _, t := range undrawn {
				const roundingM = 2
				if box, near := r.streams[d.console].box, around(&t, roundingM); box.Contains(near.South, near.West) && box.Contains(near.North, near.East) {
					f.broken(OneContent, "console %d was not sent %v of %v", d.console, shownTrack{&t, whole}, d.pictureName)
				}
			}
		}
	}
}

// alike allows for the rounding of stored and compact tracks.
func alike(a, b track) bool {
	const roundingDeg = 1e-4
	return a.id == b.id && math.Abs(float64(a.lat-b.lat))+math.Abs(float64(a.lon-b.lon)) < roundingDeg
}
