package remote

import (
	"iter"

	"coastpic/api"
)

// Part is the remote tracks of one region's picture. They follow the others in that. A nil one has none.
type Part struct {
	sheet  *Sheet
	region int
}

// In returns the part of one of the layout's regions.
func (s *Sheet) In(region int) *Part {
	if s == nil {
		return nil
	}
	return &Part{s, region}
}

// runs yields the part's tracks that are as their blocks have them, as ranges of a drawing's entries.
func (p *Part) runs(yield func(d *drawing, first, end int) bool) bool {
	for place, d := range p.sheet.drawings {
		if d.regions>>(p.region%64)&1 == 0 {
			continue
		}
		first := 0
		for i := 0; i <= len(d.entries); i++ {
			if i < len(d.entries) && p.takes(place, &d.entries[i]) {
				continue
			}
			if first < i && !yield(d, first, i) {
				return false
			}
			first = i + 1
		}
	}
	return true
}

func (p *Part) takes(place int, e *entry) bool {
	return int(e.region) == p.region && (!p.sheet.parted[place] || p.sheet.apart[e.mmsi] == nil)
}

// extra yields the rest.
func (p *Part) extra(yield func(*vessel) bool) {
	for _, v := range p.sheet.extra {
		if v.region == p.region && !yield(v) {
			return
		}
	}
}

// Count is the number of tracks.
func (p *Part) Count() (count int) {
	if p == nil {
		return 0
	}
	p.runs(func(_ *drawing, first, end int) bool { count += end - first; return true })
	for range p.extra {
		count++
	}
	return count
}

// Binary yields the tracks as a picture's binary form has them, some at a time. The bytes last until the next.
func (p *Part) Binary(yield func([]byte) bool) {
	whole := p != nil && p.runs(func(d *drawing, first, end int) bool {
		start := int32(0)
		if first > 0 {
			start = d.entries[first-1].binaryEnd
		}
		return yield(d.binary[start:d.entries[end-1].binaryEnd])
	})
	if !whole {
		return
	}
	var b []byte
	for v := range p.extra {
		if b = v.AppendToPicture(b[:0]); !yield(b) {
			return
		}
	}
}

// BriefForm appends a track in some other form. What it writes is kept, so a program may use only one.
type BriefForm func(b []byte, t *api.Track) []byte

// EachInBrief gives each track in that form. The bytes last until the next.
func (p *Part) EachInBrief(form BriefForm, take func([]byte)) {
	if p == nil {
		return
	}
	p.runs(func(d *drawing, first, end int) bool {
		brief, start := d.inBrief(form), int32(0)
		if first > 0 {
			start = d.entries[first-1].briefEnd
		}
		for i := first; i < end; i++ {
			take(brief[start:d.entries[i].briefEnd])
			start = d.entries[i].briefEnd
		}
		return true
	})
	var b []byte
	for v := range p.extra {
		b = form(b[:0], &v.Track)
		take(b)
	}
}

// Tracks draws them all anew, in the order of Binary.
func (p *Part) Tracks() iter.Seq[api.Track] { return p.since(0) }

// News is Tracks for those whose newest fixes have come in the picture's own second.
func (p *Part) News() iter.Seq[api.Track] {
	if p == nil {
		return p.since(0)
	}
	return p.since(p.sheet.timeMs - 1000)
}

func (p *Part) since(afterMs int64) iter.Seq[api.Track] {
	return func(yield func(api.Track) bool) {
		going := p != nil
		if !going {
			return
		}
		give := func(v *vessel) bool {
			going = v.timeMs() <= afterMs || yield(v.detached())
			return going
		}
		p.runs(func(d *drawing, first, end int) bool {
			if d.newestMs > afterMs {
				d.withVessels(func(vessels []vessel) {
					for i := first; i < end && give(&vessels[i]); i++ {
						continue
					}
				})
			}
			return going
		})
		if going {
			p.extra(give)
		}
	}
}

// Find returns the track with an id, without drawing the others.
func (p *Part) Find(id string) (_ api.Track, found bool) {
	if p == nil {
		return api.Track{}, false
	}
	for v := range p.extra {
		if v.ID == id {
			return v.Track, true
		}
	}
	mmsi := MMSIOf(id)
	if place, found := p.sheet.register.find(mmsi); found && mmsi != 0 && p.sheet.apart[mmsi] == nil {
		for _, v := range p.sheet.drawings[place].vesselsOf(mmsi) {
			if v.ID == id && v.region == p.region {
				return v.Track, true
			}
		}
	}
	return api.Track{}, false
}
