package coast

import (
	"slices"
	"strings"
	"testing"
)

// busyCoast has 100 vessels for each of its 200 sites, and a crowd that ten of them see.
func busyCoast(crowd int) (c Coast, strait Bounds) {
	c, strait = longCoast(200), Bounds{West: 179.7, South: 50, East: -179.7, North: 50.1}
	for i := range c.Sites {
		c.Sites[i].RangeM = 15_000
	}
	c.Traffic = []Traffic{{c.Bounds, 20_000}, {strait, crowd}}
	return c, strait
}

func vesselsBySector(l *Layout) (vessels []int) {
	weights := l.Coast.Weights()
	for index := range l.Sectors {
		sum := 0.0
		for _, s := range l.SitesOf(index) {
			sum += weights[s.ID]
		}
		vessels = append(vessels, int(sum+0.5))
	}
	return vessels
}

func TestTrafficGivesSectorsAboutAsManyVesselsEach(t *testing.T) {
	c, _ := busyCoast(5000)
	l := NewLayout(c)
	if got := vesselsBySector(l); c.check() != nil || len(got) != 3 || slices.Max(got) > 9000 {
		t.Errorf("the sectors have %v vessels, with the error %v", got, c.check())
	}
	slices.Reverse(c.Sites)
	if NewLayout(c).Fingerprint() != l.Fingerprint() {
		t.Error("the order of the sites moves a border")
	}
	c.Borders = l.Borders()
	if got := sitesBySector(NewLayout(c)); !slices.Equal(got, sitesBySector(l)) {
		t.Errorf("its own borders give sectors of %v sites, and not %v", got, sitesBySector(l))
	}
	c.Borders, c.Traffic = nil, []Traffic{{c.Bounds, 1}}
	if again, err := l.Shape().LayOut(c); err != nil || again.Fingerprint() != l.Fingerprint() {
		t.Errorf("other traffic moves a border of the running coast: %v", err)
	}
}

func TestNoBorderByTrafficRunsThroughACrowd(t *testing.T) {
	c, strait := busyCoast(30_000)
	if l := NewLayout(c); len(l.Sectors) < 3 || l.SectorAt(50.05, strait.West) != l.SectorAt(50.05, strait.East) {
		t.Errorf("the borders are %v", l.Borders())
	}
}

func TestTrafficCutsACoastThatRunsFromSouthToNorth(t *testing.T) {
	c := Coast{Bounds: Bounds{West: 5, South: 55, East: 5.5, North: 65}}
	for i, site := range longCoast(100).Sites {
		site.Lat, site.Lon = 55.05+0.1*float64(i), 5.1+0.003*float64(i*37%100)
		c.Sites = append(c.Sites, site)
	}
	c.Traffic, c.SitesPerSector = []Traffic{{c.Bounds, 40_000}}, 30
	l := NewLayout(c)
	if got := sitesBySector(l); !slices.Equal(got, []int{25, 25, 25, 25}) {
		t.Errorf("the sectors have %v sites", got)
	}
	c.Traffic[0].Vessels = vesselsPerSector
	if got := sitesBySector(NewLayout(c)); slices.Max(got) > c.SitesPerSector {
		t.Errorf("with little traffic, the sectors have %v sites", got)
	}
}

func TestWrongTrafficSaysWhatToFix(t *testing.T) {
	c := longCoast(30)
	for traffic, want := range map[Traffic]string{
		{c.Bounds, 0}:       `"vessels" is 0`,
		{c.Bounds, 1 << 30}: "give from 1 to",
		{Bounds{West: 50, South: 10, East: 50.1, North: 11}, 5}:  "outside the coast's bounds",
		{Bounds{West: 171, South: 51, East: 172, North: 50}, 10}: "its bounds",
	} {
		if c.Traffic = []Traffic{traffic}; c.check() == nil || !strings.Contains(c.check().Error(), want) {
			t.Errorf("%v: got %v, want %q", traffic, c.check(), want)
		}
	}
}
