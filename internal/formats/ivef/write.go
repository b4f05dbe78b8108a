package ivef

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"coastpic/api"
	"coastpic/internal/formats/display"
	"coastpic/internal/formats/fix"
	"coastpic/internal/tracking/geo"
)

const (
	// TrackNumbers is how many tracks a feed can tell apart.
	TrackNumbers = 999_999
	sourceName   = "coastpic"
	// A track that has not been measured for this long is marked as coasted.
	coastedAfterMs = 5000
)

// Update is the news of one track.
type Update struct {
	*api.Track
	TimeMs int64
	Number int
	Last   bool
	// Returned says that the reader's own reports have lately gone into it.
	Returned bool
	// OwnCall says that, even so, its call for help is not the reader's.
	OwnCall bool
	// OnlyCall says that all else about it is.
	OnlyCall bool
}

// AppendUpdate appends one message, on one line.
func AppendUpdate(b []byte, u Update) []byte {
	o := object{TrackData: u.trackData(), TaggedItem: u.taggedItems()}
	if name := u.identifier(); name != (identifier{}) {
		vessel := vesselData{ID: o.TrackData.ID, SourceName: sourceName, SourceType: transponder, UpdateTime: o.TrackData.UpdateTime, Identifier: &name}
		if u.Flags&(api.Dark|api.Manual) != 0 { // it is only remembered, or somebody's word
			vessel.SourceType = unknownType
		}
		o.VesselData = append(o.VesselData, vessel)
	}
	return appendMessage(b, body{ObjectDatas: &struct{ ObjectData object }{o}})
}

// AppendStatus appends the message that tells an empty sea from a dead feed.
func AppendStatus(b []byte, working bool, lackingRegions int) []byte {
	status := serverStatus{Status: working}
	if lackingRegions > 0 {
		status.Details = fmt.Sprintf("%d regions may lack vessels", lackingRegions)
	}
	return appendMessage(b, body{ServerStatus: &status})
}

// trackData rounds as the schema demands, and states accuracies that hold the exact ones about the rounded figures.
func (u Update) trackData() *trackData {
	const degreeDigits = 5
	lat, lon := rounded(u.Lat, degreeDigits), rounded(u.Lon, degreeDigits)
	if lon == -180 {
		lon = 180 // the range stops short of it
	}
	place := display.PositionSpread(&u.State, float64(lat), float64(lon)).WithCross(0)
	exactSpeed, exactCourse := display.Motion(&u.State)
	speed, course := rounded(exactSpeed, 1), rounded(exactCourse, 1)
	ve, vn := fix.Toward(float64(course), float64(speed))
	sigma, _, _ := display.VelocitySpread(&u.State, ve, vn).Axes()
	lengthM, beamM := u.Particulars.SizeM()
	t := &trackData{
		COG: &course, SOG: &speed, EstAccSOG: roundedUp(sigma), EstAccCOG: roundedUp(min(180, sigma/float64(speed)/geo.RadiansPerDegree)),
		ID: strconv.Itoa(u.Number), SourceName: sourceName, UpdateTime: timeText(u.TimeMs), TrackStatus: u.status(),
		Length: decimal(lengthM), Width: decimal(beamM),
		Pos: []position{{Lat: &lat, Long: &lon, EstAccLat: roundedUp(math.Sqrt(place.NN)), EstAccLong: roundedUp(math.Sqrt(place.EE))}},
	}
	if u.HeadingDeg.Given {
		t.Heading = new(rounded(u.HeadingDeg.Value, 1))
	}
	if u.Status.Given && u.Status.Value <= undefined && u.Status.Value != inDistress { // AIS gives that number no meaning
		t.NavStatus = append(t.NavStatus, navStatus{u.Status.Value})
	}
	if hasCalled(u.Track) {
		t.NavStatus = append(t.NavStatus, navStatus{inDistress})
	}
	return t
}

// hasCalled reports whether a track is in distress by a message or an operator's word, which its broadcast does not show.
func hasCalled(t *api.Track) bool {
	return t.Flags&api.Distress != 0 && !api.AsksForHelp(t.MMSI, t.Status)
}

func (u Update) status() int {
	switch {
	case u.Last:
		return dropped
	case u.Flags&(api.Coasting|api.Manual|api.Remote) != 0 || u.TimeMs-display.SeenMs(u.Track, u.TimeMs) > coastedAfterMs:
		return coasted
	}
	return updated
}

func (u Update) identifier() identifier {
	const longestName, longestCallSign = 42, 9
	name := identifier{MMSI: serial(u.MMSI)}
	if p := u.Particulars; p != nil {
		name.Name, name.Callsign, name.IMO = fmt.Sprintf("%.*s", longestName, p.Name), fmt.Sprintf("%.*s", longestCallSign, p.CallSign), serial(p.IMO)
	}
	return name
}

func (u Update) taggedItems() []taggedItem {
	flags := u.Flags.Names()
	if u.Returned {
		flags = append(flags, returnedFlag)
	}
	if u.OwnCall {
		flags = append(flags, ownCallFlag)
	}
	if u.OnlyCall {
		flags = append(flags, onlyCallFlag)
	}
	state := fmt.Sprint(append([]float64{u.Lat, u.Lon, u.Ve, u.Vn}, u.Cov[:]...))
	return []taggedItem{
		{idKey, u.ID},
		{stateKey, strings.Trim(state, "[]")},
		{seenKey, timeText(display.SeenMs(u.Track, u.TimeMs))},
		{flagsKey, strings.Join(flags, " ")},
	}
}

func rounded(x float64, digits int) decimal {
	return decimal(math.Round(x*math.Pow10(digits)) / math.Pow10(digits))
}

func roundedUp(x float64) decimal { return decimal(math.Ceil(x*100) / 100) }
