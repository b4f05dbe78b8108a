package desk

import "coastpic/internal/sector"

// courier is what a replica keeps to send a sector's mail.
type courier struct {
	outbox sector.Outbox
	routes [4]sector.Route // by receiver
}

func (c *courier) follow(s *sector.Sector, cuts []*sector.Cut) {
	c.outbox.Follow(s)
	for _, cut := range cuts {
		if cut.Final {
			c.outbox.Post(cut.Notice())
		}
	}
}

// carryMail also logs the timeouts, and the end of each overtaking.
func (s *storm) carryMail() {
	for from, m := range s.members {
		if !s.isUp(from) {
			continue
		}
		for to := range s.members {
			if to != from && s.isUp(to) && s.clockMs >= s.mailStoppedMs {
				s.deliver(&m.courier, to)
			}
		}
	}
	for index, m := range s.members {
		switch timeouts := m.Wait().Timeouts(s.clockMs); {
		case !s.isUp(index):
		case timeouts != nil:
			s.apply(index, sector.Record{Mail: &sector.Mail{Timeouts: timeouts}})
		case s.catchesUp && m.Overtakes() && m.Wait().Empty():
			s.apply(index, sector.Record{CaughtUp: true})
		}
	}
}

func (s *storm) deliver(c *courier, to int) {
	var mail sector.Mail
	c.routes[to].Collect(&c.outbox, nil, s.layout, to)
	if mail, c.routes[to] = c.routes[to].Next(); !mail.Empty() {
		s.apply(to, sector.Record{Mail: &mail})
	}
}
