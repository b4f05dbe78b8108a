package catalogue

import "slices"

// Stored says that a replica has a stretch on its disk, and has read it back.
type Stored struct {
	Stretch
	Computed     bool // it has run all the stretch's steps itself, with this result
	LostPictures Gap  // zero unless it lacks some that were served
}

// Offer is a stretch that too few replicas store as yet.
type Offer struct {
	Stretch
	Holders    []string
	ComputedBy []string
}

// Verified reports whether two replicas have computed it.
func (o Offer) Verified() bool { return len(o.ComputedBy) > 1 }

// Contested reports whether some replica stores other pictures of a stretch that is not listed yet.
func (c *Catalogue) Contested(s Stretch) bool {
	return slices.ContainsFunc(c.Offers, func(o Offer) bool { return o.Disputes(s) })
}

// AnyContested reports whether replicas differ about some stretch that is not listed yet.
func (c *Catalogue) AnyContested() bool {
	return slices.ContainsFunc(c.Offers, func(o Offer) bool { return c.Contested(o.Stretch) })
}

// Holders returns the replicas that have offered a stretch.
func (c *Catalogue) Holders(s Stretch) []string {
	if at := c.offerOf(s); at >= 0 {
		return c.Offers[at].Holders
	}
	return nil
}

func (c *Catalogue) offerOf(s Stretch) int {
	return slices.IndexFunc(c.Offers, func(o Offer) bool { return o.Admits(s) })
}

func (c *Catalogue) store(r Record) {
	// A disk has one stretch of each name, so this takes the place of what the replica has offered before.
	for i, o := range c.Offers {
		if o.StartMs == r.Stored.StartMs {
			c.Offers[i].Holders, c.Offers[i].ComputedBy = without(o.Holders, r.Node), without(o.ComputedBy, r.Node)
		}
	}
	if gap := r.Stored.LostPictures; gap.PicturesOnly && !slices.Contains(c.LostPictures, gap) {
		c.LostPictures = append(c.LostPictures, gap)
	}
	if c.offerOf(r.Stored.Stretch) < 0 {
		c.Offers = append(c.Offers, Offer{Stretch: r.Stored.Stretch})
	}
	o := &c.Offers[c.offerOf(r.Stored.Stretch)]
	if o.Holders = append(o.Holders, r.Node); r.Stored.Computed {
		o.ComputedBy = append(o.ComputedBy, r.Node)
	}
	isNext := func(o Offer) bool { return o.First == c.Next && isMajority(o.Holders, r.Replicas) }
	for at := slices.IndexFunc(c.Offers, isNext); at >= 0; at = slices.IndexFunc(c.Offers, isNext) {
		c.list(c.Offers[at], len(r.Replicas))
	}
	c.Offers = slices.DeleteFunc(c.Offers, func(o Offer) bool { return o.First < c.Next || len(o.Holders) == 0 })
}

func (c *Catalogue) list(o Offer, replicas int) {
	c.noteGap(c.Newest(), o.Stretch)
	if c.Recent, c.Next = append(c.Recent, o.Stretch), o.Last+1; !o.Verified() && replicas > 1 {
		c.doubt(o)
	}
}

func without(nodes []string, node string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(other string) bool { return other == node })
}

func isMajority(nodes, replicas []string) bool {
	count := 0
	for _, node := range nodes {
		if slices.Contains(replicas, node) {
			count++
		}
	}
	return count > len(replicas)/2
}
