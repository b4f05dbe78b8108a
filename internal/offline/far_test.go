package offline_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// voyage is 130 s of four sectors in a row, each 200 km long. The first is down for a while.
type voyage struct {
	down   outage
	mute   bool     // it goes on, but its mail is lost
	rangeM float64  // of its site
	strayS [2]int64 // that site reports a ship in the last sector from one second until another
}

func (v *voyage) sail() *fleet {
	c := fourSectors.Coast
	c.Sites = slices.Clone(c.Sites)
	c.Sites[0].RangeM = v.rangeM
	f := &fleet{layout: coast.NewLayout(c)}
	for index := range f.layout.Sectors {
		f.members = append(f.members, &member{Sector: sector.New(f.layout, index)})
		f.members[index].FinalsOnly = true
	}
	for ms := int64(0); ms < 130_000; ms += 100 {
		isUp := func(index int) bool { return index > 0 || ms < v.down.fromMs || ms >= v.down.untilMs }
		for index, site := range c.Sites {
			switch {
			case isUp(index):
				f.serve(startMs+ms, index, isUp)
			case v.mute:
				f.serve(startMs+ms, index, func(int) bool { return true })
			default:
				continue
			}
			if ms%1000 != 0 {
				continue
			}
			scan := &broadcast(site.ID, int(ms/1000), site.Lon+1.499, 0).Scan // beside the next border
			scan.Tracks[0].MMSI += uint32(index)
			if index == 0 && v.strayS[0] <= ms/1000 && ms/1000 < v.strayS[1] {
				stray := broadcast(site.ID, 0, 7, 0).Scan.Tracks[0]
				stray.Label, stray.MMSI = "stray", 235_000_099
				scan.Tracks = append(scan.Tracks, stray)
			}
			f.log(startMs+ms, index, scan)
		}
	}
	return f
}

// named returns the sectors that any of a member's finals calls unheard.
func (m *member) named() (ids []string) {
	for _, final := range m.finals {
		ids = append(ids, final.Unheard()...)
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

func (m *member) count(wanted func(*sector.Mail) bool) (parcels int) {
	for _, entry := range m.log {
		if entry.Mail != nil && wanted(entry.Mail) {
			parcels++
		}
	}
	return parcels
}

func TestALostSectorMarksOnlyThoseThatItsMailCouldChange(t *testing.T) {
	t.Parallel()
	long := outage{40_000, 100_000}
	for name, c := range map[string]struct {
		voyage
		unheard string // in the other three
	}{
		"nothing is lost":                    {voyage{}, "[] [] []"},
		"it is down":                         {voyage{down: long}, "[s1] [s2] []"},
		"its mail is given up":               {voyage{down: long, mute: true}, "[s1] [s2] []"},
		"its site has the third in range":    {voyage{down: long, rangeM: 350_000}, "[s1 s3] [s1 s2] [s3]"},
		"it has reported a ship in the last": {voyage{down: long, strayS: [2]int64{10, 20}}, "[s1] [s2 s4] [s1]"},
		"it does so while its mail is lost":  {voyage{down: long, mute: true, strayS: [2]int64{45, 48}}, "[s1] [s2 s4] [s1]"},
		"it does so with its mail on time":   {voyage{strayS: [2]int64{45, 48}}, "[] [] []"},
	} {
		all := c.sail().members
		if got := fmt.Sprint(all[1].named(), all[2].named(), all[3].named()); got != c.unheard {
			t.Errorf("if %s, the others call %s unheard, want %s", name, got, c.unheard)
		}
	}
}

func TestNothingWaitsForAFarSectorAndItSeldomWrites(t *testing.T) {
	t.Parallel()
	all := (&voyage{down: outage{100_000, 130_000}}).sail().members
	from := func(m *member, id string) int {
		return m.count(func(mail *sector.Mail) bool { return mail.Watermark != nil && mail.Watermark.From == id })
	}
	timesOut := func(mail *sector.Mail) bool { return len(mail.Timeouts) > 0 }
	if all[1].count(timesOut) != 1 || all[2].count(timesOut)+all[3].count(timesOut) != 0 {
		t.Errorf("the others log %d, %d and %d timeouts", all[1].count(timesOut), all[2].count(timesOut), all[3].count(timesOut))
	}
	near, far := from(all[2], "s2"), from(all[3], "s2")
	if t.Logf("in 130 s a neighbour logs %d of its parcels, and a far sector %d", near, far); far > 130/4 {
		t.Error("that is more than a list of its ships every five seconds")
	}
}

func TestAShipThatAFarSiteReportsIsInEveryFinal(t *testing.T) {
	t.Parallel()
	for _, final := range (&voyage{strayS: [2]int64{45, 60}}).sail().members[3].finals {
		second := (final.TimeMs - startMs) / 1000
		shown := slices.ContainsFunc(final.Tiles[0].Tracks(), func(track api.Track) bool { return track.MMSI == 235_000_099 })
		if 46 <= second && second < 60 && !shown {
			t.Errorf("the final of second %d lacks it", second)
		}
	}
}
