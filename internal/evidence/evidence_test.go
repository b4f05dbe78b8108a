package evidence

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"testing/iotest"
	"testing/synctest"

	"coastpic/api"
	"coastpic/internal/coast"
)

// oneVessel is a cluster with one region, in which one vessel lies still.
func oneVessel(_ context.Context, path string) (*http.Response, error) {
	answer := httptest.NewRecorder()
	picture := api.Picture{Region: "r01", Tracks: []api.Track{{ID: "7K2M9Q", Existence: 1, State: api.State{
		Lat: 50.25, Lon: 0.5, Cov: [10]float64{400, 0, 0, 0, 400, 0, 0, 4, 0, 4},
	}}}}
	_, notPicture := fmt.Sscanf(path, "/v1/regions/r01/pictures/%d", &picture.TimeMs)
	switch {
	case notPicture == nil:
		picture.Seal()
		answer.Body.Write(picture.AppendJSON(nil))
	case strings.Contains(path, "/reports"):
		answer.Body.WriteString(`{"site":"radar","label":"1","lat":50.25,"lon":0.5}` + "\n")
		answer.Body.WriteString(`{"site":"radar","label":"late","lat":50.25,"lon":0.5,"logged_ms":8000}` + "\n")
	default:
		answer.Body.WriteString(`{"regions": [{"id": "r01", "bounds": {"west": 0, "south": 50, "east": 1, "north": 51}}]}`)
	}
	return answer.Result(), nil
}

func exported(t *testing.T, changes ...func(*Request)) fstest.MapFS {
	request := Request{Box: coast.Bounds{West: 0, South: 50, East: 1, North: 51}, FromMs: 1000, ToMs: 3000, AsOfMs: 9000, By: "jsmith"}
	for _, change := range changes {
		change(&request)
	}
	return exportedFrom(t, oneVessel, request)
}

func exportedFrom(t *testing.T, source Source, request Request) fstest.MapFS {
	var packed bytes.Buffer
	if err := Write(t.Context(), &packed, source, request); err != nil {
		t.Fatal(err)
	}
	archive, err := zip.NewReader(bytes.NewReader(packed.Bytes()), int64(packed.Len()))
	if err != nil {
		t.Fatal(err)
	}
	files := fstest.MapFS{}
	for _, file := range archive.File {
		content, err := fs.ReadFile(archive, file.Name)
		if err != nil {
			t.Fatal(err)
		}
		files[file.Name] = &fstest.MapFile{Data: content}
	}
	return files
}

func TestATamperedExportFails(t *testing.T) {
	move := func(name string) func(fstest.MapFS) {
		return func(files fstest.MapFS) {
			files[name].Data = bytes.Replace(files[name].Data, []byte("50.25"), []byte("50.26"), 1)
		}
	}
	for _, test := range []struct {
		name     string
		tamper   func(fstest.MapFS)
		resummed bool
		found    string // by Verify, or else by Compare
	}{
		{"untouched", func(fstest.MapFS) {}, false, "<nil>"},
		{"a report moved", move(reportsFile), false, "a file has been changed"},
		{"a file removed", func(files fstest.MapFS) { delete(files, alertsFile) }, false, "a file has been changed"},
		{"a track moved, with new checksums", move(picturesFile), true, "does not match its digest"},
		{"a report moved, with new checksums", move(reportsFile), true, "[reports.jsonl] differ"},
		{"a row moved, with new checksums", move(tracksFile), true, "[tracks.csv] differ"},
		{"a file added, with new checksums", func(files fstest.MapFS) { files["more.txt"] = &fstest.MapFile{} }, true, "a file was added"},
	} {
		files := exported(t)
		if test.tamper(files); test.resummed {
			sums, _ := sumsOf(files)
			files[sumsFile].Data = []byte(sums.String())
		}
		v, err := Verify(files)
		if err == nil {
			err = v.Compare(t.Context(), oneVessel)
		}
		if !strings.Contains(fmt.Sprint(err), test.found) || err == nil && v.Pictures != 3 {
			t.Errorf("%s: %d pictures, and %v", test.name, v.Pictures, err)
		}
	}
}

func TestAnExportHasTheZonesAndNotesThatEndedWithinIt(t *testing.T) {
	source := func(ctx context.Context, path string) (*http.Response, error) {
		if !strings.HasSuffix(path, "s?at_ms=1000") {
			return oneVessel(ctx, path)
		}
		answer := httptest.NewRecorder()
		answer.Body.WriteString(`{"zones": [{"id": "firing", "polygon": [[0, 50], [1, 50], [1, 51]]}], "notes": [{"track": "7K2M9Q", "text": "firing"}]}`)
		return answer.Result(), nil
	}
	files := exportedFrom(t, source, Request{Box: coast.Bounds{South: 50, East: 1, North: 51}, FromMs: 1000, ToMs: 3000, AsOfMs: 9000})
	for _, name := range []string{zonesFile, notesFile} {
		if !bytes.Contains(files[name].Data, []byte("firing")) {
			t.Errorf("%s has only %s", name, files[name].Data)
		}
	}
}

func TestAnExportAsksAgainForWhatTookTooLong(t *testing.T) {
	var asked sync.Map
	slow := func(ctx context.Context, path string) (*http.Response, error) {
		if _, again := asked.LoadOrStore(path, true); !again {
			return nil, os.ErrDeadlineExceeded
		}
		return oneVessel(ctx, path)
	}
	request := Request{Box: coast.Bounds{West: 0, South: 50, East: 1, North: 51}, FromMs: 1000, ToMs: 3000, AsOfMs: 9000, By: "jsmith"}
	if got, want := exportedFrom(t, slow, request)[sumsFile].Data, exported(t)[sumsFile].Data; !bytes.Equal(got, want) {
		t.Errorf("it has\n%s\nand not\n%s", got, want)
	}
}

func TestAFileOfManyBlocksComesBackAndOneThatFailsLeavesNoGoroutine(t *testing.T) {
	var reports bytes.Buffer
	for i := 0; reports.Len() < 5*blockBytes; i++ {
		fmt.Fprintf(&reports, `{"site":"radar","label":"%d","lat":50.25,"lon":0.5}`+"\n", i*i)
	}
	ending := func(end io.Reader) Source {
		return func(ctx context.Context, path string) (*http.Response, error) {
			response, err := oneVessel(ctx, path)
			if strings.Contains(path, "/reports") {
				response.Body = io.NopCloser(io.MultiReader(bytes.NewReader(reports.Bytes()), end))
			}
			return response, err
		}
	}
	request := Request{Box: coast.Bounds{West: 0, South: 50, East: 1, North: 51}, FromMs: 1000, ToMs: 3000, AsOfMs: 9000}
	if !bytes.Equal(exportedFrom(t, ending(http.NoBody), request)[reportsFile].Data, reports.Bytes()) {
		t.Error("the reports have changed")
	}
	synctest.Test(t, func(t *testing.T) { // which fails if one is left
		if err := Write(t.Context(), io.Discard, ending(iotest.ErrReader(io.ErrUnexpectedEOF)), request); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("it has ended with %v", err)
		}
	})
}

// K-1009
func TestEvidenceSaysThatItsTimeIsUnproven(t *testing.T) {
	restored := func(ctx context.Context, path string) (*http.Response, error) {
		if !strings.HasPrefix(path, "/v1/alerts") {
			return oneVessel(ctx, path)
		}
		answer := httptest.NewRecorder()
		fmt.Fprint(answer, `{"unproven": [{"from_ms": 2000, "to_ms": 3000, "why": "unproven"}]}`)
		return answer.Result(), nil
	}
	var packed bytes.Buffer
	err := Write(t.Context(), &packed, restored, Request{Box: coast.Bounds{West: 0, South: 50, East: 1, North: 51}, FromMs: 1000, ToMs: 3000, AsOfMs: 9000})
	archive, unreadable := zip.NewReader(bytes.NewReader(packed.Bytes()), int64(packed.Len()))
	if err = errors.Join(err, unreadable); err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(archive.Comment, "00:00:02 to 00:00:03 UTC is unproven") {
		t.Errorf("it says %q", archive.Comment)
	}
}
