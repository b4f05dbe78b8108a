package offline

import "coastpic/internal/sector"

// deliver logs one sector's mail in each of the others, at once.
func (r *Run) deliver(from int, mail sector.Mail) {
	if mail.Empty() {
		return
	}
	for to := range r.sectors {
		if to == from {
			continue
		}
		for sack := (sector.Sack{}).With(mail.For(r.layout, to), r.clockMs); len(sack) > 0; {
			var parcel sector.Mail
			parcel, sack = sack.Next()
			r.apply(to, sector.Record{Mail: &parcel})
		}
	}
}

// notify delivers a final's notice. That is a second after its cut, and so before it is due.
func (r *Run) notify(final *sector.Cut) {
	mail := final.Mail()
	if !mail.Empty() {
		from, _ := r.layout.SectorIndex(mail.Notices[0].From)
		r.deliver(from, mail)
	}
}

// divideDue forks each sector whose division the clock has reached, before that has any record of the time.
func (r *Run) divideDue() {
	for index, whole := range r.sectors {
		d, agreed := whole.NextDivision()
		if !agreed || d.AtMs > r.clockMs {
			continue
		}
		heir := len(r.sectors)
		r.layout, r.sectors = r.layout.Divided(d), append(r.sectors, whole.Heir())
		r.apply(index, sector.Record{})
		r.apply(heir, sector.Record{})
		for _, site := range r.sectors[heir].Sites().Own() {
			r.homes[site.ID] = heir
		}
	}
}
