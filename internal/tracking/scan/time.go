package scan

// These are the times by which sites and transponders report, and by which their tracks end.
const (
	SecondMs = 1000
	// A site that reports every second leaves no longer gaps than this.
	SteadyGapMs = 1500
	// No site is expected to take longer than this between two reports of a track.
	SlowestScanMs = 60_000
	// A transponder sends every 30 s or sooner under way, and every 3 minutes when slow or moored (ITU-R M.1371).
	MovingBroadcastMs = 30_000
	MooredBroadcastMs = 180_000
	// A vessel is shown for this long after its last report.
	CoastMs = 10_000
	// The local tracks of a site that has fallen silent are kept this long, so that their vessels can get their ids back.
	DormantMs = 90_000

	// LongestSilenceMs is the longest that a vessel is shown after a report.
	LongestSilenceMs = 2*MooredBroadcastMs + SecondMs
	// ForgetAfterMs is the longest that anything is remembered after a report.
	ForgetAfterMs = LongestSilenceMs + DormantMs
)

// Span returns the milliseconds between two times, up to a day.
func Span(fromMs, toMs int64) int32 { return int32(min(toMs-fromMs, 86_400_000)) }
