package sector

import (
	"bytes"
	"sync"
	"sync/atomic"

	"coastpic/internal/tracking"
	"coastpic/internal/tracking/parked"
)

// A final holds the live memory and the watch's, for its snapshot and its notice. After an outage a minute of overtaken finals can
// be queued, each with other memories. So those keep only what they need, and the next live step makes that, so as to let go of the rest.

// packedMemory is the live memory at one record, which all the finals of an outage share.
type packedMemory struct {
	at     position
	liveMs int64
	data   func() *parked.Slice[byte]
	made   *atomic.Pointer[parked.Slice[byte]] // the same, once the live step has run
}

// lighten returns what an overtaken final keeps of its state. Only one that ends a round has a snapshot.
func (s *Sector) lighten(whole *state, finalMs int64) *state {
	if endsRound(finalMs) {
		whole.live = s.packLive()
		whole.packedLive = s.packed.made
		return whole
	}
	step := s.watch.step
	told := sync.OnceValue(func() watched { return watched{memory: step().memory.Told()} })
	s.watch.step = sync.OnceValue(func() watched {
		told()
		return step()
	})
	return &state{final: whole.final, sound: whole.sound, watch: told, silence: whole.silence}
}

func (s *Sector) packLive() func() *tracking.Memory {
	if memory := s.live.memory; s.packed.at != s.now || s.packed.liveMs != s.live.timeMs {
		made := new(atomic.Pointer[parked.Slice[byte]])
		data := link(func() *parked.Slice[byte] {
			if memory() != nil {
				data, _ := memory().MarshalBinary()      // it cannot fail
				made.Store(parked.Of(bytes.Clone(data))) // which has room to spare
			}
			return made.Load()
		})
		s.packed, s.live.memory = packedMemory{s.now, s.live.timeMs, data, made}, sync.OnceValue(func() *tracking.Memory {
			data()
			return memory()
		})
	}
	data := s.packed.data
	return link(func() *tracking.Memory {
		if data() == nil {
			return nil
		}
		memory := new(tracking.Memory)
		if err := memory.UnmarshalBinary(data().Get()); err != nil {
			panic(err)
		}
		return memory
	})
}
