package local

// Seduction is what a local track remembers of the vessel that other feeds bore it out on.
type Seduction struct {
	BackM [2]float32 // the way to it, east and north, while the local track is taken to be seduced
	// BorneOutS counts the seconds for which it has since been borne out on other vessels.
	BorneOutS uint8
}

// HoldOn notes that other feeds bear the track out on some vessel, which ends any seduction.
func (t *Track) HoldOn(g int32) { t.HeldOn, t.Seduction = g, Seduction{} }

// NoteDragged takes in how many of a site's tracks are dragged far. An honest tracker loses one now and then, and soon starts another.
func (s *Site) NoteDragged(count int, nowMs int64) {
	const several, oneIn = 2, 200
	if count >= several+len(s.Tracks)/oneIn {
		s.draggedMs = nowMs
	}
}

// Drags reports whether a site has lately had several tracks dragged. One that it starts again has no past, so none is trusted soon.
func (s *Site) Drags(nowMs int64) bool {
	const latelyMs = 120_000
	return nowMs-s.draggedMs < latelyMs
}
