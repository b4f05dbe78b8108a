package site

import "time"

const (
	// A feed that has shown no sign of its sensor for this long gets no empty scans, so the cluster shows the site as silent.
	quietAfter = time.Minute
	// Each refusal since the last usable target withholds empty scans for this much longer. So a line that is spoiled by
	// noise does not make a site silent, and a target that is refused each time that it comes does.
	doubtPerRefusal = 5 * time.Second
	// A target that cannot be reported is taken to be there for this long, unless one that can be shows that the sensor is understood.
	// A transponder at anchor speaks every three minutes, and is not always heard.
	missedFor = 10 * time.Minute
)

// sign is what one frame shows of its sensor. The graver come last.
type sign int

const (
	noSign  sign = iota // it is of some other equipment
	beating             // it is sound, and tells of no target
	seeing              // it tells of a target that can be reported
	refused             // it cannot be used, and may have told of a target
	spoiled             // it names a target, and is damaged
	missed              // it is sound, and tells of a target that cannot be reported
)

func (s sign) isRefusal() bool { return s == refused || s == spoiled || s == missed }

// vigil decides whether the agent may send an empty scan. That is evidence that the sea is empty, and counts against other
// sites' vessels, so it takes a sensor that is working and is understood.
type vigil struct {
	soundAt, refusedAt  time.Time
	spoiledAt, missedAt time.Time // since the last usable target
	refusals            int
}

func (v *vigil) note(s sign, now time.Time) {
	if s == seeing || now.Sub(v.refusedAt) >= quietAfter {
		v.refusals = 0
	}
	switch s {
	case seeing:
		v.soundAt, v.spoiledAt, v.missedAt = now, time.Time{}, time.Time{}
	case beating:
		v.soundAt = now
	case spoiled:
		if now.Sub(v.spoiledAt) < missedFor { // once may be noise
			v.missedAt = now
		}
		v.spoiledAt = now
	case missed:
		v.missedAt = now
	case refused, noSign:
	}
	if s.isRefusal() {
		v.refusedAt = now
		v.refusals = min(v.refusals+1, int(quietAfter/doubtPerRefusal))
	}
}

func (v *vigil) watching(now time.Time) bool {
	doubted := v.refusals > 0 && now.Sub(v.refusedAt) < time.Duration(v.refusals)*doubtPerRefusal
	return now.Sub(v.soundAt) < quietAfter && !doubted && now.Sub(v.missedAt) >= missedFor
}
