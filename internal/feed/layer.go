package feed

import (
	"encoding/json"
	"net/http"
	"sync"

	"coastpic/internal/formats/geojson"
)

// mapLayer serves the newest scene as GeoJSON, at any path. It encodes a scene once, and only if it is asked for.
type mapLayer struct {
	scenes *latest[*scene]
	meter  meter

	mu      sync.Mutex
	encoded *scene
	text    []byte
}

func (l *mapLayer) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	s, _ := l.scenes.get()
	if s.blind {
		// An empty collection would say that the sea is empty.
		http.Error(w, "there is no current picture: try again", http.StatusServiceUnavailable)
		return
	}
	text, err := l.encode(s)
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", geojson.ContentType)
	w.Header().Set("Cache-Control", "no-store")
	written, _ := w.Write(text) // a reader that has left wants no error
	l.meter.bytes.Add(float64(written))
}

func (l *mapLayer) encode(s *scene) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.encoded != s {
		collection := geojson.NewCollection(s.missing, s.unwatched)
		for _, t := range s.sightings {
			collection.Add(t.Track, t.timeMs)
		}
		text, err := json.Marshal(collection)
		if err != nil {
			return nil, err
		}
		l.encoded, l.text = s, text
	}
	return l.text, nil
}
