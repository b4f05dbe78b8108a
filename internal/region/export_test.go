package region

import "coastpic/internal/tracking"

// Spoil changes what a resumed region remembers, as a faulty checkpoint would.
func (r *Region) Spoil(change func(*tracking.Memory)) { change(r.memory()) }
