package feed

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/formats/ivef"
)

const (
	loginWithin = 10 * time.Second
	// A wrong login is answered only after this, to slow a guesser.
	declineAfter = time.Second
)

// IVEF says where a neighbour reads the picture, and who that is.
type IVEF struct {
	At    string
	Login ivef.Login
	Site  string // by which the same neighbour's picture comes in, if it does
}

// exchange writes IVEF for one neighbour.
type exchange struct {
	neighbour ivef.Neighbour
	numbers   *numbering
	last      batch
}

func newExchange(site string) *exchange {
	return &exchange{neighbour: ivef.Neighbour{Site: site}, numbers: newNumbering(ivef.TrackNumbers)}
}

func (e *exchange) messages(s *scene) batch {
	ours := slices.DeleteFunc(slices.Clone(s.sightings), func(t sighting) bool { return e.neighbour.HoldsAlone(t.Track) })
	nowMs := time.Now().UnixMilli()
	news, _ := e.numbers.update(ours, nowMs) // there are more numbers than vessels
	updates := make([]ivef.Update, len(news))
	for i, t := range news {
		updates[i] = ivef.Update{Track: t.Track, TimeMs: t.timeMs, Number: t.number, Last: t.ended}
	}
	e.neighbour.Mark(updates, nowMs)
	made := e.last.next(news)
	b := ivef.AppendStatus(nil, !s.blind, len(s.missing)+len(s.unwatched))
	for _, u := range updates {
		from := len(b)
		if b = ivef.AppendUpdate(b, u); u.Last {
			made.ends = append(made.ends, end{u.Number, made.turn, slices.Clone(b[from:])})
		}
	}
	made.bytes, e.last = b, made
	return made
}

// logIn is the greeting of IVEF.
func (f *feed) logIn(reader net.Conn) (listen func(), err error) {
	frames := bufio.NewScanner(reader)
	frames.Buffer(nil, 2*ivef.LongestFrameBytes)
	frames.Split(ivef.ScanFrames)
	_ = reader.SetDeadline(time.Now().Add(loginWithin)) // if the connection is broken, the read says so
	if !frames.Scan() {
		return nil, cmp.Or(frames.Err(), io.EOF)
	}
	answer, refusal := f.IVEF.Login.Judge(frames.Bytes())
	if refusal != nil {
		f.logger.Warn("a reader of IVEF is turned away", "from", reader.RemoteAddr().String(), "why", refusal)
		time.Sleep(declineAfter)
	}
	_, err = reader.Write(answer)
	_ = reader.SetReadDeadline(time.Time{})
	return func() {
		for frames.Scan() {
			answer, err := ivef.Answer(frames.Bytes())
			if err == nil && answer != nil {
				_, err = reader.Write(answer)
			}
			if err != nil {
				reader.Close()
				return
			}
		}
	}, cmp.Or(refusal, err)
}

// checkNeighbour catches a misspelt site, by which the neighbour's tracks would go back to it as ours.
// As a radar, its silence about our own vessels would count against them.
func (f *feed) checkNeighbour() error {
	isNamed := func(s client.SiteState) bool { return s.ID == f.IVEF.Site && s.Kind == string(coast.AIS) }
	if f.IVEF.Site == "" || f.knownSites == nil || slices.ContainsFunc(f.knownSites, isNamed) {
		return nil
	}
	return fmt.Errorf("--ivef-site is %q, and the coast has no such site of the kind ais: see docs/neighbours.md", f.IVEF.Site)
}
