package migrate

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strconv"

	"coastpic/internal/cluster/archive/loose"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/sector"
)

const (
	handoverFile   loose.Kind = "handover"        // the sector's state, in gzipped JSON
	jottedAlerts   loose.Kind = "jotted alerts"   // that came after it
	jottedVerdicts loose.Kind = "jotted verdicts" // of the records that are in no stretch
	savedVerdicts  loose.Kind = "verdicts"        // the same, written at a stop
	tracksFile     loose.Kind = "tracks"          // Parquet, written at a stop or in a bookmark
	pageFile       loose.Kind = "page"            // tracks too, written each second
)

func (f Folder) handoverDir() string { return filepath.Join(f.DataDir, "handover") }

// loosePaths lists a sector's loose files, some of which may not exist.
func (f Folder) loosePaths(id string) map[string]loose.Kind {
	history := filepath.Join(f.HistoryDir, id)
	paths := map[string]loose.Kind{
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
		records = append(records, loose.Records(f.Node, kind, content)...)
	}
	// The tracks in its bookmark are all that a killed node of format 2 has left.
	content, _ := disk.ReadFile(shelf.At(filepath.Join(f.HistoryDir, id)).Path(0, shelf.BookmarkFile)) // then it fails its checksum
	if mark, err := shelf.ParseBookmark(content); err == nil && f.Made(mark.Rules) && !f.isAnotherClusters(id) {
		records = append(records, loose.Records(f.Node, tracksFile, mark.Tracks)...)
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

// readTail finds the files that are whole in the log.
func (c *conversion) readTail(fromMs int64) error {
	begun := loose.Gathering{}
	c.stampsMs = map[uint64]int64{}
	return c.read(fromMs, func(string) bool { return false }, func(entry table.Entry) bool {
		c.stampsMs[entry.Sequence] = entry.StampMs
		if file, complete := begun.Add(entry.Record); complete {
			c.files = append(c.files, file)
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
