package shelf

// Content is one of the large parts of a stretch. In a store, each is an object of its own.
type Content struct {
	File File // TableFile, TracksFile or CheckpointFile
	Part
}

// Contents returns those that have not expired, wherever they are.
func (s *Seal) Contents() (contents []Content) {
	if !s.ReportsExpired {
		contents = append(contents, Content{TableFile, s.Table})
	}
	if s.Tracks != nil {
		contents = append(contents, Content{TracksFile, *s.Tracks})
	}
	for _, part := range s.Checkpoints {
		contents = append(contents, Content{CheckpointFile, part})
	}
	return contents
}

// Tables returns the Parquet files that belong on the disk beside the seal.
func (s *Seal) Tables() map[File]Part {
	tables := map[File]Part{}
	for _, c := range s.Contents() {
		if s.StoredIn == "" && c.File != CheckpointFile {
			tables[c.File] = c.Part
		}
	}
	return tables
}

// Outlasts reports whether the stretch has reports or tracks that have expired in another copy of it.
func (s *Seal) Outlasts(other *Seal) bool {
	return !s.ReportsExpired && other.ReportsExpired || s.Tracks != nil && other.Tracks == nil
}

// Read returns one of the contents of a stretch that is on this disk, verified.
func (s *Shelf) Read(seal *Seal, c Content) ([]byte, error) {
	if c.File == CheckpointFile {
		return readPart(s.Path(seal.StartMs, SealFile), seal.headerBytes, c.Part)
	}
	return readPart(s.Path(seal.StartMs, c.File), 0, c.Part)
}
