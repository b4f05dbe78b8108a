package fleet

import (
	"cmp"
	"fmt"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/marks"
)

// Vessel is what the watch remembers of one vessel, through changes of its track's id.
type Vessel struct {
	ID      string
	Doze    Doze     // lies beside the id, since a step reads no more of a vessel that dozes
	Listed  []string // the former ids that its track listed in the last step
	BornMs  int64
	Foreign bool // a neighbouring sector shows it
	Private bool // and has yet to say under which id
	// ChangesHands means that one sector shows it, and that the other would miss it.
	ChangesHands bool
	// ReacquiredMs is when it last came out of a gap with nothing to prove who it is, and EarlierGapMs when it did so before.
	ReacquiredMs, EarlierGapMs int64
	Flagged                    bool  // its track is flagged reacquired
	VouchedMs                  int64 // when the tracker last settled such a gap
	// Swallowed is the last vessel that ended in this one's track, as it then was. It may only be hidden.
	Swallowed *Vessel
	// Host is the track that this one's id had ended in, until it was shown again at OutMs.
	Host  string
	OutMs int64
	// Missed is the loss that it has ended, if it is a neighbour's and that has yet to say that it keeps the id.
	Missed *Lost
	// ShownAs is its id in the sector's live picture, if it is there and near a border.
	ShownAs  string
	WasShown []ShownID

	Fix         api.State // as it was shown when a sensor last measured it
	SeenMs      int64
	SoughtMs    int64 // the SeenMs on which this sector last raised its loss
	PartedMs    int64 // when an undo showed that it had gone
	AbroadMs    int64 // when a neighbour's final last had it back
	MeasuredMs  int64 // the step that first knew of SeenMs
	FirstSeenMs int64 // or since its broadcast last jumped
	Dark        bool
	Origin      plane.Point // where it was first shown
	// Wake is where the last step that was sure of it showed it, at WakeMs. Until one is, it is the origin.
	Wake   plane.Point
	WakeMs int64
	// Plot is the last of its wakes that had a new measurement. The way from there to the Wake was only predicted.
	Plot Plot
	// ToldWakeMs is the time of the last wake that it took from a neighbour, which goes on repeating that.
	ToldWakeMs int64

	// MMSI and Particulars are the last that it broadcast, from NamedMs until BroadcastMs.
	MMSI                 uint32
	Particulars          *api.Particulars
	NamedMs, BroadcastMs int64
	ArrivedMs            int64 // since when it has had that MMSI, without being away for long
	CameOver             bool  // it came out of a gap with a neighbour's id, and may long have been followed there
	CameNamed            bool  // it took over a neighbour's id while it broadcast, so its MMSI is no passing error
	CameDark             bool  // it has its MMSI only on a neighbour's word that it switched off
	SwitchedOff          bool  // its silence has raised an alert, which an outage may have ended
	ExcusedUntilMs       int64 // a stop for new rules may have swallowed its broadcasts, so its silence says nothing until then
	Jump                 jump
	ConfirmedS           int // the steps in which its broadcast was sighted and not disputed

	Sighted, Heard Witness // a radar or camera, and a receiver, that held it last
	Direct         Witness // the last receiver that surely heard it for itself
	// Masts is the most places from which it was lately sighted at once, which was at MastsMs.
	Masts   int
	MastsMs int64

	UnderWayMs      int64 // when it was last surely under way
	WasUnderCommand bool  // it has stated some other status than "not under command"
	WasAfloat       bool  // it has broadcast without saying "aground"
	Moored          bool  // it last said so
	Resting         bool  // it is stopped, and of a class or a status that then broadcasts seldom
	HadNamesake     bool  // another track has had its MMSI at the same time
	Anchorage       anchorage
	Berth           berth
	MadeGood        plane.Vector // its velocity over the last minute or so
	Stated          Stated
	Membership      Membership
	Piece           bool // it was shown as perhaps only a part of another when it was last measured
	Hold            Hold
	// Faded is the vessel as it was when its measurements lapsed, until one bears it out. See fading.go.
	Faded *Vessel
}

// Stated is a vessel's speed at its last broadcast, and at the one before.
type Stated struct {
	TimeMs          int64
	Mps, EarlierMps float64
}

// observe takes a vessel's speed, and the time of its last broadcast.
func (s *Stated) observe(speedMps float64, timeMs int64) {
	const apartMs = 1500 // less than that is one broadcast, through two receivers
	if timeMs-s.TimeMs > apartMs {
		*s = Stated{TimeMs: timeMs, Mps: speedMps, EarlierMps: s.Mps}
	}
}

// Membership names the crowd that a vessel was last in.
type Membership struct {
	Crowd  string
	TimeMs int64
}

// observe brings a vessel up to date with its track.
func (v *Vessel) observe(t *api.Track, said testimony, timeMs int64) {
	v.followGaps(t, timeMs)
	v.ID, v.Dark, v.Listed = t.ID, !plane.Broadcasts(t), t.Was
	if v.Swallowed != nil && timeMs-v.Swallowed.SeenMs > SearchMs {
		v.Swallowed = nil
	}
	if v.WakeMs == 0 {
		v.Origin, v.Berth = plane.PositionOf(&t.State), berth{At: plane.PositionOf(&t.State), SinceMs: timeMs}
		v.Wake, v.WakeMs, v.Plot = v.Origin, timeMs, Plot{At: v.Origin, SeenMs: seenMsOf(t), SpeedMps: plane.SpeedOf(&t.State)}
	}
	if seenMs := seenMsOf(t); seenMs > v.SeenMs {
		v.Piece = t.PartOf != ""
		v.FirstSeenMs = cmp.Or(v.FirstSeenMs, seenMs)
		v.Fix, v.SeenMs, v.MeasuredMs = t.State, seenMs, timeMs
	}
	if !v.Dark {
		if t.MMSI != v.MMSI {
			v.MMSI, v.Particulars, v.NamedMs, v.ArrivedMs, v.ConfirmedS = t.MMSI, nil, timeMs, timeMs, 0
		}
		if said.masts > 0 && t.Flags&api.Disputed == 0 {
			v.ConfirmedS++
		}
		v.Particulars, v.BroadcastMs, v.CameDark, v.SwitchedOff = cmp.Or(t.Particulars, v.Particulars), timeMs, false, false
		v.Moored, v.HadNamesake = plane.HasStatus(t, plane.StatusMoored), v.HadNamesake || t.Flags&api.MMSIConflict != 0
		v.Resting = plane.SpeedOf(&v.Fix) <= plane.StoppedMps && (v.Moored || plane.HasStatus(t, plane.StatusAtAnchor) || !t.Status.Given)
		v.Heard, v.Direct = v.Heard.after(said.heard), v.Direct.after(said.direct)
		v.Stated.observe(plane.SpeedOf(&v.Fix), min(said.heard.TimeMs, v.SeenMs))
	}
	// A transponder without an MMSI may still have a name, and an operator may give one.
	if t.MMSI == 0 && v.MMSI == 0 && (t.Flags&api.Dark == 0 || marks.HasManual(t)) {
		v.Particulars = t.Particulars
	}
	v.Sighted = v.Sighted.after(said.sighted)
	if said.masts >= v.Masts || v.SeenMs-v.MastsMs > 2*CurrentMs {
		v.Masts, v.MastsMs = said.masts, timeMs
	}
	const madeGoodOverS = 40
	v.MadeGood = v.MadeGood.Plus(plane.VelocityOf(&t.State).Minus(v.MadeGood).Times(1 / min(1+plane.SecondsOf(timeMs-v.BornMs), madeGoodOverS)))
	if plane.IsUnderWay(&t.State) {
		v.UnderWayMs = timeMs
	}
	v.Berth.observe(t, timeMs)
	if t.Status.Given && t.Status.Value != plane.StatusNotUnderCommand {
		v.WasUnderCommand = true
	}
	if (t.Status.Given || !v.Dark) && !plane.HasStatus(t, plane.StatusAground) {
		v.WasAfloat = true
	}
	v.Anchorage.observe(t, timeMs)
	v.followFading(t, timeMs)
	if v.MeasuredMs == timeMs {
		v.observeHold(t, said)
	}
}

// followGaps follows a track's flag. One that ends within settledWithinMs was settled by the sites. Later it has only lapsed.
func (v *Vessel) followGaps(t *api.Track, timeMs int64) {
	const settledWithinMs, gapMs = 90_000, 10_000
	flagged := t.Flags&api.Reacquired != 0
	switch {
	case flagged && (!v.Flagged || seenMsOf(t)-v.SeenMs > gapMs):
		v.reacquire(timeMs)
	case !flagged && v.Flagged && timeMs-v.ReacquiredMs <= settledWithinMs && t.Flags&api.Coasting == 0 && slices.Equal(v.Listed, t.Was):
		v.ReacquiredMs, v.VouchedMs = v.EarlierGapMs, timeMs
	}
	v.Flagged = flagged
}

func (v *Vessel) reacquire(timeMs int64) { v.ReacquiredMs, v.EarlierGapMs = timeMs, v.ReacquiredMs }

func seenMsOf(t *api.Track) int64 { return cmp.Or(t.SeenMs, newestSourceMs(t)) }

func newestSourceMs(t *api.Track) (ms int64) {
	for i := range t.Sources {
		ms = max(ms, t.Sources[i].TimeMs)
	}
	return ms
}

// absorb takes another record for one of the same vessel.
func (v *Vessel) absorb(other *Vessel, timeMs int64) {
	id, shownAs, wasShown := v.ID, v.ShownAs, slices.Concat(v.WasShown, other.shownIDsUntil(min(timeMs, other.SeenMs+EstablishedMs)))
	switch {
	case v.BornMs == timeMs: // it has no past of its own
		if *v = *other; timeMs-other.SeenMs > LongestShadowMs && !v.HadNamesake {
			v.ArrivedMs = timeMs
		}
	case v.MMSI == 0:
		v.MMSI, v.Particulars, v.NamedMs, v.BroadcastMs, v.Heard = other.MMSI, other.Particulars, other.NamedMs, other.BroadcastMs, other.Heard
		v.Direct, v.ArrivedMs = other.Direct, other.ArrivedMs
	}
	if timeMs-v.BornMs <= oldestMs {
		v.Faded = cmp.Or(other.Faded, v.Faded)
	}
	v.ID, v.BornMs, v.Missed = id, min(v.BornMs, other.BornMs), cmp.Or(v.Missed, other.Missed)
	v.ShownAs, v.WasShown, v.Hold.HeldMs = shownAs, wasShown, max(v.Hold.HeldMs, other.Hold.HeldMs)
}

// giveBack undoes the absorbing of the vessel that it has swallowed, and returns that.
func (v *Vessel) giveBack() (other *Vessel) {
	other, v.Swallowed = v.Swallowed, nil
	if v.MMSI == other.MMSI && v.BroadcastMs == other.BroadcastMs { // it has never broadcast that itself
		v.MMSI, v.Particulars, v.NamedMs, v.BroadcastMs, v.ArrivedMs = 0, nil, 0, 0, 0
		v.Heard, v.Direct = Witness{}, Witness{}
	}
	return other
}

// Expected is where it would be, had it held its course and speed since it was measured.
func (v *Vessel) Expected(timeMs int64) plane.Point {
	return plane.PositionOf(&v.Fix).Moved(plane.VelocityOf(&v.Fix).Times(plane.SecondsOf(timeMs - v.SeenMs)))
}

// WasThereAt reports whether the vessel was already shown with an MMSI at a time.
func (v *Vessel) WasThereAt(mmsi uint32, timeMs int64) bool {
	return v.MMSI == mmsi && v.ArrivedMs < timeMs
}

// Name is what an alert's reason calls the vessel.
func (v *Vessel) Name() string {
	switch {
	case v.Particulars != nil && v.Particulars.Name != "":
		return v.Particulars.Name
	case v.MMSI != 0:
		return "MMSI " + calls.FormatMMSI(v.MMSI)
	case v.Private:
		return fmt.Sprintf("A vessel at %.4f, %.4f", v.Fix.Lat, v.Fix.Lon)
	}
	return "Track " + v.ID
}

// A vessel is of its crowd for this long after it was last in it, so that a fleet which scatters is still one.
const belongsForMs = 300_000

// IsInACrowd reports whether a vessel has lately been one of a crowd.
func (v *Vessel) IsInACrowd(timeMs int64) bool {
	return v.Membership.Crowd != "" && timeMs-v.Membership.TimeMs <= belongsForMs
}
