package site

import (
	"bytes"
	"compress/gzip"
	"io"
	"math"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"coastpic/api"
	"coastpic/internal/formats/asterix"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/fix/fixtest"
	"coastpic/internal/formats/radar"
)

func shoreRadar() radar.Sensor {
	sensor := radar.Typical
	sensor.Lat, sensor.Lon = 50.5, -1.2
	return sensor
}

func readAIS() Format   { return AIS(true) }
func readRadar() Format { return Radar(shoreRadar()) }

func readASTERIX() Format {
	sensor := asterix.Typical
	sensor.Radar = shoreRadar()
	return ASTERIX(sensor)
}

// samples each tell of one vessel, at 50.4587, -1.1457.
var samples = map[string]func() Format{
	"cat048.bin": readASTERIX, "cat010.bin": readASTERIX, "cat062.pcap": readASTERIX, "cat062.pcapng": readASTERIX, "padded-ttm.nmea": readRadar,
	"archive.csv": readAIS, "helicopter.nmea": readAIS, "moored.nmea": readAIS, "time-first.nmea": readAIS, "two-tag-blocks.nmea": readAIS,
}

func sample(t testing.TB, name string) []byte {
	content, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func TestOrdinarySensorsAndFilesShowTheirVessel(t *testing.T) {
	for name, format := range samples {
		content := sample(t, name)
		var zipped bytes.Buffer
		zipper := gzip.NewWriter(&zipped)
		_, _ = zipper.Write(content)
		zipper.Close()
		forms := map[string][]byte{"as it is": content, "gzipped": zipped.Bytes()}
		if format().text {
			forms["with a byte order mark"] = append([]byte("\ufeff"), content...)
			forms["in UTF-16"], _ = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(content)
		}
		counts := map[int]bool{}
		for form, recording := range forms {
			scans, err := Scans(t.Context(), "site", format(), bytes.NewReader(recording), placesBeganMs)
			var reports []api.Report
			for _, scan := range scans {
				reports = append(reports, scan.Tracks...)
			}
			astray := func(r api.Report) bool {
				return r.Label != reports[0].Label || math.Hypot(fix.Offset(&r.State, &api.State{Lat: 50.4587, Lon: -1.1457})) > 10
			}
			if counts[len(reports)] = true; err != nil || len(reports) == 0 || len(counts) > 1 || slices.ContainsFunc(reports, astray) {
				t.Errorf("%s, %s, gives %v and %+v", name, form, err, reports)
			}
		}
	}
}

func TestSentencesAreJoinedWhereverDatagramsCutThem(t *testing.T) {
	want := []string{`\c:1798761600*58\!AIVDM,1,1,,A,13Q3d15P00wrhFFLonP@0001P000,0*27`, "!AIVDM,1,1,,A,13Q3d15P00wrhFFLonP@000;P000,0*2D"}
	stream := []byte(strings.Join(want, "\r\n") + "\r\n")
	for _, header := range [][]byte{nil, sentencesHeader} {
		for size := 1; size <= len(stream); size++ {
			feed, got := datagrams{agent: agentOf(readAIS())}, map[uint16][]string{}
			for piece := range slices.Chunk(stream, size) {
				for port := range uint16(2) {
					feed.take(netip.AddrPortFrom(netip.IPv6Loopback(), port), slices.Concat(header, piece), 1, func(line []byte) { got[port] = append(got[port], string(line)) })
				}
			}
			if !slices.Equal(got[0], want) || !slices.Equal(got[1], want) {
				t.Errorf("in datagrams of %d bytes, after %q, two senders give %v", size, header, got)
			}
		}
	}
}

func TestADatagramThatIsLostSpoilsOnlyItsOwnSentence(t *testing.T) {
	const whole = "!AIVDM,1,1,,A,13Q3d15P00wrhFFLonP@000;P000,0*2D"
	for name, c := range map[string]struct {
		datagrams, want []string
		apartMs         int64
	}{
		"no line endings":         {[]string{whole, whole}, []string{whole, whole}, 1},
		"an end is lost":          {[]string{whole[:20], whole}, []string{whole[:20], whole}, 1},
		"the rest comes too late": {[]string{whole[:20], whole[20:] + "\n"}, []string{whole[:20], whole[20:]}, 60_000},
		"a cut before a trailer":  {[]string{whole[:20], whole[20:], ",1798761600\n"}, []string{whole + ",1798761600"}, 1},
	} {
		feed, got := datagrams{agent: agentOf(readAIS())}, []string{}
		for i, datagram := range c.datagrams {
			feed.take(netip.AddrPort{}, []byte(datagram), int64(i)*c.apartMs, func(line []byte) { got = append(got, string(line)) })
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: %q", name, got)
		}
	}
}

func FuzzRecordings(f *testing.F) {
	for name := range samples {
		f.Add(sample(f, name))
	}
	f.Fuzz(func(t *testing.T, recording []byte) {
		for _, format := range []Format{readAIS(), readRadar(), readASTERIX()} {
			a := agentOf(format)
			_ = a.readRecording(t.Context(), io.NopCloser(bytes.NewReader(recording)), func(frame []byte, _ int64) {
				fixes, _ := a.read(frame, placesBeganMs)
				fixtest.Sound(t, fixes)
			})
		}
	})
}

// BenchmarkDecoding takes frames from bytes to the plot.
func BenchmarkDecoding(b *testing.B) {
	for name, format := range samples {
		if strings.Contains(name, ".pcap") {
			continue
		}
		b.Run(name, func(b *testing.B) {
			a, stream := agentOf(format()), bytes.Repeat(sample(b, name), 1000)
			for b.Loop() {
				_ = a.cut(bytes.NewReader(stream), func(frame []byte) { a.hearLive(frame, placesBeganMs, true) })
			}
			b.ReportMetric(float64(a.tally.frames.Load())/b.Elapsed().Seconds(), "messages/s")
		})
	}
}
