// Package siege finds the accepted input with which one site costs most, and sends it to a running cluster.
package siege

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/geo"
)

// Attack is what a hostile site sends each second. Its tracks lie in heaps.
type Attack struct {
	Reports float64 `json:"reports"` // a second
	Scans   float64 `json:"scans"`   // a second, among which those are shared
	BurstS  float64 `json:"burst_s"` // so many seconds are held back, and sent at once

	Heap        float64 `json:"heap"`          // tracks in each
	HeapM       float64 `json:"heap_m"`        // its width
	OnVessels   float64 `json:"on_vessels"`    // the share of the heaps that follow honest vessels
	HeapsApartM float64 `json:"heaps_apart_m"` // the others lie in rows, around the first vessel

	SigmaM     float64 `json:"sigma_m"`
	SigmaSpeed float64 `json:"sigma_speed"`
	Speed      float64 `json:"speed"`  // by which a track may differ from its heap
	JumpM      float64 `json:"jump_m"` // from one report to the next
	Existence  float64 `json:"existence"`

	NewLabels  float64 `json:"new_labels"` // the share of the tracks that have another label in each scan
	LabelBytes float64 `json:"label_bytes"`
	TextBytes  float64 `json:"text_bytes"` // of a name, which changes with the label
	Broadcasts float64 `json:"broadcasts"` // the share of the tracks that have an MMSI; from a half on, the site is a receiver
	MMSIs      float64 `json:"mmsis"`      // how many of those there are, beginning with the honest vessels' own
	Distress   float64 `json:"distress"`   // the share of the broadcasts that call for help
}

// SiteID is the hostile site's.
const SiteID = "hostile"

// Site describes the hostile site, which stands in the middle of a coast and claims to see it all.
func (a Attack) Site(bounds coast.Bounds) api.Site {
	site := api.Site{ID: SiteID, Kind: string(coast.Radar), Lat: (bounds.South + bounds.North) / 2, Lon: bounds.West, RangeM: 1e6}
	if a.Broadcasts >= 0.5 {
		site.Kind = string(coast.AIS)
	}
	return site
}

// Second returns the scans that are due at a whole second. vessels are the honest ones, in order of id, as shown then.
func (a Attack) Second(timeMs int64, vessels []api.Track) (scans []*api.Scan) {
	if timeMs/1000%int64(a.BurstS) != 0 || len(vessels) == 0 {
		return nil
	}
	for k := range int(a.BurstS) * int(a.Scans) {
		scan := &api.Scan{Site: SiteID, TimeMs: timeMs - int64(a.BurstS)*1000 + 1 + int64(k)*1000/int64(a.Scans)}
		fresh := rand.New(rand.NewPCG(uint64(scan.TimeMs), 0))
		for number := range int(a.Reports) / int(a.Scans) {
			scan.Tracks = append(scan.Tracks, a.report(number, scan.TimeMs, timeMs, vessels, fresh))
		}
		scans = append(scans, scan)
	}
	return scans
}

// trait returns a number in [0, 1) that stays with a track or a heap.
func trait(number, which int) float64 {
	return float64(rand.NewPCG(uint64(number), uint64(which)).Uint64()>>11) / (1 << 53)
}

func (a Attack) report(number int, timeMs, shownMs int64, vessels []api.Track, fresh *rand.Rand) api.Report {
	centre := a.centreOf(number/int(a.Heap), vessels)
	scale, aheadS := geo.ScaleAt(centre.Lat), float64(timeMs-shownMs)/1000
	offset := func(which int, speed float64) float64 {
		return speed*aheadS + a.HeapM*(trait(number, which)-0.5) + a.JumpM*(fresh.Float64()-0.5)
	}
	position, speed := a.SigmaM*a.SigmaM, a.SigmaSpeed*a.SigmaSpeed
	r := api.Report{Label: fmt.Sprint(number), Existence: a.Existence, State: api.State{
		Lat: centre.Lat + offset(0, centre.Vn)/scale.NorthM, Lon: geo.WrapLon(centre.Lon + offset(1, centre.Ve)/scale.EastM),
		Ve: centre.Ve + a.Speed*(trait(number, 2)-0.5), Vn: centre.Vn + a.Speed*(trait(number, 3)-0.5),
		Cov: [10]float64{0: position, 4: position, 7: speed, 9: speed},
	}}
	if trait(number, 4) < a.NewLabels {
		r.Label += fmt.Sprint("-", timeMs%100_000)
	}
	if a.TextBytes >= 2 {
		r.Particulars = &api.Particulars{Name: padded(r.Label, a.TextBytes), LengthM: 400}
	}
	if r.Label = padded(r.Label, a.LabelBytes); trait(number, 5) < a.Broadcasts {
		r.MMSI = mmsiOf(number%int(a.MMSIs), vessels)
		if trait(number, 6) < a.Distress {
			r.MMSI = 970_000_000 + uint32(number%int(a.MMSIs))
		}
	}
	return r
}

func (a Attack) centreOf(heap int, vessels []api.Track) api.State {
	if trait(heap, 7) < a.OnVessels {
		return vessels[heap%len(vessels)].State
	}
	side := int(math.Sqrt(a.Reports/a.Scans/a.Heap)) + 1
	centre, scale := api.State{Lat: vessels[0].Lat, Lon: vessels[0].Lon}, geo.ScaleAt(vessels[0].Lat)
	centre.Lat += float64(heap/side-side/2) * a.HeapsApartM / scale.NorthM
	centre.Lon += float64(heap%side-side/2) * a.HeapsApartM / scale.EastM
	return centre
}

func mmsiOf(number int, vessels []api.Track) uint32 {
	if number < len(vessels) && vessels[number].MMSI != 0 {
		return vessels[number].MMSI
	}
	return 219_000_000 + uint32(number)
}

func padded(text string, bytes float64) string {
	return text + strings.Repeat("x", max(0, int(bytes)-len(text)))
}
