package tracking_test

import (
	"slices"
	"testing"

	"coastpic/api"
)

func tugAbeam(northM float64) ship {
	size := &api.Particulars{ToBowM: 12, ToSternM: 18, ToPortM: 4, ToStarboardM: 4}
	return ship{label: "tug", n: northM, ve: 6, sigma: 4, mmsi: mmsi1, heading: api.Some(90.0), particulars: size}
}

// No radar tells the two apart, so the ship's echoes are all that the tug's broadcast can join.
func TestADarkShipBesideItsTugIsListedUntilTheEchoesFitTheTug(t *testing.T) {
	s, tug := newSea(t), tugAbeam(32)
	run := func(seconds int) { s.amongHulls(seconds, []ship{tug}, wholeHull, wholeHull, wholeHull) }
	run(45)
	s.wantVessels(2)
	part, whole := s.trackOf(tanker), s.trackOf(tug)
	if part.PartOf != whole.ID || part.MMSI != 0 || whole.MMSI != mmsi1 {
		t.Fatalf("%+v is no dark part of %+v", part, whole)
	}
	for range 30 {
		run(1)
		s.wantID(tanker, part.ID)
		s.wantID(tug, whole.ID)
	}
	for ; tug.n > 0; tug.n-- {
		run(1)
	}
	s.wantTracks(2)
	if track := s.trackOf(tug); track.ID != whole.ID || !slices.Contains(track.Was, part.ID) {
		t.Errorf("%+v has not taken %s back", track, part.ID)
	}
}

// The other radars see one, and so outvote it. But a hull's ends do not lie abeam.
func TestARadarsSecondTrackAbeamOfADarkShipIsListed(t *testing.T) {
	s, vague := newSea(t), ship{ve: 6, sigma: 20}
	craft := vague.moved(0, -95).called("craft")
	s.amongHulls(30, nil, []ship{vague}, []ship{vague}, []ship{vague})
	s.amongHulls(10, nil, []ship{vague, craft}, []ship{vague}, []ship{vague})
	s.wantSources(s.trackOf(craft), "a:craft")
}
