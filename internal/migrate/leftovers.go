package migrate

import (
	"bytes"
	"encoding/gob"
	"errors"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/sector"
)

// kind is what a loose file holds.
type kind string

const (
	handoverFile   kind = "handover"        // the sector's state, in gzipped JSON
	jottedAlerts   kind = "jotted alerts"   // that came after it
	jottedVerdicts kind = "jotted verdicts" // of the records that are in no stretch
	savedVerdicts  kind = "verdicts"        // the same, written at a stop
	tracksFile     kind = "tracks"          // Parquet, written at a stop or in a bookmark
	pageFile       kind = "page"            // tracks too, written each second
)

// file is a loose file of one node.
type file struct {
	fileID
	Bytes []byte
}

type fileID struct {
	Node string
	Kind kind
	Size int
	Sum  uint32
}

// pieceBytes keeps a record within what the log takes.
const pieceBytes = 1 << 20

func (f Folder) handoverDir() string { return filepath.Join(f.DataDir, "handover") }

// loosePaths lists a sector's loose files, some of which may not exist.
func (f Folder) loosePaths(id string) map[string]kind {
	history := filepath.Join(f.HistoryDir, id)
	paths := map[string]kind{
		filepath.Join(f.handoverDir(), id+".json.gz"): handoverFile,
		filepath.Join(history, "unsealed.tracks"):     tracksFile,
		filepath.Join(history, "unsealed.verdicts"):   savedVerdicts,
	}
	for _, name := range []string{id, id + ".older"} {
		paths[filepath.Join(f.handoverDir(), "alerts", name)], paths[filepath.Join(f.handoverDir(), "verdicts", name)] = jottedAlerts, jottedVerdicts
	}
	pages, _ := disk.ReadDir(filepath.Join(history, "pages")) // format 2 has none
	for _, page := range pages {
		if firstMs, _ := strconv.ParseInt(page.Name(), 10, 64); !shelf.At(history).Has(firstMs - firstMs%sector.StretchMs) {
			paths[filepath.Join(history, "pages", page.Name())] = pageFile
		}
	}
	return paths
}

// Leftovers returns the records in which this node logs its loose files of a sector. To log them twice does no harm.
func (f Folder) Leftovers(id string) (records []sector.Record, err error) {
	for path, kind := range f.loosePaths(id) {
		content, err := disk.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		records = append(records, f.piecesOf(kind, content)...)
	}
	// The tracks in its bookmark are all that a killed node of format 2 has left.
	content, _ := disk.ReadFile(shelf.At(filepath.Join(f.HistoryDir, id)).Path(0, shelf.BookmarkFile)) // then it fails its checksum
	if mark, err := shelf.ParseBookmark(content); err == nil && f.Made(mark.Rules) && !f.isAnotherClusters(id) {
		records = append(records, f.piecesOf(tracksFile, mark.Tracks)...)
	}
	return records, nil
}

// isAnotherClusters reads the note in which format 3 said whose a sector's bookmark was.
func (f Folder) isAnotherClusters(id string) bool {
	note, _ := disk.ReadFile(filepath.Join(f.HistoryDir, id, "cluster")) // then it has no checksum
	maker, err := shelf.CutSum(note)
	cluster, known := f.Cluster()
	return err == nil && known && string(maker) != cluster
}

func (f Folder) piecesOf(k kind, content []byte) (records []sector.Record) {
	piece := loggedPiece{Of: fileID{f.Node, k, len(content), crc32.ChecksumIEEE(content)}}
	for piece.Bytes = range slices.Chunk(content, pieceBytes) {
		var b bytes.Buffer
		_ = gob.NewEncoder(&b).Encode(piece) // a buffer takes anything
		records, piece.Offset = append(records, sector.Record{Leftovers: b.Bytes()}), piece.Offset+len(piece.Bytes)
	}
	return records
}

type loggedPiece struct {
	Of     fileID
	Offset int
	Bytes  []byte
}

// readTail finds the files that are whole in the log.
func (c *conversion) readTail(fromMs int64) error {
	begun := map[fileID][]byte{}
	c.stampsMs = map[uint64]int64{}
	return c.read(fromMs, func(string) bool { return false }, func(entry table.Entry) bool {
		c.stampsMs[entry.Sequence] = entry.StampMs
		var piece loggedPiece
		if entry.Record.Leftovers == nil || gob.NewDecoder(bytes.NewReader(entry.Record.Leftovers)).Decode(&piece) != nil || piece.Offset != len(begun[piece.Of]) {
			return true
		}
		if begun[piece.Of] = append(begun[piece.Of], piece.Bytes...); len(begun[piece.Of]) == piece.Of.Size {
			c.files = append(c.files, file{piece.Of, begun[piece.Of]})
		}
		return true
	})
}

// Clear deletes the loose files, once every sector of the node is long under new rules.
func (f Folder) Clear() error {
	err := disk.RemoveAll(f.handoverDir())
	sectors, _ := disk.ReadDir(f.HistoryDir) // it may hold none
	for _, s := range sectors {
		for _, name := range []string{"unsealed.tracks", "unsealed.verdicts", "pages", "rolls", "cluster"} {
			if s.IsDir() {
				err = errors.Join(err, disk.RemoveAll(filepath.Join(f.HistoryDir, s.Name(), name)))
			}
		}
	}
	return err
}
