package clock

import (
	"errors"
	"fmt"
	"time"
)

// The wall clocks may share one time service, and so be wrong together. A stamp cannot be taken back, and a log
// stands still while it is ahead. So a leap is held until something else bears it out: the times in the sites' scans, or an administrator.
const (
	// longestStep is followed without that. Reports bear as much, since they have 10 s to arrive.
	longestStep = 5 * time.Second
	// After longestStepBack, a prompt scan is not yet from the future.
	longestStepBack = earlyBy - Tolerance
	// longestStop is the same for a cluster whose machines have all been off, and so have counted no time.
	longestStop = time.Minute

	// A leap must last for settlesIn, as the sites may share the time service too.
	settlesIn = 5 * time.Second
	// Every clock also leaps after a standstill. For at least opposedAfter, scans of the old time may be those that waited it out.
	opposedAfter = time.Second
	// A scan bears a time out if it is at most lateBy before it, or earlyBy after. It counts for testimonyLasts.
	lateBy, earlyBy, testimonyLasts = 10 * time.Second, 2 * time.Second, 10 * time.Second

	// A cluster that has been off for up to longestOutage must resume even if no site can reach it. So it believes
	// its clocks once no site has contradicted them for quietFor, or for disputedFor if one of its own does.
	// So does one whose clocks are set back, since every moment that it holds a fast time puts its logs further ahead.
	longestOutage         = 30 * 24 * time.Hour
	quietFor, disputedFor = 20 * time.Second, 10 * time.Minute
)

// ErrMayBeLate is for a scan that is timely by the cluster's time, and late by that to which every clock has leapt.
var ErrMayBeLate = errors.New("the nodes' clocks have leapt ahead, and the scan is late if they are right: send it again, and the next scans too")

// leap is a time that a majority of the wall clocks show, and that the clock has not followed.
type leap struct {
	from, to          time.Duration // offsets
	disputed          bool          // by a wall clock
	since, quietSince time.Duration // by Elapsed
	sites             map[string]sighting
	opposed           bool // some site has gone on with the old time
	favoured          bool // by most sites, just now
	confirmed         bool
}

// sighting is a site's newest scan.
type sighting struct {
	timeMs   int64
	at       time.Duration // by Elapsed
	bearsOut bool
}

// Testimony names the sites whose scans have lately borne a leap out, and those whose scans have not.
type Testimony struct{ Agreeing, Objecting []string }

func (l *leap) isTo(offset time.Duration) bool {
	return l != nil && (l.to-offset).Abs() <= longestStep && l.back() == (offset < l.from)
}

func (l *leap) back() bool { return l.to < l.from }

func (l *leap) explain() error {
	side := "ahead of"
	if l.back() {
		side = "behind"
	}
	return fmt.Errorf("most of the nodes' clocks are %v %s the time that the cluster has kept, which follows them once the sites' scans agree: "+
		"if they are wrong, set them right, and if they are right, you may also run `coastpic confirm-time`", (l.to - l.from).Abs().Round(time.Second), side)
}

// Leap returns how far most wall clocks are ahead of a clock that has not followed them, or 0 if they are behind it.
// The error says what to do, and is nil unless a leap is held.
func (c *Clock) Leap() (time.Duration, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leap == nil {
		return 0, nil
	}
	return max(0, c.leap.to-c.leap.from), c.leap.explain()
}

// Doubt returns how far the clock may be behind: by a leap that is held, or by one of this machine's that the voters have yet to be asked about.
func (c *Clock) Doubt() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leap != nil {
		return max(0, c.leap.to-c.leap.from)
	}
	return c.unaskedLeap()
}

func (c *Clock) unaskedLeap() time.Duration {
	if own := c.ownOffset(); c.set && own-max(c.compared, c.offset) > Tolerance {
		return own - c.offset
	}
	return 0
}

// Witness notes the time in a site's scan. It returns an error if the scan's verdict depends on a leap that is held.
func (c *Clock) Witness(site string, timeMs int64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	l, now := c.leap, c.Elapsed()
	after := func(offset time.Duration) bool { return timeMs > (now + offset).Milliseconds() }
	if l == nil {
		if ahead := c.unaskedLeap(); ahead > longestStep && after(c.offset-lateBy) && !after(c.offset+ahead-lateBy) {
			return ErrMayBeLate
		}
		return nil
	}
	tooEarly := after(l.to + earlyBy)
	needsLeap := after(l.from+earlyBy) && !tooEarly
	lateByLeap := !needsLeap && after(l.from-lateBy) && !after(l.to-lateBy)
	l.opposed = l.opposed || lateByLeap && now-l.since >= opposedAfter && l.isNew(site, timeMs)
	switch {
	case l.back() && !tooEarly && after(l.from-lateBy): // it may only be late, and so fits both times
	case l.back() && c.set && after(l.from+earlyBy): // it fits neither. After a stop, though, the true time is later than both
	case l.back():
		l.sight(site, sighting{timeMs, now, !tooEarly})
	case tooEarly:
		return nil
	case !needsLeap && after(l.to-lateBy) && (!l.disputed || l.to-l.from <= longestStep):
		// It fits both too, and so counts only against a leap that could do harm, and that some clock disputes.
	default:
		l.sight(site, sighting{timeMs, now, needsLeap && after(l.to-lateBy)})
	}
	if needsLeap || !c.set {
		return l.explain()
	}
	if lateByLeap && !l.disputed && (l.favoured || !l.opposed) {
		return ErrMayBeLate
	}
	return nil
}

// isNew reports whether a scan is later than its site's last, or too late to have been made before the leap.
func (l *leap) isNew(site string, timeMs int64) bool {
	last, seen := l.sites[site]
	return seen && timeMs > last.timeMs || timeMs > (l.since+l.from+opposedAfter).Milliseconds()
}

// sight passes over an old scan that is sent again and again: that is a backlog, and tells nothing of the present.
// But in a leap back, a site that has long sent nothing newer has been set back too.
func (l *leap) sight(site string, s sighting) {
	last := l.sites[site]
	if s.timeMs > last.timeMs || l.back() && s.timeMs < last.timeMs && s.at-last.at > testimonyLasts {
		l.sites[site] = s
	}
}

// Testimony is that of the scans that have come to this node.
func (c *Clock) Testimony() (t Testimony) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leap == nil {
		return t
	}
	for site, s := range c.leap.sites {
		switch {
		case c.Elapsed()-s.at > testimonyLasts:
		case s.bearsOut:
			t.Agreeing = append(t.Agreeing, site)
		default:
			t.Objecting = append(t.Objecting, site)
		}
	}
	return t
}

// tally counts each site once, however many nodes it has tried. One that has said both objects.
func tally(testimonies []Testimony) (agreeing, objecting int) {
	all, objectors := map[string]bool{}, map[string]bool{}
	for _, t := range testimonies {
		for _, site := range t.Agreeing {
			all[site] = true
		}
		for _, site := range t.Objecting {
			all[site], objectors[site] = true, true
		}
	}
	return len(all) - len(objectors), len(objectors)
}

// Weigh takes the testimony of each node, and confirms a leap that most sites bear out.
func (c *Clock) Weigh(testimonies ...Testimony) {
	agreeing, objecting := tally(testimonies)
	c.mu.Lock()
	defer c.mu.Unlock()
	l, now := c.leap, c.Elapsed()
	if l == nil {
		return
	}
	if objecting > 0 {
		l.quietSince = now
	}
	wait := quietFor
	if l.disputed {
		wait = disputedFor
	}
	l.favoured = agreeing > objecting
	borneOut := l.favoured && now-l.since >= settlesIn
	unopposed := (!c.set || l.back()) && l.to-l.from <= longestOutage && now-l.quietSince >= wait
	l.confirmed = l.confirmed || borneOut || unopposed
}

// Adjourn begins the wait for testimony anew. A node that is cut off cannot know what most sites say.
func (c *Clock) Adjourn() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leap != nil {
		c.leap.since, c.leap.quietSince = c.Elapsed(), c.Elapsed()
	}
}

// Confirm lets the next Adjust follow the leap that is held now, if there is one.
func (c *Clock) Confirm() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leap != nil {
		c.leap.confirmed = true
	}
}
