package load

import (
	"time"

	"coastpic/internal/trial/scenario"
)

// Harden makes a run the hard load: all that outside users may fairly ask of a cluster, at once. The nodes
// should also be 15 ms apart, which is up to whoever places them.
func (o *Options) Harden() {
	o.Scenario = Busier(o.Scenario)
	o.PlainTimeout, o.FarSites, o.JSONFinals = 2*time.Second, true, true
	o.Consoles.Whole, o.Consoles.Revisions = 3, 3
}

// Busier returns a scenario as the hard load runs it, with a tenth more vessels. Its coast file is the same.
func Busier(s scenario.Scenario) scenario.Scenario {
	s.Strait.Vessels += s.Strait.Vessels / 10
	s.Fleet.Vessels += s.Fleet.Vessels / 10
	return s
}
