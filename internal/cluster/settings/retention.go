package settings

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/bucket"
)

// Retention keeps reports and tracks for different times. A zero stands for "retention_days".
type Retention struct {
	ReportsDays float64 `json:"reports_days,omitempty"`
	TracksDays  float64 `json:"tracks_days,omitempty"`
}

// Archive is an S3 store for older history.
type Archive struct {
	bucket.Config
	LocalDays *float64 `json:"local_days,omitempty"` // for which the disks keep their copies too

	Bucket bucket.Bucket `json:"-"` // the one that Config names, if nil
}

// LocalFor is how long the disks keep their copies of what is in the store.
func (a *Archive) LocalFor() time.Duration {
	const defaultDays = 2
	if a == nil || a.LocalDays == nil {
		return ofDays(defaultDays)
	}
	return ofDays(*a.LocalDays)
}

// Open makes no request. It returns nil if there is no archive.
func (a *Archive) Open() (bucket.Bucket, error) {
	switch {
	case a == nil:
		return nil, nil
	case a.Bucket != nil:
		return a.Bucket, nil
	}
	return bucket.Open(a.Config)
}

func (c Node) checkRetention() error {
	switch {
	case c.RetentionDays < 0:
		return errors.New(`"retention_days" is negative: leave it out for 30 days`)
	case min(c.Retention.ReportsDays, c.Retention.TracksDays) < 0:
		return errors.New(`"retention.reports_days" or "retention.tracks_days" is negative: leave it out for "retention_days"`)
	case c.Archive == nil || c.Archive.Bucket != nil:
		return nil
	case c.Archive.LocalFor() < 0:
		return errors.New(`"archive.local_days" is negative: leave it out for 2 days`)
	}
	if err := c.Archive.Check(); err != nil {
		return fmt.Errorf(`"archive": %w`, err)
	}
	return nil
}

// Retentions returns how long reports and tracks are kept.
func (c Node) Retentions() (reports, tracks time.Duration) {
	both := cmp.Or(ofDays(c.RetentionDays), archive.DefaultRetention)
	return cmp.Or(ofDays(c.Retention.ReportsDays), both), cmp.Or(ofDays(c.Retention.TracksDays), both)
}

// ofDays takes any longer time for 270 years, which is about all that a time.Duration holds.
func ofDays(days float64) time.Duration {
	const mostDays = 100_000
	return time.Duration(min(days, mostDays) * float64(24*time.Hour))
}
