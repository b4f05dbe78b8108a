package offline

import "coastpic/internal/sector"

// post is one sector's mail, and its routes to the others.
type post struct {
	outbox sector.Outbox
	routes []sector.Route
	held   []*sector.Cut // from the first that waits for mail. Nobody waits for a file's live pictures, so they keep their order
}

// deliver logs one sector's new mail in each of the others, at once.
func (r *Run) deliver(from int, standings []sector.SiteStandings) {
	r.post[from].outbox.Follow(r.sectors[from])
	r.carry(from, standings)
}

func (r *Run) carry(from int, standings []sector.SiteStandings) {
	p := r.post[from]
	p.routes = append(p.routes, make([]sector.Route, len(r.sectors)-len(p.routes))...)
	for to := range r.sectors {
		if to == from || r.hasExport(to) {
			continue
		}
		p.routes[to].Collect(&p.outbox, standings, r.layout, to)
		for parcel, after := p.routes[to].Next(); !parcel.Empty(); parcel, after = after.Next() {
			p.routes[to] = after
			r.apply(to, sector.Record{Mail: &parcel})
		}
	}
}

// promise tells every sector that no scan comes before some time, so that a jump of the clock is not taken for stalled mail.
func (r *Run) promise(clockMs int64) {
	for from := 0; from < len(r.sectors) && r.started; from++ {
		r.post[from].outbox.Promise(clockMs)
		r.carry(from, nil)
	}
}

// notify delivers a final's notice. That is a second after its cut, and so before it is due.
func (r *Run) notify(final *sector.Cut) {
	if notice := final.Notice(); notice.From != "" {
		from, _ := r.layout.SectorIndex(notice.From)
		r.post[from].outbox.Post(notice)
		r.deliver(from, nil)
	}
}

// divideDue forks each sector whose division the clock has reached, before that has any record of the time.
func (r *Run) divideDue() {
	for index, whole := range r.sectors {
		d, due := whole.DivisionBy(r.clockMs)
		if !due {
			continue
		}
		heir := len(r.sectors)
		r.layout, r.sectors, r.post = r.layout.Divided(d), append(r.sectors, whole.Heir()), append(r.post, new(post))
		r.apply(index, sector.Record{})
		r.apply(heir, sector.Record{})
		for _, site := range r.sectors[heir].Sites().Own() {
			r.homes[site.ID] = heir
		}
	}
}
