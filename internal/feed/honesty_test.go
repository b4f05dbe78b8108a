package feed

import (
	"encoding/binary"
	"encoding/xml"
	"math"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"coastpic/api"
	"coastpic/internal/formats/accuracy"
	"coastpic/internal/formats/asterix"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/tracking/geo"
)

// matrix is a symmetric 2x2: ee, en, nn.
type matrix [3]float64

// holds reports whether m − (other + ddᵀ) is positive semidefinite, up to the arithmetic's own error.
func (m matrix) holds(other matrix, east, north float64) bool {
	const slack = 1 + 1e-9
	ee, en, nn := m[0]*slack-other[0]-east*east, m[1]-other[1]-east*north, m[2]*slack-other[2]-north*north
	return ee >= 0 && nn >= 0 && ee*nn >= en*en
}

// anyEllipse is up to a thousand times longer than it is wide, at any angle.
func anyEllipse(t *rapid.T, leastSigma, mostSigma float64) matrix {
	major := math.Exp(rapid.Float64Range(math.Log(leastSigma), math.Log(mostSigma)).Draw(t, "log major"))
	minor := major * math.Pow(10, -rapid.Float64Range(0, 3).Draw(t, "thinness"))
	sin, cos := math.Sincos(float64(rapid.IntRange(0, 3599).Draw(t, "decidegrees")) * math.Pi / 1800)
	a, b := major*major, minor*minor
	return matrix{a*cos*cos + b*sin*sin, (a - b) * sin * cos, a*sin*sin + b*cos*cos}
}

func anyTrack(t *rapid.T) (track *api.Track, position, velocity matrix) {
	position, velocity = anyEllipse(t, 0.01, 5000), anyEllipse(t, 0.001, 40)
	between := func(name string, most float64) float64 { return rapid.Float64Range(-most, most).Draw(t, name) }
	return &api.Track{ID: "7K2M9QAB", State: api.State{
		Lat: between("lat", 78), Lon: between("lon", 180), Ve: between("ve", 1000), Vn: between("vn", 1000),
		Cov: [10]float64{0: position[0], 1: position[1], 4: position[2], 7: velocity[0], 8: velocity[1], 9: velocity[2]},
	}}, position, velocity
}

func offsetM(track *api.Track, lat, lon float64) (east, north float64) {
	scale := geo.ScaleAt(track.Lat)
	return geo.WrapLon(lon-track.Lon) * scale.EastM, (lat - track.Lat) * scale.NorthM
}

func sceneOf(tracks ...*api.Track) *scene {
	s := &scene{}
	for _, track := range tracks {
		s.sightings = append(s.sightings, sighting{track, 1798761601000})
	}
	return s
}

func TestCAT062NeverShrinksAnUncertainty(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		track, position, velocity := anyTrack(t)
		records, err := asterix.Split(systemTracks(asterix.Identity{}, newMetrics().meter(""))(sceneOf(track))[0])
		if err != nil || len(records) != 1 {
			t.Fatalf("got %d records, %v", len(records), err)
		}
		r, be := records[0], binary.BigEndian
		degrees := func(b []byte) float64 { return float64(int32(be.Uint32(b))) * asterix.DegreesPerUnit }
		signed := func(b []byte, unit float64) float64 { return float64(int16(be.Uint16(b))) * unit }
		variance := func(b []byte, unit float64) float64 { return math.Pow(float64(be.Uint16(b))*unit, 2) }
		east, north := offsetM(track, degrees(r[asterix.Position]), degrees(r[asterix.Position][4:]))
		if math.Hypot(east, north) > 0.43 {
			t.Fatalf("the position moved by %v, %v m", east, north)
		}

		stated, scale := r[asterix.Accuracies][1:], geo.ScaleAt(track.Lat)
		root := signed(stated[4:], 0.5)
		if m := (matrix{variance(stated, 0.5), root * math.Abs(root), variance(stated[2:], 0.5)}); !m.holds(position, east, north) {
			t.Errorf("APC and COV say %v for %v", m, position)
		}
		inDegrees := matrix{variance(stated[8:], asterix.DegreesPerUnit*scale.EastM), 0, variance(stated[6:], asterix.DegreesPerUnit*scale.NorthM)}
		if !inDegrees.holds(position, east, north) {
			t.Errorf("APW says %v for %v", inDegrees, position)
		}
		speeds := matrix{math.Pow(float64(stated[10])/4, 2), 0, math.Pow(float64(stated[11])/4, 2)}
		if !speeds.holds(velocity, signed(r[asterix.Velocity], 0.25)-track.Ve, signed(r[asterix.Velocity][2:], 0.25)-track.Vn) {
			t.Errorf("ATV says %v for %v", speeds, velocity)
		}
	})
}

func TestAnUncertaintyBeyondCAT062IsSentAsItsGreatest(t *testing.T) {
	track := &api.Track{ID: "A", State: api.State{Cov: [10]float64{0: 1e12, 1: -5e11, 4: 1e12, 7: 1e6, 9: 1e6}}}
	records, _ := asterix.Split(systemTracks(asterix.Identity{}, newMetrics().meter(""))(sceneOf(track))[0])
	if got := string(records[0][asterix.Accuracies][1:]); got != "\xff\xff\xff\xff\x80\x01\xff\xff\xff\xff\xff\xff" {
		t.Errorf("got % x", got)
	}
}

func TestCoTNeverShrinksAnUncertainty(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		track, position, _ := anyTrack(t)
		track.Particulars = &api.Particulars{Name: rapid.String().Draw(t, "name")}
		var event struct {
			Point struct {
				Lat     float64 `xml:"lat,attr"`
				Lon     float64 `xml:"lon,attr"`
				RadiusM float64 `xml:"ce,attr"`
			} `xml:"point"`
		}
		text := cotEvents(sceneOf(track))[0]
		if err := xml.Unmarshal(text, &event); err != nil || strings.Count(string(text), "\n") != 1 {
			t.Fatalf("%v in %q", err, text)
		}
		p := event.Point
		if east, north := offsetM(track, p.Lat, p.Lon); !(matrix{p.RadiusM * p.RadiusM, 0, p.RadiusM * p.RadiusM}).holds(position, east, north) {
			t.Errorf("ce is %v for %v", p.RadiusM, position)
		}
	})
}

// sentencesOf returns the standard sentences, and fails unless each position follows its own statement of accuracy.
func sentencesOf(t rapid.TB, s *scene) (sentences []nmea.Sentence) {
	stated := ""
	for line := range strings.Lines(string(newPlotter(newMetrics().meter("")).sentences(s).bytes)) {
		sentence, err := nmea.Parse([]byte(line))
		if err != nil || len(line) > 82 {
			t.Fatalf("%v in %q", err, line)
		}
		if accuracy.Is(&sentence) {
			stated = sentence.Field(0)
			continue
		}
		if target := targetOf(sentence); stated != target {
			t.Fatalf("%q follows the accuracy of %q", line, stated)
		}
		sentences, stated = append(sentences, sentence), ""
	}
	return sentences
}

// targetOf returns the target whose position a sentence gives, or "".
func targetOf(s nmea.Sentence) string {
	switch {
	case s.Type == "TLL" && s.Field(7) != "L":
		return "T" + strings.TrimPrefix(s.Field(0), "0")
	case s.Type == "VDM" && s.Field(0) == "1":
		return strconv.Itoa(field(s, 8, 30) & (1<<30 - 1))
	}
	return ""
}

// field reads bits of an AIS sentence as a signed number.
func field(s nmea.Sentence, first, bits int) (value int) {
	for i := first; i < first+bits; i++ {
		six := s.Fields[4][i/6] - '0'
		if six > 40 {
			six -= 8
		}
		value = value<<1 | int(six>>(5-i%6)&1)
	}
	return value << (strconv.IntSize - bits) >> (strconv.IntSize - bits)
}

func TestAISClaimsTenMetresOnlyWhereThePictureDoes(t *testing.T) {
	claims := 0
	rapid.Check(t, func(t *rapid.T) {
		track, position, _ := anyTrack(t)
		track.MMSI = 235000001
		s := sentencesOf(t, sceneOf(track))[0]
		east, north := offsetM(track, float64(field(s, 89, 27))/600_000, float64(field(s, 61, 28))/600_000)
		const variance = 10 * 10 / 5.991 // 95% within 10 m
		if math.Hypot(east, north) > 0.14 {
			t.Errorf("the position moved by %v, %v m", east, north)
		} else if field(s, 60, 1) != 0 {
			if claims++; !(matrix{variance, 0, variance}).holds(position, east, north) {
				t.Errorf("high accuracy is claimed for %v", position)
			}
		}
	})
	if claims == 0 {
		t.Error("high accuracy is never claimed")
	}
}

func TestNoTrackIsGivenAnMMSIThatIsNotItsAlone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tracks []*api.Track
		holders := map[uint32]int{}
		for i := range rapid.IntRange(1, 6).Draw(t, "tracks") {
			mmsi := rapid.SampledFrom([]uint32{0, 1, 235000001, 235000002, 1<<30 + 235000003}).Draw(t, "mmsi")
			tracks = append(tracks, &api.Track{ID: strconv.Itoa(i), MMSI: mmsi, Flags: api.Flags(rapid.IntRange(0, 31).Draw(t, "flags"))})
			tracks[i].Lat = float64(i)
			holders[mmsi]++
		}
		sentences := sentencesOf(t, sceneOf(tracks...))
		if len(sentences) != len(tracks) {
			t.Fatalf("%d sentences for %d tracks", len(sentences), len(tracks))
		}
		for _, s := range sentences {
			if s.Type != "VDM" {
				continue
			}
			track, mmsi := tracks[field(s, 89, 27)/600_000], uint32(field(s, 8, 30))
			if mmsi == 0 || mmsi != track.MMSI || holders[mmsi] != 1 || track.Flags&api.MMSIConflict != 0 {
				t.Errorf("%+v is sent as MMSI %d", track, mmsi)
			}
		}
	})
}

func TestAPlotterIsGivenStatusHeadingAndDistress(t *testing.T) {
	for _, c := range []struct {
		track           api.Track
		status, heading int
	}{
		{api.Track{MMSI: 970123456, Flags: api.Distress, Status: api.Some[uint8](14)}, 14, 511},
		{api.Track{MMSI: 972123456, Flags: api.Distress}, 14, 511},
		{api.Track{MMSI: 970123456, Status: api.Some[uint8](15)}, 15, 511},
		{api.Track{MMSI: 235000001, Flags: api.Distress, Status: api.Some[uint8](6), HeadingDeg: api.Some(270.2)}, 6, 270},
		{api.Track{MMSI: 235000001, Status: api.Some[uint8](0), HeadingDeg: api.Some(359.8)}, 0, 0},
		{api.Track{MMSI: 235000001}, 15, 511},
	} {
		sentences := sentencesOf(t, sceneOf(&c.track))
		if warned := sentences[0].Type == "TXT"; warned != (c.track.Flags == api.Distress) {
			t.Errorf("%+v is sent as %v", c.track, sentences)
		}
		s := sentences[len(sentences)-1]
		if status, heading := field(s, 38, 4)&15, field(s, 128, 9)&511; status != c.status || heading != c.heading {
			t.Errorf("%+v is sent with status %d and heading %d", c.track, status, heading)
		}
	}
}

func TestAPlotterIsToldWhatItIsNotShown(t *testing.T) {
	s := &scene{missing: []string{"r01", "r02"}}
	for i := range 1003 {
		s.sightings = append(s.sightings, sighting{&api.Track{ID: strconv.Itoa(i), State: api.State{Lat: -49.99999999, Lon: 1.5}}, 1000})
	}
	sentences := sentencesOf(t, s)
	if len(sentences) != 1001 || sentences[999].Fields[3] != "4 RADAR TARGETS NOT SHOWN" || sentences[1000].Fields[3] != "NO PICTURE OF 2 REGIONS" {
		t.Errorf("got %d sentences, ending in %v", len(sentences), sentences[len(sentences)-2:])
	}
	if got := strings.Join(sentences[0].Fields[1:], ","); got != "5000.0000,S,00130.0000,E,0,000001.00,T," {
		t.Errorf("got %s", got)
	}
}
