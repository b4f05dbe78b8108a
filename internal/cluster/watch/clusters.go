package watch

import (
	"cmp"
	"io"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/internal/coast"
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
func encodeClusters(header compact.Header, unheard []string, all []api.Track) []byte {
	order := make([]spot, len(all))
	for i := range all {
		track := &all[i]
		order[i] = spot{track.Lat, track.Lon, track}
	}
	arrange(order)
	tracks := compact.AppendUnheard(make([]byte, 0, 56*len(order)), unheard)
	for _, s := range order {
		tracks = compact.AppendDoubts(compact.AppendTrack(tracks, s.track, header.TimeMs), s.track)
	}
	return append(compact.AppendHeader(nil, header, len(tracks)), tracks...)
}

type spot struct {
	lat, lon float64
	track    *api.Track
}

// arrange orders spots as the leaves of a k-d tree, each a whole cluster but the last.
func arrange(spots []spot) {
	if len(spots) <= tracksPerCluster {
		return
	}
	box := pointBox(spots[0].lat, spots[0].lon)
	for _, s := range spots {
		box = stretch(box, s.lat, s.lon)
	}
	if box.North-box.South > box.East-box.West {
		slices.SortFunc(spots, func(a, b spot) int { return cmp.Compare(a.lat, b.lat) })
	} else {
		slices.SortFunc(spots, func(a, b spot) int { return cmp.Compare(a.lon, b.lon) })
	}
	half := max(1, len(spots)/tracksPerCluster/2) * tracksPerCluster
	arrange(spots[:half])
	arrange(spots[half:])
}

// indexClusters finds the clusters in a frame that encodeClusters made. The plain form leaves out the doubts.
func indexClusters(frame []byte, f form) (clusters, error) {
	header, rest, err := compact.Split(frame)
	if err != nil {
		return clusters{}, err
	}
	size, err := compact.UnheardSize(rest)
	indexed := clusters{header: header}
	if f == doubtsForm {
		indexed.unheard = rest[:size]
	}
	for rest = rest[size:]; len(rest) > 0 && err == nil; {
		var next cluster
		next, rest, err = cutCluster(rest, f)
		indexed.list = append(indexed.list, next)
	}
	return indexed, err
}

func cutCluster(tracks []byte, f form) (c cluster, rest []byte, err error) {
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
		if f == doubtsForm {
			c.tracks = tracks[:length+size+doubtsSize]
		} else {
			c.tracks = append(slices.Grow(c.tracks, size*(tracksPerCluster-count)), tracks[length:][:size]...)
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
