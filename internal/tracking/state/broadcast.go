package state

import (
	"coastpic/internal/tracking/codec"
	"coastpic/internal/tracking/scene"
)

// Broadcast is what is remembered of one transponder's fixes.
type Broadcast struct {
	MMSI   uint32
	Course Course // by the fixes alone
	// UnseenS counts the seconds for which sites that should see it have not. The last of them was at UnseenMs.
	UnseenS  int32
	UnseenMs int64
	// UnmatchedS counts the seconds for which no echo has been plainly its own, though radars look.
	UnmatchedS int32
	Swerve     Swerve
	// OwnEchoMs is when it last lay on echoes that had long been its own. It is 0 once it has left them.
	OwnEchoMs int64
	Unlike    bool // it does not move as its group does
	Borrowed  bool // it has since been seen only by tracks that were elsewhere then
}

// IsInDoubt reports whether a broadcast has gone unseen for more than a passing moment, and has yet to make that up.
func (b *Broadcast) IsInDoubt() bool { return b.UnseenS >= 3 }

// ClaimedCourse returns the course that a group's broadcast states, or else the group's own.
func (v *Vessel) ClaimedCourse(g *scene.Group) *Course {
	if g.MMSI != 0 && g.MMSI == v.Told.MMSI {
		return &v.Told.Course
	}
	return &v.Course
}

// wasSeenBeside reports whether radars held another vessel while they still saw a broadcast's own. If they have
// lost that since, the other is more likely its companion than its sender.
func (b *Broadcast) wasSeenBeside(other *Vessel) bool {
	const apartMs = 10_000 // a group that is younger may be a part of its own
	return other.FoundedMs+apartMs < b.OwnEchoMs && other.BondMMSI != b.MMSI
}

// IsOnBorrowedEchoes reports whether a vessel's name rests on a broadcast that has long gone unseen but for another vessel's tracks.
func (v *Vessel) IsOnBorrowedEchoes() bool {
	return !v.Dark && v.Told.Borrowed && v.UnseenS >= UnseenForS/2
}

func (b *Broadcast) code(c *codec.Codec) {
	codec.Integers(c, &b.MMSI)
	codec.Integers(c, &b.UnseenS, &b.UnmatchedS)
	codec.Integers(c, &b.UnseenMs, &b.OwnEchoMs)
	c.Flags(&b.Unlike, &b.Borrowed)
	c.Floats(&b.Course.MeanVe, &b.Course.MeanVn, &b.Course.Precision)
	b.Swerve.Code(c)
}
