package scene

// Likeness holds, for each two sites, 1 if they say the same and 0 if they differ as independent ones do.
// It keeps copies from outvoting originals, and steers weights. No covariance's honesty depends on it.
// The zero value takes all sites to be unlike.
type Likeness struct {
	sites int
	table []float32
}

const (
	// SameFeed is the likeness of sites that have one input, or nearly.
	SameFeed = 0.65
	// From this likeness on, one site may be passing on some of another's tracks.
	relatedFeed = 0.25
	// A source is compared with no more of its group than this.
	mostCompared = 48
)

// NewLikeness returns a table in which no two of so many sites are alike.
func NewLikeness(sites int) Likeness { return Likeness{sites, make([]float32, sites*sites)} }

// Raise makes two sites at least so alike.
func (l *Likeness) Raise(a, b int, likeness float64) {
	raised := max(l.table[a*l.sites+b], float32(likeness))
	l.table[a*l.sites+b], l.table[b*l.sites+a] = raised, raised
}

// Of returns the likeness of two sites.
func (l *Likeness) Of(a, b int32) float32 {
	switch {
	case a == b:
		return 1
	case int(max(a, b)) >= l.sites:
		return 0
	}
	return l.table[int(a)*l.sites+int(b)]
}

// Share reports whether two sites seem to have one feed.
func (l *Likeness) Share(a, b int32) bool { return l.Of(a, b) >= SameFeed }

// Relate reports whether one of two sites may be passing on some of the other's tracks.
func (l *Likeness) Relate(a, b int32) bool { return l.Of(a, b) >= relatedFeed }

// Alike returns the likeness of two sources of one vessel. All receivers hear the same broadcast.
func (l *Likeness) Alike(a, b *Source) float32 {
	if a.Broadcast && b.Broadcast {
		return 1
	}
	return l.Of(a.Site, b.Site)
}

// voice is a source that stands for some labels of its site.
type voice struct {
	site      int32
	labels    float32
	broadcast bool
}

// copiesAmong sums Alike over some voices, in which a source's own site counts for all its labels.
func (l *Likeness) copiesAmong(source *Source, voices []voice) (copies float32) {
	var row []float32
	if int(source.Site) < l.sites {
		row = l.table[int(source.Site)*l.sites:][:l.sites]
	}
	for _, other := range voices {
		switch {
		case other.site == source.Site:
			copies += other.labels
		case source.Broadcast && other.broadcast:
			copies++
		case uint(other.site) < uint(len(row)):
			copies += row[other.site]
		}
	}
	return copies
}

// Copies returns among how many of some sources of one vessel a source, which is one of them, shares its vote.
// This is stricter than Alike, since a site that passes on only some of another's tracks passes on its false ones too.
func (s *Scene) Copies(source *Source, among []*Source) (copies float64) {
	// Among a few sources one vote decides much, so they are also held against each other: two sensors hardly
	// ever agree this well.
	const few = 6
	for _, other := range among {
		kin := min(1, s.Likeness.Alike(source, other)/relatedFeed)
		if source.Origin == other.Origin || source.Origin == other.Site || source.Site == other.Origin {
			kin = 1
		}
		if kin < 1 && (len(among) <= few || source.MMSI != 0 && source.MMSI == other.MMSI) && source.Distance(other) < copyDistance {
			kin = 1
		}
		copies += float64(kin)
	}
	return copies
}

const copyDistance = 0.15

// Feeds returns how many unrelated feeds report a group now. It is not a whole number.
func (s *Scene) Feeds(g *Group) (feeds float64) {
	var store [mostCompared]*Source
	voters := store[:0]
	for _, i := range g.Members {
		if source := &s.Sources[i]; source.Standing == Current && !source.Discredited && len(voters) < cap(voters) {
			voters = append(voters, source)
		}
	}
	for _, source := range voters {
		feeds += 1 / s.Copies(source, voters)
	}
	if g.Standing == Current {
		return max(1, feeds)
	}
	return 0
}
