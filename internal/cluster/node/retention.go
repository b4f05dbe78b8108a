package node

import (
	"cmp"
	"errors"
	"time"

	"coastpic/internal/cluster/archive"
)

// Retention keeps reports and tracks for different times. A zero stands for "retention_days".
type Retention struct {
	ReportsDays float64 `json:"reports_days,omitempty"`
	TracksDays  float64 `json:"tracks_days,omitempty"`
}

func (c Config) checkRetention() error {
	switch {
	case c.RetentionDays < 0:
		return errors.New(`"retention_days" is negative: leave it out for 30 days`)
	case min(c.Retention.ReportsDays, c.Retention.TracksDays) < 0:
		return errors.New(`"retention.reports_days" or "retention.tracks_days" is negative: leave it out for "retention_days"`)
	}
	return nil
}

func (c Config) retentions() (reports, tracks time.Duration) {
	both := cmp.Or(ofDays(c.RetentionDays), archive.DefaultRetention)
	return cmp.Or(ofDays(c.Retention.ReportsDays), both), cmp.Or(ofDays(c.Retention.TracksDays), both)
}

// ofDays takes any longer time for 270 years, which is about all that a time.Duration holds.
func ofDays(days float64) time.Duration {
	const mostDays = 100_000
	return time.Duration(min(days, mostDays) * float64(24*time.Hour))
}
