package desk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

const stormLat, stormLon, stormStepMs = 50.0, -1.0, 100

var errSectorDown = errors.New("the sector is down")

// storm is a desk on real sectors, with their logs, their mail, and faults that a seed decides.
type storm struct {
	*stageNode
	*rand.Rand
	desk    *Desk
	clockMs int64
	members []*member
	// catchesUp means that sectors say when their finals have caught up after an outage. Otherwise live steps overtake those for as long as they may.
	catchesUp bool
	pictures  map[int64]map[int][]api.Track // revision 0, by second and sector
	// scans gives what the sites send now.
	scans func() []*api.Scan
	// accepted is told of each report that a sector accepts.
	accepted func(report *api.Report)

	raging        bool
	mailStoppedMs int64    // until when
	troubledMs    int64    // until when some fault may hold up mail
	forgotten     []span   // the times whose alerts new rules have not been given
	story         []string // of the faults and the requests, for a failure's message
}

type span struct{ fromMs, toMs int64 }

// member is one sector. All its replicas would be alike.
type member struct {
	*sector.Sector
	log              []logged
	live             *sector.Cut
	finals           []*sector.Cut // that can be resumed, under the present rules
	downMs, behindMs int64         // until when
	newRulesOnReturn bool
	courier          courier
}

type logged struct {
	stampMs int64
	record  []byte
}

// newStorm has four regions in a row, each with a radar and a receiver, in two sectors that can both divide.
func newStorm(t *testing.T, seed uint64) *storm {
	c := coast.Coast{Bounds: coast.Bounds{West: -2, South: 49.8, East: 0, North: 50.2}, SitesPerRegion: 2}
	c.Borders = []coast.Border{{Lat: stormLat, Lon: stormLon, Runs: coast.NorthSouth}}
	for i, lon := range []float64{-1.3, -1.1, -0.9, -0.7} {
		for _, kind := range []coast.Kind{coast.Radar, coast.AIS} {
			c.Sites = append(c.Sites, coast.Site{ID: fmt.Sprint(kind, i), Kind: kind, Lat: stormLat, Lon: lon, RangeM: 60_000})
		}
	}
	s := &storm{stageNode: &stageNode{T: t, layout: coast.NewLayout(c)}, Rand: rand.New(rand.NewPCG(seed, 27)), clockMs: stageStartMs}
	for index := range s.layout.Sectors {
		s.members = append(s.members, &member{Sector: sector.New(s.layout, index)})
	}
	s.desk = New(s, func() *coast.Layout { return s.layout })
	s.handler = routesOf(s.desk)
	return s
}

func (s *storm) tell(format string, values ...any) {
	s.story = append(s.story, fmt.Sprintf("%.1f s: ", s.seconds())+fmt.Sprintf(format, values...))
}

func (s *storm) seconds() float64 { return float64(s.clockMs-stageStartMs) / 1000 }

func (s *storm) isUp(index int) bool { return s.clockMs >= s.members[index].downMs }

func (s *storm) apply(index int, record sector.Record) sector.Outcome {
	m := s.members[index]
	m.log = append(m.log, logged{s.clockMs, record.Append(nil)})
	outcome := s.feed(m, m.log[len(m.log)-1])
	s.notePictures(index, outcome.Cuts)
	return outcome
}

func (s *storm) feed(m *member, entry logged) sector.Outcome {
	record, err := sector.DecodeRecord(entry.record)
	s.wantNo(err)
	outcome := m.Apply(entry.stampMs, record)
	m.courier.follow(m.Sector, outcome.Cuts)
	for _, cut := range outcome.Cuts {
		if cut.Watched() {
			m.live = cut
		}
		if cut.Resumable() {
			m.finals = append(m.finals[max(0, len(m.finals)-20):], cut)
		}
		if cut.Watched() || cut.Final {
			cut.Prepare()
			s.wantNo(cut.Err())
		}
	}
	return outcome
}

func (s *storm) wantNo(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s *storm) run(seconds int) {
	for range seconds * 1000 / stormStepMs {
		s.step()
	}
}

func (s *storm) step() {
	s.clockMs += stormStepMs
	for index := range s.members {
		if s.isUp(index) {
			s.tick(index)
		}
	}
	s.carryMail()
	switch s.clockMs % 1000 {
	case 0:
		s.sendScans()
	case 300:
		s.finishWrites()
	case 700: // when the old rules give way
		if s.raging && s.IntN(4) == 0 {
			s.strike(s.IntN(len(s.members)))
		}
	}
}

func (s *storm) tick(index int) {
	m := s.members[index]
	if m.newRulesOnReturn {
		m.newRulesOnReturn = false
		s.takeOver(index, s.lastSnapshot(index))
	}
	if d, due := m.DivisionBy(s.clockMs); due {
		s.tell("sector %d divides", index)
		heir := &member{Sector: m.Heir(), log: slices.Clone(m.log), live: m.live, finals: slices.Clone(m.finals)}
		s.layout, s.members = s.layout.Divided(d), append(s.members, heir)
		s.apply(len(s.members)-1, sector.Record{})
	}
	s.apply(index, sector.Record{Behind: s.clockMs < m.behindMs})
}

func (s *storm) sendScans() {
	for _, scan := range s.scans() {
		home := slices.IndexFunc(s.members, func(m *member) bool {
			return slices.ContainsFunc(m.Sites().Own(), func(site coast.Site) bool { return site.ID == scan.Site })
		})
		if home < 0 || !s.isUp(home) {
			continue
		}
		for i, verdict := range s.apply(home, sector.Record{Scan: scan}).Verdicts {
			if verdict == api.Accepted {
				s.accepted(&scan.Tracks[i])
			}
		}
	}
}

func (s *storm) finishWrites() {
	for index, m := range s.members {
		if id, lacks := s.lacking(m.Sector); lacks && m.live != nil {
			_, _ = s.copyTo(index, id) // it may be down
		}
	}
}

// strike does one fault to a sector.
func (s *storm) strike(index int) {
	m, untilMs := s.members[index], s.clockMs+stormStepMs*s.Int64N([]int64{20, 80, 200}[s.IntN(3)])
	if !s.isUp(index) || len(m.finals) == 0 {
		return
	}
	switch fault := s.IntN(8); fault {
	case 0, 1:
		m.downMs, m.newRulesOnReturn, s.troubledMs = untilMs+2*stormStepMs, fault == 1, max(s.troubledMs, untilMs)
		s.tell("sector %d is down for %d ms", index, untilMs-s.clockMs)
	case 2:
		m.behindMs = untilMs
		s.tell("sector %d is behind for %d ms", index, untilMs-s.clockMs)
	case 3:
		s.mailStoppedMs, s.troubledMs = max(s.mailStoppedMs, untilMs), max(s.troubledMs, untilMs)
		s.tell("the mail stops for %d ms", untilMs-s.clockMs)
	case 4:
		s.tell("sector %d restarts from a checkpoint", index)
		resumed, err := sector.Open(s.layout, index, m.finals[s.IntN(len(m.finals))].Snapshot())
		s.wantNo(err)
		s.replay(m, resumed)
	case 5:
		s.tell("sector %d is upgraded", index)
		s.takeOver(index, m.finals[len(m.finals)-1].LastSnapshot())
	case 6:
		s.tell("sector %d skips", index)
		s.apply(index, sector.Record{Act: &api.Act{ID: fmt.Sprint("skip", s.clockMs), Kind: api.Skip}})
	case 7:
		s.apply(index, sector.Record{Act: &api.Act{ID: fmt.Sprint("divide", s.clockMs), Kind: api.Divide, Sector: s.layout.Sectors[index].ID}})
	}
}

// lastSnapshot is what the kept program makes after a power cut, or what a restore finds in a backup.
func (s *storm) lastSnapshot(index int) sector.Snapshot {
	finals := s.members[index].finals
	final := finals[s.IntN(len(finals))]
	if s.IntN(2) == 0 {
		s.tell("sector %d has new rules, and the snapshot of %d s", index, (final.DueMs()-stageStartMs)/1000)
		return final.LastSnapshot()
	}
	s.tell("sector %d is restored under new rules, from the snapshot of %d s", index, (final.DueMs()-stageStartMs)/1000)
	return sector.Snapshot{Lasting: final.Snapshot().Lasting}
}

func (s *storm) takeOver(index int, snapshot sector.Snapshot) {
	successor, err := sector.Open(s.layout, index, snapshot)
	s.wantNo(err)
	s.forgotten = append(s.forgotten, span{successor.OpenedMs() - 500, s.clockMs})
	s.replay(s.members[index], successor)
}

func (s *storm) replay(m *member, successor *sector.Sector) {
	m.Sector, m.finals, m.courier = successor, nil, courier{}
	_, fromMs := m.ReplayFromMs()
	for _, entry := range m.log {
		if entry.stampMs >= fromMs {
			s.feed(m, entry)
		}
	}
}

func (s *storm) memoryOf(index int) *alerts.Memory {
	memory, _ := s.members[index].live.Watch()
	return memory
}

func (s *storm) Watched(_ context.Context, index int, _ bool) (*sector.Cut, error) {
	if !s.isUp(index) || len(s.members[index].finals) == 0 {
		return nil, errSectorDown
	}
	return s.members[index].live, nil
}

func (s *storm) Act(w http.ResponseWriter, r *http.Request, index int, act api.Act) (api.Act, bool) {
	act.ID, act.By = r.Header.Get(keyHeader), "jo"
	receipt, err := s.logAct(index, act)
	if act.EffectMs = receipt.EffectMs; cmp.Or(err, s.awaitShown(index, receipt)) != nil {
		http.Error(w, `{"error": "it may or may not have been logged"}`, http.StatusServiceUnavailable)
		return act, false
	}
	return act, true
}

func (s *storm) Copy(_ context.Context, index int, id string) (sector.Receipt, error) {
	receipt, err := s.copyTo(index, id)
	return receipt, cmp.Or(err, s.awaitShown(index, receipt))
}

func (s *storm) copyTo(index int, id string) (sector.Receipt, error) {
	return s.copyBy(id, func(act api.Act) (sector.Receipt, error) { return s.logAct(index, act) })
}

// awaitShown returns once an act shows, or its sector has gone down. Faults go on meanwhile.
func (s *storm) awaitShown(index int, receipt sector.Receipt) (err error) {
	for err == nil && receipt.EffectMs != 0 && s.members[index].live.TimeMs < receipt.EffectMs {
		s.step()
		_, err = s.Watched(s.Context(), index, true)
	}
	return err
}

func (s *storm) logAct(index int, act api.Act) (sector.Receipt, error) {
	if !s.isUp(index) {
		return sector.Receipt{}, errSectorDown
	}
	receipt := *s.apply(index, sector.Record{Act: &act}).Receipt
	if receipt.Verdict == api.Invalid {
		s.Errorf("sector %d refuses act %s: %s", index, act.ID, receipt.Reason)
	}
	return receipt, nil
}
