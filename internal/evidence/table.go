package evidence

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/flate"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/formats/display"
)

// table is the tracks within the area, a row for each in each second, for a spreadsheet or a map.
// It waits in memory, compressed, until the pictures have been written.
type table struct {
	box    coast.Bounds
	ids    map[string]bool
	labels map[[2]string]bool // by site and label: the sources of those tracks

	packed bytes.Buffer
	packer *flate.Writer
	rows   *csv.Writer
}

func newTable(box coast.Bounds) *table {
	t := &table{box: box, ids: map[string]bool{}, labels: map[[2]string]bool{}}
	t.packer, _ = flate.NewWriter(&t.packed, flate.BestSpeed) // fails only on an unknown level
	t.rows = csv.NewWriter(t.packer)
	t.row("time", "track", "mmsi", "name", "lat", "lon", "speed_m_s", "course_deg", "sigma_major_m", "sigma_minor_m", "age_s", "flags")
	return t
}

func (t *table) row(cells ...string) { _ = t.rows.Write(cells) } // writeTo gets the error

func (t *table) add(picture *api.Picture) {
	for i := range picture.Tracks {
		track := &picture.Tracks[i]
		if !t.box.Contains(track.Lat, track.Lon) {
			continue
		}
		t.ids[track.ID] = true
		for _, source := range track.Sources {
			t.labels[[2]string{source.Site, source.Label}] = true
		}
		speed, courseDeg := display.Motion(&track.State)
		majorM, minorM, _ := display.PositionSpread(&track.State, track.Lat, track.Lon).Axes()
		t.row(time.UnixMilli(picture.TimeMs).UTC().Format(time.RFC3339), track.ID, mmsiOf(track), nameOf(track),
			fixed(track.Lat, 7), fixed(track.Lon, 7), fixed(speed, 2), fixed(courseDeg, 1), fixed(majorM, 1), fixed(minorM, 1),
			fixed(float64(picture.TimeMs-track.SeenMs)/1000, 1), strings.Join(track.Flags.Names(), " "))
	}
}

func fixed(value float64, places int) string { return strconv.FormatFloat(value, 'f', places, 64) }

func mmsiOf(track *api.Track) string {
	if track.MMSI == 0 {
		return ""
	}
	return fmt.Sprintf("%09d", track.MMSI)
}

// laterFormula is the start of one for a spreadsheet that divides cells at semicolons or tabs.
var laterFormula = regexp.MustCompile(`[;\t\r\n][;\s"]*[-=+@]`)

// nameOf drops what would make a spreadsheet run the name as a formula. Anyone can broadcast one.
func nameOf(track *api.Track) string {
	if track.Particulars == nil {
		return ""
	}
	return laterFormula.ReplaceAllString(strings.TrimLeft(track.Particulars.Name, "=+-@ \t\r\n"), " ")
}

func (t *table) writeTo(to io.Writer) error {
	t.rows.Flush()
	if err := errors.Join(t.rows.Error(), t.packer.Close()); err != nil {
		return err
	}
	_, err := io.Copy(to, flate.NewReader(&t.packed))
	return err
}
