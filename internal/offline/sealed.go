package offline

import "coastpic/api"

// Sealed is a picture with the binary form that was made for its digest, so that it need not be made again.
type Sealed struct {
	picture *api.Picture // nil once shrunk
	binary  []byte

	region string
	timeMs int64
}

func sealed(r Result) Sealed { return Sealed{r.Picture, r.Binary, r.Picture.Region, r.Picture.TimeMs} }

// shrunk keeps the binary form alone, which is a third of the size.
func (s Sealed) shrunk() Sealed {
	if len(s.picture.Tracks) <= api.MaxTracks { // or it could not be read back
		s.picture = nil
	}
	return s
}

// Picture returns the picture, which must not be changed.
func (s Sealed) Picture() *api.Picture {
	if s.picture == nil {
		s.picture = new(api.Picture)
		if err := s.picture.UnmarshalBinary(s.binary); err != nil {
			panic(err) // it was written a moment ago, by this program
		}
	}
	return s.picture
}

// AppendBinary appends the picture's binary form. It never fails.
func (s Sealed) AppendBinary(b []byte) ([]byte, error) { return append(b, s.binary...), nil }

// AppendJSON appends the picture's JSON.
func (s Sealed) AppendJSON(b []byte) []byte { return s.Picture().AppendJSON(b) }
