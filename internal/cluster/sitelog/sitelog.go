// Package sitelog sums up samples of the sites' states by day, in a small file for each. It is one node's observation,
// and no function of the log: a site's delay and its refused scans are in none.
package sitelog

import (
	"encoding/json"
	"errors"
	"maps"
	"path/filepath"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/wholefile"
	"coastpic/internal/sleep"
)

// Each sample stands for SampleEvery, and a day is kept for KeptDays.
const (
	SampleEvery = 5 * time.Second
	KeptDays    = 400
	DayMs       = 86_400_000
)

const sampleS = int64(SampleEvery / time.Second)

// Sample is how one site stands.
type Sample struct {
	State   string
	DelayMs int64
	Audit   api.SiteAudit
}

// Log is a node's. It needs only its Dir, and is safe for concurrent use.
type Log struct {
	Dir string

	mu    sleep.Mutex
	dayMs int64
	today map[string]api.SiteDay
}

func fileName(dayMs int64) string { return time.UnixMilli(dayMs).UTC().Format(time.DateOnly) + ".json" }

// read takes a file that is missing or damaged for an empty one. Other nodes have theirs.
func (l *Log) read(dayMs int64) (sites map[string]api.SiteDay) {
	if text, err := disk.ReadFile(filepath.Join(l.Dir, fileName(dayMs))); err != nil || json.Unmarshal(text, &sites) != nil || sites == nil {
		return map[string]api.SiteDay{}
	}
	return sites
}

// Add takes a sample of each site. An error is of saving the day before.
func (l *Log) Add(nowMs int64, samples map[string]Sample) (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if dayMs := nowMs / DayMs * DayMs; dayMs != l.dayMs || l.today == nil {
		err = errors.Join(l.save(), l.expire())
		l.dayMs, l.today = dayMs, l.read(dayMs)
	}
	for site, sample := range samples {
		l.today[site] = with(l.today[site], sample)
	}
	return err
}

func with(day api.SiteDay, s Sample) api.SiteDay {
	if day.Seconds == nil {
		day.Seconds = map[string]int64{}
	}
	if day.Seconds[s.State] += sampleS; s.State == "ok" || s.State == "suspect" {
		share := float64(sampleS) / float64(day.Seconds["ok"]+day.Seconds["suspect"])
		day.DelayMs += share * (float64(s.DelayMs) - day.DelayMs)
		day.BearingOffsetDeg += share * (s.Audit.BearingOffsetDeg - day.BearingOffsetDeg)
		day.RangeOffsetM += share * (s.Audit.RangeOffsetM - day.RangeOffsetM)
		day.ClockOffsetMs += share * (s.Audit.ClockOffsetMs - day.ClockOffsetMs)
	}
	return day
}

// Save writes today's file.
func (l *Log) Save() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.save()
}

func (l *Log) save() error {
	if len(l.today) == 0 {
		return nil
	}
	text, err := json.Marshal(l.today)
	if err != nil {
		return err
	}
	return wholefile.Write(filepath.Join(l.Dir, fileName(l.dayMs)), text)
}

// expire goes by the number of files, so that a clock which leaps ahead removes none.
func (l *Log) expire() (err error) {
	files, _ := disk.ReadDir(l.Dir) // there may be no folder yet
	for _, file := range files[:max(0, len(files)-KeptDays)] {
		err = errors.Join(err, disk.Remove(filepath.Join(l.Dir, file.Name())))
	}
	return err
}

// Days returns a site's, for each day that has a part of some range.
func (l *Log) Days(site string, fromMs, toMs int64) (days []api.SiteDay) {
	l.mu.Lock()
	todayMs, today := l.dayMs, l.today[site]
	today.Seconds = maps.Clone(today.Seconds)
	l.mu.Unlock()
	for dayMs := max(fromMs, toMs-KeptDays*DayMs) / DayMs * DayMs; dayMs <= toMs; dayMs += DayMs {
		day := today
		if dayMs != todayMs {
			day = l.read(dayMs)[site]
		}
		day.DayMs = dayMs
		days = append(days, day)
	}
	return days
}

func sampledS(day api.SiteDay) (total int64) {
	for _, seconds := range day.Seconds {
		total += seconds
	}
	return total
}

// Fullest takes each of several nodes' Days from the node that has sampled most of it. It begins with the first that any has.
func Fullest(byNode [][]api.SiteDay, nowMs int64) []api.SiteDay {
	days := []api.SiteDay{}
	for i, day := range byNode[0] {
		for _, other := range byNode {
			if i < len(other) && sampledS(other[i]) > sampledS(day) {
				day = other[i]
			}
		}
		seconds := map[string]int64{"ok": 0, "silent": 0, "suspect": 0, "quarantined": 0, "unknown": max(0, min(nowMs-day.DayMs, DayMs)/1000-sampledS(day))}
		if maps.Copy(seconds, day.Seconds); len(days) > 0 || sampledS(day) > 0 {
			day.Seconds = seconds
			days = append(days, day)
		}
	}
	return days
}
