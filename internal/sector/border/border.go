// Package border says which sector shows a vessel that several can see.
//
// Near a border, both sectors fuse the same reports, so position alone would decide nearly always. But their
// estimates differ by a little, and so do their ids. So each id has a title, which names the region that it belongs to,
// and a sector shows the ids of its own regions, wherever they lie. Only the holder can change a title, and only from a
// second that nobody has drawn yet. No two sectors make the same id. So no id is shown twice, whatever becomes of the mail.
//
// Titles follow the final memory. The live one obeys them, but for those that have lapsed.
package border

import (
	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/identity"
	"coastpic/internal/remote"
	"coastpic/internal/tracking"
)

const (
	// ReachM is how far beyond its borders a sector fuses reports.
	ReachM = 2000
	// ClaimM is how near to a border a vessel must be for the neighbour to be told. That is as far as the neighbour follows
	// vessels, so that its alerts can name them by the ids that consoles show.
	ClaimM = ReachM
	// ApproachesM is as far as anything in a notice can matter: a liar may cross from there in silence.
	ApproachesM = 20_000
	// So far across, a vessel is about to leave the sight of the sector that it came from.
	unreachedM = ReachM - 100
	// A vessel is given away only once it will be this far across, so that one on the border does not go to and fro.
	givenBeyondM = 100
	// A vessel on the border gets a title on both sides, rather than on neither. The younger soon gives way.
	titledBeyondM = 5
	// Further within its waters, a sector that has all its mail leaves the flag to a neighbour that shows a vessel there.
	flaggedWithinM = 600

	// GivenAfterMs is from a final to the first second that no live step can have drawn without it: they are 11 s ahead,
	// and 15 after a gap in the log.
	GivenAfterMs = 16_000
	// NoticeDueAfterMs is from a notice's own second to the final that takes it in, so that none depends on how long prompt mail takes.
	NoticeDueAfterMs = 2000
	// finalAfterMs is the whole seconds from a second to its final.
	finalAfterMs = 10_000
	// A title lapses this long after its last claim, if its holder cannot be heard.
	lapsesAfterMs = 5000
	// A title is kept this long after its id was last seen. A memory keeps the ids of vessels that it does not
	// show, and without its title a neighbour's could be shown twice. An own one would only go by its position,
	// unless a neighbour knows it: that one leaves the vessel to its holder, so both keep the title equally long.
	ownKeptForMs, foreignKeptForMs = 60_000, 3_600_000
)

// Title says whose a vessel is.
type Title struct {
	// Before and After are the regions that it belongs to, until FromMs and from then on.
	Before int   `json:"before"`
	After  int   `json:"after"`
	FromMs int64 `json:"from_ms"`
	// SinceMs is when its id first had a title. Of two ids for one vessel, the older stands.
	SinceMs int64 `json:"since_ms"`
}

func (t Title) regionAt(timeMs int64) int {
	if timeMs < t.FromMs {
		return t.Before
	}
	return t.After
}

// Claim is a sector's word that a vessel near its border is its own, or will be given away.
type Claim struct {
	ID string `json:"id"`
	Title
	Lat    float64          `json:"lat"`
	Lon    float64          `json:"lon"`
	Labels []tracking.Label `json:"labels"`
	// Was is the former ids that the watch knows for it.
	Was []string `json:"was,omitempty"`
	// Merges are those that its vessel is a side of.
	Merges []tracking.Merge `json:"merges,omitempty"`
	// Kept means that the watch has the id too, and so answers for its former ones.
	Kept bool `json:"kept,omitempty"`
	// Reacquired means that it is being given away with that flag, and has no broadcast to settle it.
	Reacquired bool `json:"reacquired,omitempty"`
	// Adrift means that it has an open alert for having lost command, which the neighbour may not have seen happen.
	Adrift bool `json:"adrift,omitempty"`
	// If it has stopped broadcasting, no report tells the neighbour these. SwitchedOff means that the watch takes that amiss.
	MMSI        uint32           `json:"mmsi,omitempty"`
	Particulars *api.Particulars `json:"particulars,omitempty"`
	SwitchedOff bool             `json:"switched_off,omitempty"`
}

// Taint says which gaps in any sector's mail may have changed a final, and so its notice. It is the gaps' own seconds that
// spread, and not the times of hearing, or two sectors would keep each other's finals unheard for ever.
type Taint struct {
	// LackedMs is the newest second whose final went without a watermark, and MissedMs the newest for which mail proved to be missing.
	LackedMs, MissedMs int64
}

// With returns the newer of each.
func (t Taint) With(other Taint) Taint {
	return Taint{max(t.LackedMs, other.LackedMs), max(t.MissedMs, other.MissedMs)}
}

// Notice is all of a sector's claims after one final. Each repeats what still holds, so none is needed by the next.
type Notice struct {
	From   string  `json:"from"`
	TimeMs int64   `json:"time_ms"`
	Part   int     `json:"part,omitempty"` // of one that is too long for a parcel
	Claims []Claim `json:"claims"`
	// LackedMs and MissedMs are its final's Taint from the sender's own mail. UpstreamMs is the MissedMs that has been passed on to it.
	LackedMs   int64 `json:"lacked_ms,omitempty"`
	MissedMs   int64 `json:"missed_ms,omitempty"`
	UpstreamMs int64 `json:"upstream_ms,omitempty"`
	// Followed are the other sectors' ids that the sender has tracks for, beside those that it claims.
	Followed []string `json:"followed,omitempty"`
	// Untitled are the tracks that the sender shows beyond its waters, without titles. Each gives way to any claim on its labels.
	Untitled []Claim `json:"untitled,omitempty"`
	// Renamings are the sender's ids that have lately ended in other sectors' tracks.
	Renamings []tracking.Renaming `json:"renamings,omitempty"`
	// Lost are the vessels that the sender has lost while no neighbour followed them. Each comes with only some notices.
	Lost []Lost `json:"lost,omitempty"`
	// Found are the sender's tracks of vessels that any sector had lost.
	Found []tracking.Renaming `json:"found,omitempty"`
	// Kept are those of the last minutes that the sender's watch has too. Only they end a neighbour's loss.
	Kept []identity.Finding `json:"kept,omitempty"`
	// Matches are other sectors' tracks that the sender's watch takes for vessels which it had lost.
	Matches []identity.Finding `json:"matches,omitempty"`
	// Shown are other sectors' tracks, with the ids that the sender's live pictures have had for them.
	Shown []identity.Finding `json:"shown,omitempty"`
	// Leaps are of the broadcasts that the sender has lately heard.
	Leaps []tracking.Distrust `json:"leaps,omitempty"`
	// Silences are of those that it has lately lost, and Wakes of all the vessels that its watch has. Each comes with only some notices.
	Silences []tracking.Silence `json:"silences,omitempty"`
	Wakes    []alerts.Wake      `json:"wakes,omitempty"`
	// NotedShips are for every sector, and come with only some notices.
	NotedShips []alerts.NotedShip `json:"noted_ships,omitempty"`
	// Ships are the sender's own, in only some notices. Each neighbour is sent the MMSIs of those beyond its reach.
	Ships []Ship `json:"-"`
	MMSIs MMSIs  `json:"mmsis,omitempty"`
	// LiveFixes are the sender's own since its last listing, and ExpectsFixes says that it has a remote site. Both are for every sector.
	LiveFixes    []remote.Listing `json:"live_fixes,omitempty"`
	ExpectsFixes bool             `json:"expects_fixes,omitempty"`
	// FixRequests and FixPages are each for the sector that it names.
	FixRequests []FixRequest `json:"fix_requests,omitempty"`
	FixPages    []FixPage    `json:"fix_pages,omitempty"`
	// Acknowledged are some of the sender's alerts of calls for help, for every sector.
	Acknowledged []api.Alert `json:"acknowledged,omitempty"`
	// Reminders are for every sector too.
	Reminders []Reminder `json:"reminders,omitempty"`
}

// Reminder is a call for help that the sender has accepted, and has already sent in a letter.
type Reminder struct {
	alerts.Call
	FromMs int64 `json:"from_ms"` // the time of that letter
}

// Empty reports whether the notice has nothing to tell.
func (n *Notice) Empty() bool {
	return !n.ChangesFinals() && len(n.Wakes)+len(n.Kept)+len(n.Matches)+len(n.Shown)+len(n.NotedShips)+len(n.Ships)+len(n.MMSIs)+len(n.Reminders)+len(n.Acknowledged) == 0 &&
		len(n.LiveFixes)+len(n.FixRequests)+len(n.FixPages) == 0 && !n.ExpectsFixes && n.LackedMs+n.MissedMs+n.UpstreamMs == 0
}

// ChangesFinals reports whether the notice has anything that can change a track for good.
func (n *Notice) ChangesFinals() bool {
	return len(n.Claims)+len(n.Untitled)+len(n.Followed)+len(n.Renamings)+len(n.Lost)+len(n.Found)+len(n.Leaps)+len(n.Silences) > 0
}

// Side is one sector's place on the coast.
type Side struct {
	layout *coast.Layout
	index  int
	// Mint is mixed into the ids that the sector makes. It is 0 for the first.
	Mint uint64

	own, reach, inSight, titled, kept, offing, inland            coast.Waters
	unclaimed, unshared, unreached, remote, environs, approaches coast.Waters
	reaches                                                      coast.NestedWaters // of every sector that there is or can be
}

// SideOf returns the side of one of a layout's sectors.
func SideOf(layout *coast.Layout, index int) *Side {
	return &Side{
		layout: layout, index: index, Mint: uint64(layout.Sectors[index].Regions[0]), // which no other has, or ever had as its first
		own: layout.Waters(index, 0), reach: layout.Waters(index, ReachM), titled: layout.Waters(index, titledBeyondM), kept: layout.Waters(index, givenBeyondM),
		inland: layout.Waters(index, -flaggedWithinM), offing: layout.Waters(index, flaggedWithinM), remote: layout.Waters(index, -ApproachesM),
		unclaimed: layout.Waters(index, -ClaimM), unshared: layout.Waters(index, -ReachM), unreached: layout.Waters(index, -unreachedM),
		inSight: layout.Waters(index, unreachedM), reaches: layout.NestedWaters(ReachM),
		environs: layout.Waters(index, ApproachesM-ReachM), approaches: layout.Waters(index, ApproachesM+ReachM),
	}
}

// RegionAt returns the one of the sector's regions in which a point lies, or one at its edge.
func (s *Side) RegionAt(lat, lon float64) int { return s.layout.RegionAt(s.index, lat, lon) }

// Holds reports whether a point lies in the sector's own waters.
func (s *Side) Holds(lat, lon float64) bool { return s.has(s.layout.Locate(lat, lon)) }

// IsNear reports whether another sector's notices can change this one's tracks.
func (s *Side) IsNear(neighbour string) bool {
	index, _ := s.layout.SectorIndex(neighbour)
	return s.Adjoins(s.layout.Sectors[index].Bounds())
}

// Adjoins is IsNear for a sector with some bounds.
func (s *Side) Adjoins(b coast.Bounds) bool {
	return s.approaches.Meets(b.South, b.West, b.North, b.East)
}

func (s *Side) has(region int) bool { return s.layout.Regions[region].Sector == s.index }

// Register is the titles that a sector knows after one final. It never changes once made.
type Register struct {
	TimeMs int64            `json:"time_ms,omitempty"` // of the final
	Titles map[string]Entry `json:"titles"`
	// Merges are the final's. A sector without borders keeps them too.
	Merges tracking.Merges `json:"-"`
	// Sought are the vessels that neighbours have lost.
	Sought []Lost `json:"-"`
	// Heirs are the sector's tracks that it has lately taken for some of those.
	Heirs []identity.Finding `json:"-"`
	// Returns are what its notices have lately told of as Found.
	Returns []identity.Finding `json:"-"`
	// Names are for the next steps of both memories to take over.
	Names []tracking.Name `json:"-"`
	// Renamings are for them to list.
	Renamings []tracking.Renaming `json:"-"`
	// Leaps and Silences are for them to allow for.
	Leaps    []tracking.Distrust `json:"-"`
	Silences []tracking.Silence  `json:"-"`
	// Claimed has the id under which any sector has claimed each label near the border, in the notices that have just fallen due.
	Claimed map[tracking.Label]string `json:"-"`
	// ClaimedAt has the latitudes and longitudes of those claims.
	ClaimedAt map[string][2]float64 `json:"-"`
	// Untitled has the ids that finals have lately shown without titles, each with the last such second.
	Untitled map[string]int64 `json:"-"`
	// Pledges are the sector's own claims that have yet to fall due.
	Pledges []pledge `json:"-"`
	// Namesakes has the MMSIs that other sectors show too, each with the second of the newest word.
	Namesakes map[uint32]int64 `json:"-"`
	// Abroad are the neighbours' lists themselves.
	Abroad Listings `json:"-"`
	// LiveFixes are those of the whole coast, and a sector without borders keeps them too. It notes its own while it has late fixes,
	// and until ExpectsFixesUntilMs.
	LiveFixes           remote.LiveFixes `json:"-"`
	ExpectsFixesUntilMs int64            `json:"-"`
	// Lapsed has the new ids of the final's own tracks whose titles have just lapsed.
	Lapsed map[string]string `json:"-"`

	shownAbroad map[string][]string // see Listing
}

// Entry is a title, with the last seconds in which its holder spoke for it, and in which anybody saw its vessel.
type Entry struct {
	Title
	HeardMs int64 `json:"heard_ms"`
	SeenMs  int64 `json:"seen_ms"`
	// Known means that another sector has had the id. Last is its vessel as it was last seen, unless a neighbour followed it.
	Known bool  `json:"known,omitempty"`
	Last  *Lost `json:"last,omitempty"`
	// BackMs is when its vessel last came out of a gap, and StalledMs the last final whose word of its loss may not have been heard.
	BackMs    int64 `json:"back_ms,omitempty"`
	StalledMs int64 `json:"stalled_ms,omitempty"`
	// FollowedMs is the last final that had a neighbour's word that it has a track with the id.
	FollowedMs int64 `json:"followed_ms,omitempty"`
	// MetMs is the first such final. A neighbour that has only glimpsed a vessel would not know it again.
	MetMs int64 `json:"met_ms,omitempty"`
	// FoundMs is when any sector last told that the id's vessel is back under another.
	FoundMs int64 `json:"found_ms,omitempty"`
	// Withheld means that the giver still shows the vessel, though it no longer claims it: see WithoutGifts.
	Withheld bool `json:"-"`
	// Gift is the title by which a neighbour last gave it to this sector.
	Gift *Title `json:"gift,omitempty"`
}

// Owns reports whether a track is a sector's to show at a second. One that has no title yet goes by its position.
// Until the neighbour can have heard of a new title, it shows the vessel in its own waters, under another id.
func (r Register) Owns(side *Side, timeMs int64, track *api.Track) bool {
	entry, titled := r.Titles[track.ID]
	if !titled {
		return side.Holds(track.Lat, track.Lon)
	}
	return side.has(entry.regionAt(timeMs)) && (side.isTold(entry, timeMs) || side.Holds(track.Lat, track.Lon))
}

// Watches reports whether a track's alerts are the sector's. One that is leaving its reach is the neighbour's, if that can be heard.
func (r Register) Watches(side *Side, doubt Doubt, timeMs int64, track *api.Track) bool {
	return r.Owns(side, timeMs, track) && (!side.LosesSightOf(track) || doubt.covers(track))
}

// LosesSightOf reports whether a track is about to leave the sector's reach.
func (s *Side) LosesSightOf(track *api.Track) bool {
	return len(s.layout.Sectors) > 1 && !s.inSight.Contains(track.Lat, track.Lon)
}

// WasShared reports whether another sector has had an id.
func (r Register) WasShared(side *Side, id string) bool {
	entry, titled := r.Titles[id]
	return entry.Known || titled && side.wasWholeAt(entry.SinceMs)
}

// WasEstablished reports whether an id WasShared, and has lasted longer than a false echo does.
func (r Register) WasEstablished(side *Side, id string) bool {
	return r.WasShared(side, id) && r.Titles[id].SeenMs-r.Titles[id].SinceMs >= establishedMs
}

// Precedes reports whether a sector comes before the owner of a track that it does not own. Sectors go by their first regions,
// since nodes may list them in different orders.
func (r Register) Precedes(side *Side, timeMs int64, track *api.Track) bool {
	region := side.layout.Locate(track.Lat, track.Lon)
	if entry, titled := r.Titles[track.ID]; titled && !side.has(entry.regionAt(timeMs)) {
		region = entry.regionAt(timeMs)
	}
	sectors := side.layout.Sectors
	return sectors[side.index].Regions[0] <= sectors[side.layout.Regions[region].Sector].Regions[0]
}

// isTold reports whether the neighbour's step of a second knows a title: by a notice, or since they were one sector when it was made.
func (s *Side) isTold(entry Entry, timeMs int64) bool {
	dueMs := entry.SinceMs + NoticeDueAfterMs
	return entry.SeenMs >= dueMs && timeMs > dueMs || s.wasWholeAt(entry.SinceMs)
}

// wasWholeAt reports whether a final was cut before the sector's last division.
func (s *Side) wasWholeAt(finalMs int64) bool {
	divisions := s.layout.Divisions
	return len(divisions) > 0 && finalMs+finalAfterMs < divisions[len(divisions)-1].AtMs
}

// Own returns those of a second's tracks that a sector owns. It does not change the list.
func (r Register) Own(side *Side, timeMs int64, tracks []api.Track) []api.Track {
	if len(side.layout.Sectors) == 1 {
		return tracks
	}
	own := make([]api.Track, 0, len(tracks))
	for i := range tracks {
		if r.Owns(side, timeMs, &tracks[i]) {
			own = append(own, tracks[i])
		}
	}
	return own
}
