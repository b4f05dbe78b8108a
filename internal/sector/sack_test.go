package sector_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/sector/border"
	"coastpic/internal/tracking"
)

func TestParcelsAreBoundedByBytesAndAFloodDelaysOnlyItsOwnSite(t *testing.T) {
	const reports = 12_000
	long, number := strings.Repeat("\x01", 250), int64(epochMs)<<16
	flood := sector.Letter{Number: number, Site: coast.Site{ID: "wordy"}, Scan: &api.Scan{Site: "wordy", TimeMs: epochMs}}
	notice := border.Notice{From: "s1", TimeMs: epochMs}
	for i := range reports {
		report := parseReport("1,e=100", 0)
		report.Label, report.Particulars = fmt.Sprint(long, i), &api.Particulars{Name: long, CallSign: long, Destination: long}
		flood.Scan.Tracks, flood.Moves = append(flood.Scan.Tracks, report), append(flood.Moves, sector.Move{Label: report.Label, TimeMs: epochMs})
		notice.Claims = append(notice.Claims, border.Claim{Lat: report.Lat, Lon: report.Lon, Labels: []tracking.Label{{Site: "wordy", Label: report.Label}}})
	}
	honest := sector.Letter{Number: number + 1, Site: coast.Site{ID: "a"}, Scan: scanOf("a", 0).Scan}
	mail := sector.Mail{Letters: []sector.Letter{flood, honest}, Notices: []border.Notice{notice}}
	_, all := mail.After(sector.Postmark{})

	var carried [3]int
	for sack, first := (sector.Sack{}).With(mail.For(borderedCoast(), 1)), true; len(sack) > 0; first = false {
		if sack.Delivered(all) == all {
			t.Fatal("the postmark covers mail that still waits")
		}
		var parcel sector.Mail
		parcel, sack = sack.Next()
		logged := sector.Record{Mail: &parcel}.Append(nil)
		if len(logged) > 3<<20 {
			t.Fatalf("a parcel has %d bytes", len(logged))
		}
		parcel = *must(sector.DecodeRecord(logged)).Mail
		if first != slices.ContainsFunc(parcel.Letters, func(l sector.Letter) bool { return l.Site.ID == "a" }) {
			t.Error("the honest site's letter is not in the first parcel alone")
		}
		for _, letter := range parcel.Letters {
			carried[0], carried[1] = carried[0]+len(letter.Scan.Tracks), carried[1]+len(letter.Moves)
		}
		for _, part := range parcel.Notices {
			carried[2] += len(part.Claims)
		}
	}
	if carried != [3]int{reports + len(honest.Scan.Tracks), reports, reports} {
		t.Errorf("the reports, moves and claims that were carried are %v", carried)
	}
}

func TestAGuestGoesByTheNewestWordOfItsStandingHoweverLateThatComes(t *testing.T) {
	p := newPair(borderedCoast(), promptly)
	stand := func(kind api.ActKind, second float64) sector.Record {
		p.apply(0, milliseconds(second), sector.Record{Act: &api.Act{ID: fmt.Sprint(second), Kind: kind, SiteID: "a"}})
		return sector.Record{Mail: &sector.Mail{Standings: p.sectors[0].Roll().Standings()}}
	}
	check := func(when string, want sector.Standing) {
		if got := p.sectors[1].Sites().Standing("a"); got != want {
			t.Errorf("%s, the standing is %q", when, got)
		}
	}
	p.sail(0, 5)
	first := stand(api.Quarantine, 5)
	p.sail(5, 45)
	p.apply(1, milliseconds(45), first)
	check("after late word of a quarantine", sector.Quarantined)
	p.apply(1, milliseconds(45), stand(api.Release, 45))
	p.apply(1, milliseconds(45), first)
	check("after a release, and the old word again", sector.Admitted)
	p.apply(1, milliseconds(45), stand(api.Quarantine, 45.001))
	p.sail(46, 50)
	check("after another quarantine", sector.Quarantined)
	stand(api.Release, 50)
	p.sail(50, 55)
	check("with letters since a release of which no word has come", sector.Admitted)
}
