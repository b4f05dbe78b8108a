package watch

import (
	"io"
	"iter"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/internal/coast"
	"coastpic/internal/remote"
)

// A cluster is a run of tracks that lie close together. Clusters of equal count, not of equal size, suit
// the strait and the open sea alike, and need no table: any node finds them again by counting.
const tracksPerCluster = 16

// clusters is a compact picture, ready to be cut down to a view.
type clusters struct {
	header  compact.Header
	unheard []byte // what every frame has before its tracks
	list    []cluster
}

type cluster struct {
	box    coast.Bounds
	tracks []byte
}

// encodeClusters returns one frame with all of a picture's tracks and doubts, cluster by cluster.
func encodeClusters(header compact.Header, unheard []string, count int, all iter.Seq[*api.Track], part *remote.Part) []byte {
	const usualTrackBytes = 56
	count += part.Count()
	spots, tracks := make([]spot, 0, count), make([]byte, 0, usualTrackBytes*count)
	for track := range all {
		start := len(tracks)
		tracks = compact.AppendDoubts(compact.AppendTrack(tracks, track, header.TimeMs), track)
		spots = append(spots, spot{track.Lat, track.Lon, start, len(tracks)})
	}
	spots, tracks = appendRemote(spots, tracks, part, header.TimeMs)
	before := compact.AppendUnheard(nil, unheard)
	frame := slices.Grow(append(compact.AppendHeader(nil, header, len(before)+len(tracks)), before...), len(tracks))
	for _, item := range arrange(spots) {
		frame = append(frame, tracks[spots[item.Place].start:spots[item.Place].end]...)
	}
	return frame
}

// indexClusters finds the clusters in a frame that encodeClusters made. The plain form leaves out the doubts.
func indexClusters(frame []byte, f form) (clusters, error) {
	header, rest, err := compact.Split(frame)
	if err != nil {
		return clusters{}, err
	}
	size, err := compact.UnheardSize(rest)
	indexed := clusters{header: header}
	var plain []byte
	if f != doubtsForm {
		plain = make([]byte, 0, len(rest))
	}
	if f == doubtsForm {
		indexed.unheard = rest[:size]
	}
	for rest = rest[size:]; len(rest) > 0 && err == nil; {
		var next cluster
		next, rest, err = cutCluster(rest, plain)
		if plain != nil {
			plain = next.tracks[len(next.tracks):]
		}
		indexed.list = append(indexed.list, next)
	}
	return indexed, err
}

// cutCluster copies the tracks without their doubts, if it is given room for that.
func cutCluster(tracks, plain []byte) (c cluster, rest []byte, err error) {
	length := 0
	for count := 0; count < tracksPerCluster && length < len(tracks); count++ {
		lat, lon, size, err := compact.Locate(tracks[length:])
		if err != nil {
			return c, nil, err
		}
		doubtsSize, err := compact.DoubtsSize(tracks[length+size:])
		if err != nil {
			return c, nil, err
		}
		if count == 0 {
			c.box = pointBox(lat, lon)
		}
		if plain == nil {
			c.tracks = tracks[:length+size+doubtsSize]
		} else {
			plain = append(plain, tracks[length:][:size]...)
			c.tracks = plain
		}
		c.box, length = stretch(c.box, lat, lon), length+size+doubtsSize
	}
	return c, tracks[length:], nil
}

// appendHeader starts a frame whose clusters will take some bytes.
func (t clusters) appendHeader(b []byte, length int) []byte {
	return append(compact.AppendHeader(b, t.header, len(t.unheard)+length), t.unheard...)
}

// bytesIn is the length of the clusters that reach into a view.
func (t clusters) bytesIn(view coast.Bounds) (length int) {
	for _, cluster := range t.list {
		if view.Overlaps(cluster.box) {
			length += len(cluster.tracks)
		}
	}
	return length
}

// A stream joins its view's clusters in a small buffer, so that a reader that stalls keeps no copy of its own of a whole picture.
const joinedBytes = 64 << 10

// joinings lends those buffers, so that an idle stream holds none.
var joinings = sync.Pool{New: func() any { return new([joinedBytes]byte) }}

// writeFrame writes what appendFrame would append.
func (t clusters) writeFrame(w io.Writer, view coast.Bounds) error {
	room := joinings.Get().(*[joinedBytes]byte)
	joined := t.appendHeader(room[:0], t.bytesIn(view))
	for _, cluster := range t.list {
		if !view.Overlaps(cluster.box) {
			continue
		}
		if len(joined)+len(cluster.tracks) > joinedBytes {
			if _, err := w.Write(joined); err != nil {
				return err // and the connection may still be reading the buffer
			}
			joined = room[:0]
		}
		joined = append(joined, cluster.tracks...)
	}
	_, err := w.Write(joined)
	if err == nil {
		joinings.Put(room)
	}
	return err
}

// appendFrame appends a frame of the clusters that reach into a view.
func (t clusters) appendFrame(b []byte, view coast.Bounds) []byte {
	length := t.bytesIn(view)
	b = t.appendHeader(slices.Grow(b, 64+length), length)
	for _, cluster := range t.list {
		if view.Overlaps(cluster.box) {
			b = append(b, cluster.tracks...)
		}
	}
	return b
}

// body is what follows that frame's header.
func (t clusters) body(view coast.Bounds) []byte {
	_, body, _ := compact.Split(t.appendFrame(nil, view)) // it has a header
	return body
}

func pointBox(lat, lon float64) coast.Bounds {
	return coast.Bounds{West: lon, South: lat, East: lon, North: lat}
}

// stretch never wraps: the rare cluster astride the antimeridian goes the long way round, and is sent too often.
func stretch(box coast.Bounds, lat, lon float64) coast.Bounds {
	return coast.Bounds{West: min(box.West, lon), South: min(box.South, lat), East: max(box.East, lon), North: max(box.North, lat)}
}
