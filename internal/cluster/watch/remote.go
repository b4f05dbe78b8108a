package watch

import (
	"context"
	"encoding/binary"
	"slices"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/internal/remote"
)

// A picture's remote tracks are shared with the seconds around it, already encoded. Only a reader of the whole picture pays for a copy.

// pinnedRemoteBytes is about what a tile keeps alive of each remote track, once later seconds have replaced some of them.
const pinnedRemoteBytes = 20

// remotePart returns nil if there are no remote tracks.
func (t *tile) remotePart() *remote.Part {
	t.mu.Lock()
	cut, part := t.cut, t.remote
	t.mu.Unlock()
	if cut != nil && cut.Remote != nil {
		return cut.Remote()
	}
	return part
}

// nearBinary is sealed, without the remote tracks.
func (t *tile) nearBinary() ([]byte, error) {
	cut, near, err := t.parts()
	switch {
	case cut == nil:
		return near, err
	case cut.Near == nil:
		return t.sealed()
	}
	_, near = cut.Near()
	return near, err
}

// nearPicture is picture, without them.
func (t *tile) nearPicture() (*api.Picture, error) {
	cut, near, err := t.parts()
	switch {
	case cut == nil:
		return decodePicture(near, err)
	case cut.Near == nil:
		return t.picture()
	}
	picture, _ := cut.Near()
	return picture, err
}

// pictureFor is the whole picture, but for an explanation, which needs at most one of the remote tracks.
func (h *Hub) pictureFor(ctx context.Context, t *tile, q question) (*api.Picture, error) {
	if q.Kind != explanation {
		return h.whole(ctx, t)
	}
	return inTurn(ctx, h, t, func() (*api.Picture, error) {
		near, err := t.nearPicture()
		track, found := t.remotePart().Find(q.Track)
		if err != nil || !found {
			return near, err
		}
		picture := *near
		picture.Tracks = append(slices.Clip(near.Tracks), track)
		return &picture, nil
	})
}

// appendTimeless is the compact form after the time that its age is counted from.
func appendTimeless(b []byte, t *api.Track) []byte {
	return compact.AppendDoubts(compact.AppendTrack(binary.LittleEndian.AppendUint64(b, uint64(t.SeenMs)), t, t.SeenMs), t)
}

// appendRemote adds to the tracks of a frame.
func appendRemote(spots []spot, tracks []byte, part *remote.Part, timeMs int64) ([]spot, []byte) {
	part.EachInBrief(appendTimeless, func(timeless []byte) {
		start := len(tracks)
		tracks = append(tracks, timeless[8:]...)
		compact.SetAge(tracks[start:], int64(binary.LittleEndian.Uint64(timeless)), timeMs)
		lat, lon, _, _ := compact.Locate(tracks[start:]) // it is whole
		spots = append(spots, spot{lat, lon, start, len(tracks)})
	})
	return spots, tracks
}
