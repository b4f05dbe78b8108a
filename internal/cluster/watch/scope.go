package watch

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/scope"
)

// A reader with a scope is sent nothing that a replica made. Its node takes the whole picture, and encodes a part of that anew.

// decoded is an encoding's picture, read once for all the scopes.
type decoded struct {
	once    sync.Once
	picture api.Picture
	err     error
}

// fillNarrowed makes a recent picture's part from the binary form that all the node's readers share.
func (h *Hub) fillNarrowed(ctx context.Context, e *encoding, name encodingName) error {
	whole := h.encode(encodingName{name.region, name.stamp, binaryForm, name.streamed, nil}, false)
	if err := whole.wait(ctx); err != nil {
		return err
	}
	return h.narrow(ctx, e, whole, name, deadline.Revision)
}

// fetchNarrowed makes an older picture's part.
func (h *Hub) fetchNarrowed(ctx context.Context, q question, name encodingName) (e *encoding, err error) {
	e, whole := new(encoding), new(encoding)
	q.MayBeStored = name.form.isCompact()
	whole.bytes, _, err = h.fetch(ctx, q, binaryForm)
	if err != nil {
		return nil, err
	}
	return e, h.narrow(ctx, e, whole, name, deadline.Past)
}

// narrow fills an encoding with what a sight shows of a picture's binary form. That gives way to every other reader's picture.
func (h *Hub) narrow(ctx context.Context, e, whole *encoding, name encodingName, due time.Duration) error {
	layout := h.config.Layout()
	if err := name.sight.Trusts(layout.Sectors[layout.Regions[name.region].Sector].ID); err != nil {
		return err
	}
	var err error
	e.bytes, err = within(ctx, h, deadline.In(due), answerTimeout, func() ([]byte, error) {
		d := &whole.decoded
		d.once.Do(func() { d.err = d.picture.UnmarshalBinary(whole.bytes) })
		if d.err != nil {
			return nil, d.err
		}
		if err := name.sight.Knows(d.picture.TimeMs); err != nil {
			return nil, err
		}
		return encodeAs(name.form, name.sight.Picture(&d.picture)), nil
	})
	if err == nil && name.form.isCompact() {
		e.clusters, err = indexClusters(e.bytes, name.form)
	}
	return err
}

func encodeAs(f form, p *api.Picture) []byte {
	if f.isCompact() {
		header := compact.Header{Region: p.Region, TimeMs: p.TimeMs, Version: p.Version, Revision: p.Revision, Final: p.Final}
		return encodeClusters(header, p.Unheard, len(p.Tracks), func(yield func(*api.Track) bool) {
			for i := range p.Tracks {
				if !yield(&p.Tracks[i]) {
					return
				}
			}
		}, nil)
	}
	binary := p.Seal()
	if f == jsonForm {
		return p.AppendJSON(nil)
	}
	return binary
}

// askAsCaller is ask, for a search or an explanation. Under a scope both are made from the part of the picture that it shows.
func (h *Hub) askAsCaller(ctx context.Context, q question) ([]byte, error) {
	if scope.Of(ctx) == nil {
		return h.ask(ctx, q)
	}
	e, err := h.obtain(ctx, q, binaryForm)
	if err != nil {
		return nil, err
	}
	return within(ctx, h, deadline.In(deadline.Revision), answerTimeout, func() ([]byte, error) {
		picture := new(api.Picture)
		if err := picture.UnmarshalBinary(e.bytes); err != nil {
			return nil, err
		}
		if q.Kind == matchingTracks {
			return q.Search.in(picture)
		}
		track := findTrack(picture, q.Track)
		if track == nil {
			return nil, errNoSuchTrack
		}
		return json.Marshal(withoutInputs(picture, track))
	})
}
