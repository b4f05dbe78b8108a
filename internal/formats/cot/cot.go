// Package cot writes tracks as Cursor-on-Target events, in XML, for TAK clients and servers.
package cot

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"math"
	"strings"
	"time"

	"coastpic/api"
	"coastpic/internal/formats/display"
)

const (
	// A client drops a track that it has not heard of for this long, so no event has to end one.
	staleAfter = 10 * time.Second
	// A track that has not been measured for this long is marked as predicted.
	predictedAfterMs = 5000
	// surfaceVessel is on the sea, and of unknown affiliation: we never know friend from foe.
	surfaceVessel = "a-u-S"
	unknown       = "9999999.0"
	stepDeg       = 1e-7
	stepM         = 0.01
	timeLayout    = "2006-01-02T15:04:05.000Z"
)

// AppendEvent appends one event, on one line, for a track of the picture for timeMs.
// The format has only a circle for the uncertainty, so it is the one around the one-sigma ellipse.
func AppendEvent(b []byte, t *api.Track, timeMs int64) []byte {
	at := time.UnixMilli(timeMs).UTC()
	b = fmt.Appendf(b, `<event version="2.0" uid="coastpic.%s" type="%s" how="%s" time="%s" start="%[4]s" stale="%s">`,
		escaped(t.ID), surfaceVessel, how(t, timeMs), at.Format(timeLayout), at.Add(staleAfter).Format(timeLayout))

	lat, lon := display.Nearest(t.Lat, stepDeg), display.Nearest(t.Lon, stepDeg)
	radiusM, _, _ := display.PositionSpread(&t.State, lat, lon).Axes()
	b = fmt.Appendf(b, `<point lat="%.7f" lon="%.7f" hae="%s" ce="%.2f" le="%[3]s"/>`, lat, lon, unknown, math.Ceil(radiusM/stepM)*stepM)

	speed, courseDeg := display.Motion(&t.State)
	b = fmt.Appendf(b, `<detail><contact callsign="%s"/><track course="%.1f" speed="%.2f"/><remarks>%s</remarks></detail></event>`,
		escaped(callsign(t)), math.Mod(display.Nearest(courseDeg, 0.1), 360), speed, escaped(remarks(t, timeMs)))
	return append(b, '\n')
}

// callsign is all that a client writes on its map, so distress goes there.
func callsign(t *api.Track) string {
	if t.Flags&api.Distress != 0 {
		return "DISTRESS " + display.Name(t)
	}
	return display.Name(t)
}

func how(t *api.Track, timeMs int64) string {
	const fused, predicted = "m-f", "m-p"
	if t.Flags&(api.Coasting|api.Manual|api.Remote) != 0 || timeMs-display.SeenMs(t, timeMs) > predictedAfterMs {
		return predicted
	}
	return fused
}

func remarks(t *api.Track, timeMs int64) string {
	phrases := []string{"Track " + t.ID}
	if t.MMSI != 0 {
		phrases = append(phrases, fmt.Sprintf("MMSI %09d", t.MMSI))
	}
	if t.HeadingDeg.Given {
		phrases = append(phrases, fmt.Sprintf("heading %03d", int(math.Round(t.HeadingDeg.Value))%360))
	}
	if t.Status.Given {
		phrases = append(phrases, fmt.Sprintf("AIS status %d", t.Status.Value))
	}
	if unseenMs := timeMs - display.SeenMs(t, timeMs); unseenMs > predictedAfterMs {
		phrases = append(phrases, fmt.Sprintf("measured %d s ago", unseenMs/1000))
	}
	return strings.Join(append(phrases, t.Flags.Names()...), ", ")
}

// escaped makes safe what may have come from anybody with a radio.
func escaped(text string) []byte {
	var b bytes.Buffer
	_ = xml.EscapeText(&b, []byte(text)) // a buffer takes everything
	return b.Bytes()
}
