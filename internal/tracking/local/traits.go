package local

// Traits is what a site's pooled figures come to. They are the same for all its tracks, so a step works them out once.
type Traits struct {
	Site *Site
	LoopSigns
	UsualLag, YoungLag, Lagging, Multiplying float64
	MayBlend, MayHideLoop                    float64
	Distrust, Caught                         float64
	// These are how surely it is a filter: by its single corrections, and by how echoes shake its tracks.
	Filtering, Shaken float64
	DoubtOfFollowing  float64
	Understating      float64 // about the factor by which its variances are widened
	MayLoop           bool    // it shows some sign of a loop that multiplies
	Corrected         bool    // its reports are inflated or shifted
	Plain             bool    // nothing widens its reports
}
