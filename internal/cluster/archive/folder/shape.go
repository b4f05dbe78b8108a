package folder

import (
	"encoding/json"
	"hash/crc32"
	"math"
	"path/filepath"
	"slices"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/wholefile"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// shapeFile says which waters each of a history's sectors has. It is a copy of what the cluster has logged, so that a node
// knows its sectors before it has heard the others, and so that a backup does.
const shapeFile = "shape.json"

type keptShape struct {
	Shape json.RawMessage `json:"shape"`
	Sum   uint32          `json:"crc32"`
}

// ReadShape returns that of a history. One that is damaged counts as none, and is learned again.
func ReadShape(dir string) (_ coast.Shape, found bool) {
	var kept keptShape
	text, err := disk.ReadFile(filepath.Join(dir, shapeFile))
	if err != nil || json.Unmarshal(text, &kept) != nil || kept.Sum != crc32.ChecksumIEEE(kept.Shape) {
		return coast.Shape{}, false
	}
	shape, err := coast.ParseShape(kept.Shape)
	return shape, err == nil
}

// WriteShape replaces that of a history.
func WriteShape(dir string, shape coast.Shape) error {
	text, _ := json.Marshal(keptShape{shape.Text(), crc32.ChecksumIEEE(shape.Text())}) // it is JSON already
	return wholefile.Write(filepath.Join(dir, shapeFile), text)
}

// LayOut lays a coast file out in the shape of a history, or by itself if that has none.
func LayOut(dir string, c coast.Coast) (_ *coast.Layout, shaped bool, err error) {
	shape, found := ReadShape(dir)
	if !found {
		return coast.NewLayout(c), false, nil
	}
	layout, err := shape.LayOut(c)
	return layout, true, err
}

// CopyShape gives a backup, or a restored history, the newest shape that its sources have. Shapes only ever gain regions.
func CopyShape(sources []string, target string) error {
	var newest *coast.Shape
	for _, dir := range slices.Concat([]string{target}, sources) {
		if shape, found := ReadShape(dir); found && (newest == nil || shape.Regions() > newest.Regions()) {
			newest = &shape
		}
	}
	if newest == nil {
		return nil
	}
	return WriteShape(target, *newest)
}

// NewestRules returns those under which the newest stretch of a history was made, or "" if it has none.
func NewestRules(dir string) string { return newestOfAll(dir).Rules }

// CrossedEnds returns the last sequence of each sector whose history ends with a stretch that crossed from the first
// version. No others name no layout. The sector's own log is founded just after it.
func CrossedEnds(dir string) map[string]uint64 {
	ends := map[string]uint64{}
	sectors, _ := SectorsIn([]string{dir}) // there may be no history yet
	for _, id := range sectors {
		if seal := NewestOn(shelf.At(filepath.Join(dir, id))); seal != nil && sector.LayoutOf(seal.Rules) == "" {
			ends[id] = seal.LastSequence
		}
	}
	return ends
}

// NewestStates returns the newest snapshot or checkpoint that can be read of each of a history's sectors.
func NewestStates(dir string) (states [][]byte) {
	sectors, _ := SectorsIn([]string{dir}) // there may be no history yet
	for _, id := range sectors {
		states = append(states, newestStateOn(shelf.At(filepath.Join(dir, id))))
	}
	return states
}

func newestStateOn(s *shelf.Shelf) []byte {
	for startMs := range s.BackFrom(math.MaxInt64) {
		seal, err := s.Seal(startMs)
		if err == nil && seal.StoredIn != "" { // and so are those before it
			break
		}
		if err != nil || len(seal.Checkpoints) == 0 || seal.ReportsExpired {
			continue
		}
		if saved, err := s.State(seal, seal.Checkpoints[0]); err == nil {
			return saved
		}
	}
	return nil
}
