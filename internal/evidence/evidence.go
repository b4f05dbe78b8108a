// Package evidence exports an area and a time as one zip file of plain formats, and checks such a file.
//
// It reads only the public interface. What it writes is a function of the log and of the request,
// so its content is proved genuine by making it again. A signature proves the request.
package evidence

import (
	"archive/zip"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"coastpic/internal/coast"
	"coastpic/internal/sleep"
)

// LongestMs is the most time that one export covers.
const LongestMs = 15 * 60_000

// The files.
const (
	requestFile  = "request.json"
	picturesFile = "pictures.jsonl"
	tracksFile   = "tracks.csv"
	reportsFile  = "reports.jsonl"
	alertsFile   = "alerts.jsonl"
	actsFile     = "acts.jsonl"
	notesFile    = "notes.jsonl"
	zonesFile    = "zones.geojson"
	sumsFile     = "SHA256SUMS"

	signatureFile = "signature.json" // of all the others' checksums
)

// Request says what an export holds.
type Request struct {
	Box    coast.Bounds `json:"bbox"`
	FromMs int64        `json:"from_ms"`
	ToMs   int64        `json:"to_ms"`
	// AsOfMs is when it was made. What was logged later is left out.
	AsOfMs int64  `json:"as_of_ms"`
	By     string `json:"by"`
	// BothEnds says that it has the notes and zones of its start too. Earlier programs wrote only those of its end.
	BothEnds bool `json:"both_ends,omitempty"`
	// Stored says that it has only the box's tracks, as history stores them, and only the box's reports. Otherwise it has the whole
	// pictures of the regions concerned, with their sources, which takes as long as to fuse them again.
	Stored bool `json:"stored,omitempty"`
	// ReportsFromMs is set if the reports before then had expired, so that it has only the tracks of that time.
	ReportsFromMs int64 `json:"reports_from_ms,omitempty"`

	Signer Signer `json:"-"` // optional
}

// Check says what is wrong with a request, if anything.
func (r Request) Check() error {
	switch {
	case r.FromMs <= 0, r.ToMs < r.FromMs:
		return errors.New("give from_ms and to_ms, in order, of a time that has passed")
	case r.AsOfMs < r.ToMs:
		return errors.New("it claims to have been made before its own end")
	case r.ToMs-r.FromMs > LongestMs:
		return fmt.Errorf("one export covers at most %d minutes", LongestMs/60_000)
	}
	return r.Box.Check()
}

// Source gets a path of the public interface.
type Source func(ctx context.Context, path string) (*http.Response, error)

var errNotKept = errors.New("it is not kept")

// read passes an answer's body to a function. It waits out a node that is busy.
func (s Source) read(ctx context.Context, path string, use func(io.Reader) error) error {
	const tries = 20
	for try := 1; ; try++ {
		response, err := s(ctx, path)
		// A second that has to be fused again can take longer than a node waits for an answer. To ask again joins the same work.
		if os.IsTimeout(err) && ctx.Err() == nil && try < tries {
			continue
		} else if err != nil {
			return err
		}
		if response.StatusCode == http.StatusOK {
			return errors.Join(use(response.Body), response.Body.Close())
		}
		said, _ := io.ReadAll(io.LimitReader(response.Body, 300))
		response.Body.Close()
		switch {
		case response.StatusCode == http.StatusNotFound:
			return errNotKept
		case response.StatusCode != http.StatusServiceUnavailable, try == tries, !sleep.For(ctx, time.Second):
			return fmt.Errorf("%s: %s %s", path, response.Status, said)
		}
	}
}

func (s Source) decode(ctx context.Context, path string, into any) error {
	return s.read(ctx, path, func(body io.Reader) error { return json.NewDecoder(body).Decode(into) })
}

// Write makes the zip file.
func Write(ctx context.Context, to io.Writer, source Source, request Request) error {
	request.BothEnds = true
	archive := zip.NewWriter(to)
	var deflating deflater
	defer deflating.stop()
	archive.RegisterCompressor(zip.Deflate, deflating.next)
	create := func(name string) (io.Writer, error) {
		return archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Modified: time.UnixMilli(request.AsOfMs).UTC()})
	}
	made := &export{Request: request, source: source}
	sums, err := made.writeFiles(ctx, create)
	if err := cmp.Or(err, archive.SetComment(made.describeLack())); err != nil {
		return err
	}
	if request.Signer != nil {
		sign := func(to io.Writer) error { return writeSignature(to, request.Signer, sums) }
		if err := sums.add(signatureFile, create, sign); err != nil {
			return err
		}
	}
	file, err := create(sumsFile)
	if err != nil {
		return err
	}
	_, err = io.WriteString(file, sums.String())
	return cmp.Or(err, archive.Close())
}

// describeLack is the zip file's comment. Without it, an outage would pass for an empty sea.
func (e *export) describeLack() string {
	var lacks []string
	when := func(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.TimeOnly) }
	if seconds := slices.Compact(slices.Clone(e.unshownMs)); len(seconds) > 0 {
		lacks = append(lacks, fmt.Sprintf("it lacks pictures of %d s between %s and %s UTC: none was shown then, or none is kept",
			len(seconds), when(seconds[0]), when(seconds[len(seconds)-1])))
	}
	if e.ReportsFromMs > e.FromMs {
		lacks = append(lacks, fmt.Sprintf("it lacks reports before %s, which have expired", time.UnixMilli(e.ReportsFromMs).UTC().Format(time.RFC3339)))
	}
	for _, gap := range e.unproven {
		lacks = append(lacks, fmt.Sprintf("the time from %s to %s UTC is unproven: what was confirmed then may have been lost", when(gap.FromMs), when(gap.ToMs)))
	}
	return strings.Join(lacks, "; ")
}

// checksums are SHA-256s in hex, by file.
type checksums map[string]string

// String is in the form that sha256sum reads.
func (c checksums) String() (text string) {
	for _, name := range slices.Sorted(maps.Keys(c)) {
		text += c[name] + "  " + name + "\n"
	}
	return text
}

// add writes a file, and notes its checksum.
func (c checksums) add(name string, create func(name string) (io.Writer, error), write func(io.Writer) error) error {
	out, err := create(name)
	if err != nil {
		return err
	}
	hash := sha256.New()
	if err := write(io.MultiWriter(out, hash)); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	c[name] = fmt.Sprintf("%x", hash.Sum(nil))
	return nil
}

func (e *export) writeFiles(ctx context.Context, create func(name string) (io.Writer, error)) (checksums, error) {
	e.table = newTable(e.Box)
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	e.askAhead(ctx, &asking)
	sums := checksums{}
	for _, file := range []struct {
		name  string
		write func(context.Context, io.Writer) error
	}{
		{requestFile, e.writeRequest},
		{picturesFile, e.writePictures},
		{tracksFile, e.writeTracks},
		{reportsFile, e.writeReports},
		{alertsFile, e.writeAlerts},
		{actsFile, e.writeActs},
		{notesFile, e.writeNotes},
		{zonesFile, e.writeZones},
	} {
		if err := sums.add(file.name, create, func(to io.Writer) error { return file.write(ctx, to) }); err != nil {
			return nil, err
		}
	}
	return sums, nil
}
