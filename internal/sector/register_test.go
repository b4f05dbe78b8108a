package sector_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
)

// onRadars has every radar report whatever a list then holds.
func (f *duty) onRadars(reports *[]string) {
	f.silent["ais"], f.silent["far-ais"] = true, true
	f.reports = func(_ string, second int) []api.Report { return parseReports(second, *reports...) }
}

func TestANoteCrossesAShadowOnlyIfThereIsNoDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		newcomers []string
		follows   bool
	}{
		"the same way":  {[]string{"2,e=5,n=20,ve=5"}, true},
		"the other way": {[]string{"2,e=1205,n=20,ve=-5"}, false},
		"two alike":     {[]string{"2,n=40,ve=5", "3,n=-40,ve=5"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f, reports := newDuty(t), []string{"9,n=5000", "1,ve=5"}
			f.onRadars(&reports)
			f.run(30)
			dark := f.trackOf("a", "1")
			f.write(dark, "no lights")
			reports = reports[:1]
			f.run(90)
			reports = append(reports, c.newcomers...)
			f.run(20)
			want := dark.ID
			if c.follows {
				want = f.trackOf("a", "2").ID
			}
			found, _ := f.watch().Identify(dark.ID)
			if note, _ := f.watch().NoteOn(dark.ID, alerts.Now); found.ID != want || note.Track != want || note.Unconfirmed != c.follows {
				t.Errorf("%s is now %+v, with the note %+v; want %s", dark.ID, found, note, want)
			}
		})
	}
}

func TestAFormerIDIsStillFoundAfterASkip(t *testing.T) {
	for name, staysInSight := range map[string]bool{"in sight": true, "lost since": false} {
		t.Run(name, func(t *testing.T) {
			f, reports := newDuty(t), []string{"9,n=5000", "1,ve=5"}
			f.onRadars(&reports)
			f.run(30)
			former := f.trackOf("a", "1").ID
			reports = reports[:1]
			f.run(90)
			reports = append(reports, "2,e=5,n=20,ve=5")
			f.run(30)
			present := f.trackOf("a", "2").ID
			if f.act(api.Skip, api.Operation{}); !staysInSight {
				reports = reports[:1]
			}
			f.run(20)
			if found, _ := f.watch().Identify(former); present == former || found.ID != present || staysInSight != (found.Lost == nil) || staysInSight && !found.Unconfirmed {
				t.Errorf("%s had become %s by its motion alone, and is now %+v", former, present, found)
			}
		})
	}
}

// Two boats that meet and each take the other's course send the same reports as two that cross.
func TestANoteIsUnconfirmedAfterAPassInWhichItsBoatCouldHaveBeenSwapped(t *testing.T) {
	for other, meets := range map[string]bool{"2,e=300,n=-300,vn=5": true, "2,e=300,n=-600,vn=5": false} {
		f, reports := newDuty(t), []string{"1,ve=5", other}
		f.onRadars(&reports)
		f.run(30)
		id := f.trackOf("a", "1").ID
		f.write(f.trackOf("a", "1"), "no lights")
		if f.run(38); (f.trackOf("a", "1").Flags&api.Ambiguous != 0) != meets {
			t.Errorf("just after it has passed %s, the boat is %+v", other, f.trackOf("a", "1"))
		}
		f.run(40)
		found, _ := f.watch().Identify(id)
		if note, _ := f.watch().NoteOn(id, alerts.Now); note.Unconfirmed != meets || found.Unconfirmed != meets || f.trackOf("a", "1").Flags&api.Ambiguous != 0 {
			t.Errorf("long after it has passed %s, the boat is %+v, with the note %+v", other, found, note)
		}
		f.write(f.trackOf("a", "1"), "no lights")
		f.run(5)
		if note, _ := f.watch().NoteOn(id, alerts.Now); note.Unconfirmed {
			t.Error("an operator cannot confirm the note")
		}
	}
}
