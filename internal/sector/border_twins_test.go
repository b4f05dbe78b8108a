package sector_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/sector"
	"coastpic/internal/tracking/geo"
)

var (
	twinsFirstSeed = flag.Uint64("twins-seed", 1, "the first seed of the straits that are fused with and without a border")
	twinsSeeds     = flag.Uint64("twins-seeds", 10, "how many of those to try")
)

const (
	lanes, laneWidthM = 8, 1500
	notedS            = 25 // when each vessel gets its note
)

// voyage is a vessel that keeps to its own lane across the border.
type voyage struct {
	eastM, ve, turnsS float64
	mmsi              uint32
	unseen            stall
	label, laterLabel int // at the radar, before and after it is unseen
}

// strait is random vessels, and what befalls the two sites and their sectors.
type strait struct {
	voyages        [lanes]voyage
	outages        []stall // of a site and its sector
	catchUpS       float64
	dividesS, endS int
	slowToBelieve  bool // so that a dark vessel may be missing in its first second
}

func drawStrait(seed uint64) (s strait) {
	chance := rand.New(rand.NewPCG(seed, 7))
	between := func(least, most float64) float64 { return math.Round(least + (most-least)*chance.Float64()) }
	fromS := between(35, 70)
	untilS := fromS
	switch seed % 5 {
	case 1:
		untilS += between(3, 160)
		s.outages = []stall{{0, fromS, untilS}, {1, fromS, untilS}}
	case 2:
		untilS += between(200, 1700)
		s.outages = []stall{{0, fromS, untilS}, {1, fromS, untilS}}
	case 3:
		untilS += between(3, 60)
		s.outages = []stall{{chance.IntN(2), fromS, untilS}}
	}
	s.catchUpS, s.endS = untilS+between(0, 40), int(untilS)+190
	if seed%5 == 4 || len(s.outages) == 2 && chance.IntN(3) == 0 {
		s.dividesS = 30 * (1 + chance.IntN(3))
	}
	for lane := range s.voyages {
		v := voyage{ve: between(2, min(20, 12_000/untilS)) * float64(2*chance.IntN(2)-1), turnsS: math.Inf(1), label: lane, laterLabel: lane}
		v.eastM = -v.ve * between(0, untilS+100)
		switch chance.IntN(4) {
		case 0:
			v.turnsS = untilS + between(20, 100)
		case 1, 2:
			v.unseen.fromS = untilS + between(0, 30)
			v.unseen.untilS = v.unseen.fromS + between(5, 100)
			if before := s.voyages[max(0, lane-1)]; before.laterLabel != before.label && before.unseen.fromS < v.unseen.untilS {
				v.laterLabel = before.label
			} else if chance.IntN(2) == 0 {
				v.laterLabel += lanes
			}
		}
		if chance.IntN(3) > 0 {
			v.mmsi = uint32(235_000_001 + lane)
		}
		s.voyages[lane] = v
	}
	return s
}

// at returns where the vessel is and how fast it sails. It takes 40 s to go about.
func (v voyage) at(second float64) (eastM, ve float64) {
	const turnS = 40
	sinceS := max(0, second-v.turnsS)
	turningS := min(sinceS, turnS)
	return v.eastM + v.ve*(second-turningS*turningS/turnS-2*(sinceS-turningS)), v.ve * (1 - 2*turningS/turnS)
}

func (s *strait) scan(site string, second float64, noise *rand.Rand) *api.Scan {
	scan := &api.Scan{Site: site, TimeMs: milliseconds(second)}
	for lane, v := range s.voyages {
		if isStalled([]stall{v.unseen}, 0, scan.TimeMs) || site == "b" && v.mmsi == 0 {
			continue
		}
		if second >= v.unseen.untilS {
			v.label = v.laterLabel
		}
		eastM, ve := v.at(second)
		report := parseReport(fmt.Sprintf("%d,e=%f,n=%f,ve=%f", v.label, eastM+5*noise.NormFloat64(), float64((lane-lanes/2)*laneWidthM)+5*noise.NormFloat64(), ve), 0)
		if site == "b" {
			report.Label, report.MMSI = fmt.Sprint(v.mmsi), v.mmsi
		}
		scan.Tracks = append(scan.Tracks, report)
	}
	return scan
}

func laneAt(lat float64) int {
	return int(math.Round((lat-originLat)*geo.ScaleAt(originLat).NorthM/laneWidthM)) + lanes/2
}

// fuse has a radar in the west and a receiver in the east report the vessels.
func (s *strait) fuse(bordered bool) *pair {
	c := halvedCoast().Coast
	if c.Sites[1].Kind = coast.AIS; bordered && s.dividesS == 0 {
		c.SitesPerSector = 1
	}
	p, noise := newPair(coast.NewLayout(c), promptly), rand.New(rand.NewPCG(1, 1))
	if p.busyUntilMs = milliseconds(s.catchUpS); bordered || len(s.outages) == 2 {
		p.outages = s.outages
	}
	if bordered && s.dividesS != 0 {
		p.apply(0, epochMs, sector.Record{Act: &api.Act{ID: "d", Kind: api.Divide, Sector: "s1", EffectMs: milliseconds(float64(s.dividesS))}})
	}
	for tenth := range 10 * (s.endS + 12) {
		second, nowMs := float64(tenth)/10, epochMs+100*int64(tenth)
		if isStalled(s.outages, 0, nowMs) && isStalled(s.outages, 1, nowMs) {
			continue
		}
		p.tick(nowMs)
		for index, site := range []string{"a", "b"} {
			if tenth%10 == 8 && !isStalled(s.outages, index, nowMs) {
				p.apply(min(index, len(p.sectors)-1), nowMs, sector.Record{Scan: s.scan(site, second, noise)})
			}
		}
		if second == notedS {
			p.noteEveryVessel(nowMs)
		}
	}
	return p
}

func (p *pair) noteEveryVessel(nowMs int64) {
	for lane, tracks := range p.outline().tracks[moment{notedS - 1, 0}] {
		if tracks == nil {
			continue
		}
		seen := loggedSighting(tracks[0])
		seen.MMSI, seen.Lat, seen.Lon, seen.SeenMs = tracks[0].MMSI, tracks[0].Lat, tracks[0].Lon, nowMs-1000
		note := api.Operation{Text: fmt.Sprint(lane), Tracks: []api.Sighting{seen}}
		for index := range p.sectors {
			p.apply(index, nowMs, sector.Record{Act: &api.Act{ID: fmt.Sprint("note-", lane), Kind: api.PutNote, By: "jo", Operation: note}})
		}
	}
}

// outline is what operators saw of a strait, by lane.
type outline struct {
	tracks  map[moment][lanes][]api.Track
	regions map[moment]int
	unheard map[moment]bool
	missed  bool
	links   map[string][]string // between ids, both ways
	listed  map[string]bool     // by any track, as a former id
	lanes   map[string]int      // in which each id was first shown
	raised  map[string]bool     // kinds of alert, with their lanes
	open    map[string]bool     // in the end
	notes   [lanes]string       // likewise
}

func (p *pair) outline() *outline {
	o := &outline{
		tracks: map[moment][lanes][]api.Track{}, regions: map[moment]int{}, unheard: map[moment]bool{}, listed: map[string]bool{},
		links: map[string][]string{}, lanes: map[string]int{}, raised: map[string]bool{}, open: map[string]bool{},
	}
	for _, cuts := range p.cuts {
		var last *sector.Cut
		for _, cut := range cuts {
			if cut.Watched() {
				last = cut
				_, changed := cut.Watch()
				noteAlerts(o.raised, changed)
			}
			if cut.Final || cut.Revision == 0 && !cut.PassedOver() {
				o.take(cut)
			}
		}
		if last != nil {
			o.takeLast(last)
		}
	}
	return o
}

func noteAlerts(into map[string]bool, list []api.Alert) {
	for _, alert := range list {
		if len(alert.Tracks) > 0 && alert.EndedMs == 0 {
			into[fmt.Sprint(alert.Kind, " in lane ", laneAt(alert.Lat))] = true
		}
	}
}

func (o *outline) take(cut *sector.Cut) {
	at := moment{(cut.TimeMs - epochMs) / 1000, cut.Revision}
	byLane := o.tracks[at]
	if o.regions[at] == 2 { // both halves make the whole's cuts of a gap before their division
		return
	}
	for _, tile := range cut.Tiles {
		picture, _ := tile.Picture()
		o.regions[at]++
		o.unheard[at], o.missed = o.unheard[at] || len(picture.Unheard) > 0, o.missed || picture.MissedMs != 0
		for _, track := range picture.Tracks {
			lane := laneAt(track.Lat)
			if _, seen := o.lanes[track.ID]; !seen {
				o.lanes[track.ID] = lane
			}
			byLane[lane] = append(byLane[lane], track)
			for _, former := range slices.Concat(track.Was, track.MaybeWas) {
				o.listed[former] = true
				o.links[track.ID], o.links[former] = append(o.links[track.ID], former), append(o.links[former], track.ID)
			}
		}
	}
	o.tracks[at] = byLane
}

func (o *outline) takeLast(cut *sector.Cut) {
	memory, _ := cut.Watch()
	noteAlerts(o.open, memory.Alerts(alerts.Now))
	for _, track := range cut.LiveTracks() {
		note, _ := memory.NoteOn(track.ID, alerts.Now)
		o.notes[laneAt(track.Lat)] += note.Text
	}
}

// isLinked reports whether `was` and `maybe_was` lead from a vessel's id when it got its note to the one at some moment.
func (o *outline) isLinked(lane int, at moment) bool {
	ids := []string{o.tracks[moment{notedS - 1, 0}][lane][0].ID}
	for i := 0; i < len(ids); i++ {
		for _, id := range o.links[ids[i]] {
			if !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return slices.ContainsFunc(o.tracks[at][lane], func(t api.Track) bool { return slices.Contains(ids, t.ID) })
}

// mixesUp reports whether a vessel ever has another's id, or says that it had.
func (o *outline) mixesUp(lane int) bool {
	for _, byLane := range o.tracks {
		for _, track := range byLane[lane] {
			for _, id := range append([]string{track.ID}, track.Was...) {
				if first, seen := o.lanes[id]; seen && first != lane {
					return true
				}
			}
		}
	}
	return false
}

// unlisted returns the ids that leave the picture while their vessels stay in it, and that no track ever lists.
func (o *outline) unlisted(revision int, endS int64) map[string]moment {
	ids := map[string]moment{}
	for at, byLane := range o.tracks {
		for lane, tracks := range byLane {
			next := moment{at.second + 1, at.revision}
			for _, track := range tracks {
				stays := slices.ContainsFunc(o.tracks[next][lane], func(t api.Track) bool { return t.Flags&api.Coasting == 0 })
				keepsID := slices.ContainsFunc(o.tracks[next][lane], func(t api.Track) bool { return t.ID == track.ID })
				if stays && !keepsID && !o.listed[track.ID] && o.regions[next] == 2 && at.revision == revision && at.second < endS {
					ids[track.ID] = at
				}
			}
		}
	}
	return ids
}

func (s *strait) comparePictures(t *testing.T, one, two *outline, at moment) {
	t.Helper()
	for lane, want := range one.tracks[at] {
		if two.regions[at] < 2 || len(want) != 1 {
			continue
		}
		got := two.tracks[at][lane]
		isNew := s.slowToBelieve && want[0].MMSI == 0 && one.tracks[moment{at.second - 1, at.revision}][lane] == nil
		// No id is shown twice, so one can be missing while word is on its way that its holder's finals have caught up.
		excused := two.unheard[at] && (len(s.outages) == 1 || at == moment{int64(s.catchUpS), 0})
		switch {
		case len(got) == 0 && want[0].Flags&api.Coasting == 0 && !isNew && !excused:
			t.Errorf("at %v, no sector shows the vessel in lane %d: %+v", at, lane, s.voyages[lane])
		case len(got) > 1 && (got[0].ID == got[1].ID || (got[0].Flags|got[1].Flags)&api.Border == 0):
			t.Errorf("at %v, the vessel in lane %d is both %s and %s, with the flags %v and %v: %+v", at, lane, got[0].ID, got[1].ID, got[0].Flags, got[1].Flags, s.voyages[lane])
		case len(got) > 1 && at.second == int64(s.endS) && s.voyages[lane].turnsS > float64(s.endS):
			t.Errorf("the vessel in lane %d is still shown twice in the end: %+v", lane, s.voyages[lane])
		}
	}
}

func TestABorderChangesNoVesselLinkNoteOrAlert(t *testing.T) {
	for seed := *twinsFirstSeed; seed < *twinsFirstSeed+*twinsSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { compareStrait(t, seed) })
	}
}

// In these straits, two sectors show a dark vessel a second later than one does.
var aSecondLate = []uint64{1262, 1377}

func TestABorderChangesNothingForAVesselThatIsLostTwice(t *testing.T) {
	for _, seed := range []uint64{1012, 1017, 1018, 1036, 1037, 1082, 1087, 1112, 1177, 1262, 1327, 1377, 3106, 5007, 5062, 7007, 7032, 7142, 9017, 9058, 9087, 9112} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := drawStrait(seed)
			s.slowToBelieve = slices.Contains(aSecondLate, seed)
			s.compare(t)
		})
	}
}

func TestABorderCostsNoDarkVesselItsFirstSecond(t *testing.T) {
	known.Bug(t, "S-244")
	for _, seed := range aSecondLate {
		compareStrait(t, seed)
	}
}

func TestABorderPutsOffNoDarkVesselsReturn(t *testing.T) {
	known.Bug(t, "S-244")
	compareStrait(t, 1061)
	compareStrait(t, 5002)
}

func TestNoVesselIsMissingAsOneSectorsFinalsCatchUp(t *testing.T) {
	known.Bug(t, "S-244")
	compareStrait(t, 7107)
}

func TestAnIDThatAFinalShowedWithoutATitleIsListedInWas(t *testing.T) { compareStrait(t, 3001) }

func TestAnIDThatOnlyLiveStepsShowedAtABorderIsListedInWas(t *testing.T) {
	s := drawStrait(3005)
	if ids := s.fuse(true).outline().unlisted(0, int64(s.endS)-5); len(ids) > 0 {
		t.Errorf("no track lists %v", ids)
	}
}

func compareStrait(t *testing.T, seed uint64) {
	s := drawStrait(seed)
	s.compare(t)
}

func (s *strait) compare(t *testing.T) {
	one, two := s.fuse(false).outline(), s.fuse(true).outline()
	t.Logf("the outages are %v, finals catch up at %v s, and the division is at %d s", s.outages, s.catchUpS, s.dividesS)
	for second := int64(notedS); second <= int64(s.endS); second++ {
		s.comparePictures(t, one, two, moment{second, 0})
		s.comparePictures(t, one, two, moment{second, sector.FinalRevision})
	}
	for lane, v := range s.voyages {
		if end := (moment{int64(s.endS), 0}); one.isLinked(lane, end) && !two.isLinked(lane, end) {
			t.Errorf("nothing links the ids in lane %d: %+v", lane, v)
		}
		if two.mixesUp(lane) && !one.mixesUp(lane) {
			t.Errorf("the vessel in lane %d has another's id: %+v", lane, v)
		}
		if own := fmt.Sprint(lane); two.notes[lane] != own && (one.notes[lane] == own || two.notes[lane] != "" && two.notes[lane] != one.notes[lane]) {
			t.Errorf("the note in lane %d is %q, and without a border %q: %+v", lane, two.notes[lane], one.notes[lane], v)
		}
	}
	for id, at := range two.unlisted(sector.FinalRevision, int64(s.endS)-5) {
		t.Errorf("at %v, %s in lane %d ends, and no track lists it", at, id, two.lanes[id])
	}
	if !maps.Equal(one.raised, two.raised) || !maps.Equal(one.open, two.open) {
		t.Errorf("the alerts are %v, with %v open. Without a border they are %v, with %v open", two.raised, two.open, one.raised, one.open)
	}
	if two.missed && len(s.outages) != 1 {
		t.Error("mail was missed, though neither sector was ever away alone")
	}
}
