package folder

import (
	"bytes"
	"encoding/gob"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/disk"
)

// Position names a record. The stamp tells it from one that an admit has given up.
type Position struct {
	Sequence uint64
	StampMs  int64
}

// Catalogue is the catalogue at some record. It is also the CatalogueFile, in gob.
type Catalogue struct {
	*catalogue.Catalogue
	At Position
	// Compared is the newest stretch up to which every seal on this disk has been held against the list.
	Compared catalogue.Stretch
}

// SavedOn returns an empty catalogue if the file cannot be read.
func SavedOn(s *shelf.Shelf) Catalogue {
	var saved Catalogue
	file, _ := disk.ReadFile(s.Path(0, shelf.CatalogueFile)) // then it has no checksum
	if content, err := shelf.CutSum(file); err != nil || gob.NewDecoder(bytes.NewReader(content)).Decode(&saved) != nil || saved.Catalogue == nil {
		return Catalogue{Catalogue: new(catalogue.Catalogue)}
	}
	return saved
}
