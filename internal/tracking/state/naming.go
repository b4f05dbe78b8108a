package state

import (
	"coastpic/internal/tracking/codec"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/trackid"
)

// Naming is a vessel's id and its history. A vessel has none until it is first shown.
type Naming struct {
	ID        trackid.ID
	NamedMs   int64         // since when some vessel has been shown under the id
	Was       [3]trackid.ID // former ids, newest first
	MainlyWas trackid.ID    // the one of those that most of its local tracks had. The ids of its pieces do not push that out
	RenamedMs int64         // when the last of those was added
	BackMs    int64         // when it was first reported again after it was last cut off; NotBack until then
	// Provisional means that the live memory has made the id up, and the final has not yet confirmed it.
	Provisional bool
	DisownedS   int32 // for how long the final has not given it this id
	// SplitOff means that the id was made for what an operator has split from another vessel. It gives way if the two join again.
	SplitOff bool
	ShownAs  trackid.ID // the id of another vessel that it is linked to, and drawn under; or 0
	Took     []Takeover // that are not yet among the memory's handings
	Reacquisition
}

// Lineage is what a group knows of its local tracks' homes.
type Lineage struct {
	ListedAs    trackid.ID // the id of the track that lists its local tracks, or 0
	Relisted    bool       // that has changed in this step
	HasMigrants bool       // it is not the home of them all
}

func (l *Lineage) code(c *codec.Codec) {
	codec.Integers(c, &l.ListedAs)
	c.Flags(&l.Relisted, &l.HasMigrants)
}

// Takeover is an id of whose track a vessel has got something.
type Takeover struct {
	ID   trackid.ID
	Most bool // of its local tracks
}

func (t *Takeover) code(c *codec.Codec) {
	codec.Integers(c, &t.ID)
	c.Flags(&t.Most)
}

// Handing says that one id's vessel may go on under another.
type Handing struct {
	ID, Heir trackid.ID
	TimeMs   int64
	// Joined means that the id has left the picture. Until then SeenMs is when its own track was last measured.
	Joined bool
	SeenMs int64
}

func (h *Handing) code(c *codec.Codec) {
	codec.Integers(c, &h.ID, &h.Heir)
	codec.Integers(c, &h.TimeMs, &h.SeenMs)
	c.Flags(&h.Joined)
}

// PrefetchHomes asks memory for all of a group's local tracks at once, so that the waits overlap.
func PrefetchHomes(g *scene.Group, s *scene.Scene, sites local.Sites) {
	for _, i := range g.Members {
		sites.TrackOf(&s.Sources[i]).PrefetchTies()
	}
}

// WasListedMs is how long a former id is listed.
const WasListedMs = 60_000

func (n *Naming) code(c *codec.Codec) {
	codec.Integers(c, &n.ID, &n.Was[0], &n.Was[1], &n.Was[2], &n.ShownAs, &n.MainlyWas)
	c.Flags(&n.SplitOff)
	codec.List(c, &n.Took, func(t *Takeover) { t.code(c) })
	n.Reacquisition.code(c)
}

// YoungMs is how long an id may change freely.
const YoungMs = 15_000
