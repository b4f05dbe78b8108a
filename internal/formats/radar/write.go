package radar

import (
	"fmt"
	"math"
	"time"

	"coastpic/api"
	"coastpic/internal/formats/display"
	"coastpic/internal/formats/nmea"
)

// TargetNumbers is how many targets can be told apart, from 1. The number has three digits.
const TargetNumbers = 999

// AppendTarget appends a TLL sentence for a track of the picture for timeMs, named with its id.
// It is not a TTM, whose range and bearing a plotter would take from its own ship, wherever that is.
// It states where the vessel was when it was last measured, and that time.
func AppendTarget(b []byte, number int, t *api.Track, timeMs int64, lost bool) []byte {
	const doubtfulAfterMs = 8000
	status, seenMs := "T", display.DatedMs(t, timeMs)
	if lost {
		status, seenMs = "L", timeMs
	} else if t.Flags&(api.Coasting|api.Ambiguous|api.Manual|api.Remote) != 0 || timeMs-seenMs > doubtfulAfterMs {
		status = "Q" // the format's only way to say "do not rely on this"
	}
	then := display.Before(t, timeMs-seenMs)
	lat, northOrSouth := degreesAndMinutes(then.Lat, 2, "N", "S")
	lon, eastOrWest := degreesAndMinutes(then.Lon, 3, "E", "W")
	return nmea.Append(b, "$RATLL", fmt.Sprintf("%02d", number), lat, northOrSouth, lon, eastOrWest,
		t.ID, time.UnixMilli(seenMs).UTC().Format("150405.00"), status, "")
}

// degreesAndMinutes rounds before it splits, so that it never writes 60 minutes.
func degreesAndMinutes(degrees float64, digits int, positive, negative string) (text, side string) {
	const perMinute, perDegree = 10_000, 600_000
	if side = positive; degrees < 0 {
		side = negative
	}
	steps := int(math.Round(math.Abs(degrees) * perDegree))
	return fmt.Sprintf("%0*d%02d.%04d", digits, steps/perDegree, steps%perDegree/perMinute, steps%perMinute), side
}
