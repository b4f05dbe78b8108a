package node

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"

	"coastpic/internal/cluster/answer"
)

// What a PMTiles file begins with, and where its header says what kind of tile it holds.
const (
	chartMagic      = "PMTiles\x03"
	chartPackingAt  = 97 // of the directories, and then of the tiles
	lastPacking     = 2  // unknown, none and gzip
	chartTileKindAt = 99
	firstTileKind   = 1 // vector; then PNG, JPEG and WebP
	lastTileKind    = 5 // AVIF
)

// checkChart says why consoles could not draw a file, if they could not.
func checkChart(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf(`reading the file that "chart" names: %w`, err)
	}
	defer file.Close()
	return checkChartHeader(file, path)
}

func checkChartHeader(file io.ReaderAt, path string) error {
	header := make([]byte, chartTileKindAt+1)
	if _, err := file.ReadAt(header, 0); err != nil || string(header[:len(chartMagic)]) != chartMagic {
		return fmt.Errorf("%s is not a PMTiles file of version 3: `pmtiles convert` makes one from MBTiles", path)
	}
	if kind := header[chartTileKindAt]; kind < firstTileKind || kind > lastTileKind {
		return fmt.Errorf("%s holds tiles of kind %d: consoles draw MVT, PNG, JPEG, WebP and AVIF", path, kind)
	}
	if max(header[chartPackingAt], header[chartPackingAt+1]) > lastPacking {
		return fmt.Errorf("%s is packed with Brotli or Zstandard, which consoles cannot unpack: make it again with gzip", path)
	}
	return nil
}

// chartFile is open once for all its readers, or those that stall could use up the node's files.
type chartFile struct {
	mu   sync.Mutex
	file *os.File
}

// open looks at the path each time, so that a new edition can be moved into place without a restart.
// The collector closes the old one, once its last reader has gone.
func (c *chartFile) open(path string) (*os.File, os.FileInfo, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	named, err := os.Stat(path)
	if err != nil {
		return nil, nil, err
	}
	if opened, err := c.file.Stat(); err == nil && os.SameFile(opened, named) {
		return c.file, opened, nil
	}
	if c.file, err = os.Open(path); err != nil {
		return nil, nil, err
	}
	opened, err := c.file.Stat()
	return c.file, opened, err
}

// serveChart answers for ranges of the chart's file, in which a console finds its own tiles.
func (n *node) serveChart(w http.ResponseWriter, r *http.Request) {
	if n.config.Chart == "" {
		answer.Errorf(w, http.StatusNotFound, `this node has no chart: name a PMTiles file under "chart" in its configuration`)
		return
	}
	file, info, err := n.chart.open(n.config.Chart)
	if err != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "node %s cannot read its chart: try another node", n.config.Name)
		return
	}
	if err := checkChartHeader(file, "the chart of node "+n.config.Name); err != nil { // it may have been replaced since the start
		answer.Errorf(w, http.StatusServiceUnavailable, "%v", err)
		return
	}
	w.Header().Set("Content-Type", "application/vnd.pmtiles")
	w.Header().Set("Cache-Control", "private, no-cache")
	w.Header().Set("ETag", fmt.Sprintf(`"%x-%x"`, info.Size(), info.ModTime().UnixNano()))
	http.ServeContent(w, r, "", info.ModTime(), io.NewSectionReader(file, 0, info.Size()))
}
