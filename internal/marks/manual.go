package marks

import (
	"cmp"
	"crypto/sha256"
	"encoding/base32"
	"math"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
)

// manualPrefix is a letter that the tracker's ids never have.
const manualPrefix, idLetters = "U", 8

const furthestLat = 89

// leastSigmaMps allows for drift.
const leastSigmaMps = 1

var idDigits = base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ")

// TrackID returns the id of the manual track that an act enters.
func TrackID(act string) string {
	sum := sha256.Sum256([]byte(act))
	return (manualPrefix + idDigits.EncodeToString(sum[:]))[:idLetters]
}

// IsManual reports whether an id is of the form that TrackID gives.
func IsManual(id string) bool { return len(id) == idLetters && strings.HasPrefix(id, manualPrefix) }

// HasManual reports whether a track is a manual one, or has had one merged into it.
func HasManual(t *api.Track) bool { return IsManual(t.ID) || slices.ContainsFunc(t.Was, IsManual) }

// ManualIn returns the ids of the manual tracks that a track is, or has had merged into it.
func ManualIn(t *api.Track) []string {
	if !HasManual(t) {
		return nil
	}
	return slices.DeleteFunc(append([]string{t.ID}, t.Was...), func(id string) bool { return !IsManual(id) })
}

// reckon carries a manual track to a time by dead reckoning: P = F P₀ Fᵀ, with P₀ = diag(σ², σ², σᵥ², σᵥ²).
func reckon(m *api.ManualTrack, timeMs int64) api.Track {
	const existence, sigmasInBound = 0.99, 4
	seconds, scale := float64(timeMs-m.TimeMs)/1000, geo.ScaleAt(m.Lat)
	sigmaMps := cmp.Or(m.SigmaMps, max(leastSigmaMps, math.Sqrt(float64(m.Ve*m.Ve)+float64(m.Vn*m.Vn))/4))
	ofSpeed := float64(sigmaMps * sigmaMps)
	shared := float64(ofSpeed * seconds)
	ofPlace := float64(m.SigmaM*m.SigmaM) + float64(shared*seconds)
	t := api.Track{ID: m.ID, Existence: existence, SeenMs: m.TimeMs, Flags: api.Manual | api.Dark, BoundM: sigmasInBound * math.Sqrt(ofPlace)}
	t.State = api.State{
		Lat: min(max(m.Lat+float64(m.Vn*seconds)/scale.NorthM, -furthestLat), furthestLat),
		Lon: math.Remainder(m.Lon+float64(m.Ve*seconds)/scale.EastM, 360),
		Ve:  m.Ve, Vn: m.Vn,
		Cov: [10]float64{0: ofPlace, 2: shared, 4: ofPlace, 6: shared, 7: ofSpeed, 9: ofSpeed},
	}
	describe(&t, m)
	return t
}

// describe gives a track what the operator said of its vessel.
func describe(t *api.Track, m *api.ManualTrack) {
	if m.Distress {
		t.Flags |= api.Distress
	}
	if particulars := *cmp.Or(t.Particulars, new(api.Particulars)); m.Name != "" && particulars.Name == "" {
		particulars.Name = m.Name
		t.Particulars = &particulars
	}
}
