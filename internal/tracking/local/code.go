package local

import (
	"unsafe"

	"coastpic/internal/tracking/codec"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scan"
)

// Code writes or reads a site, with its local tracks.
func (s *Site) Code(c *codec.Codec) {
	codec.Integers(c, &s.NewestMs, &s.JumpedMs, &s.Motion.FrozenUntilMs, &s.Motion.EchoMovedMs, &s.Motion.DarkMovedMs, &s.IgnoredMs, &s.ResumedMs, &s.draggedMs, &s.Responses.sinceMs)
	codec.Integers(c, &s.GapMs, &s.Motion.Stuck, &s.Motion.pause, &s.Motion.run, &s.Motion.RepeatsMs, &s.Motion.IdleMs)
	c.Flags(&s.OwnFixes, &s.Motion.EchoesStuck, &s.Motion.DarkStuck)
	c.Floats(&s.Jitter, &s.Sliding.tracks, &s.Sliding.slid)
	c.Flags(&s.Motion.HasMoved, &s.Motion.ManyMoved, &s.Motion.Frozen, &s.Probation.sharp, &s.Origin.Tracker, &s.Origin.Scripted, &s.PassesOnHung)
	c.Floats(&s.Slippage.weight, &s.Slippage.ratio, &s.Slippage.varianceM2, &s.Slippage.samples, &s.Slippage.FloorM2, &s.Slippage.Distrust)
	all, filtered := &s.Surprise.All, &s.Surprise.filtered
	c.Floats(&all.Count, &all.seen, &all.expected, &filtered.Count, &filtered.seen, &filtered.expected, &s.Surprise.accord, &s.Surprise.aligned, &s.Surprise.Factor)
	codec.Integers(c, &s.Slippage.clearS, &s.Slippage.Scans, &s.Sluggishness.scans)
	c.Floats(&s.Probation.scans, &s.Sluggishness.Tracks, &s.Sluggishness.Corrections, &s.Sluggishness.Slips)
	c.Floats(&s.Responses.tracks, &s.Responses.logSensor, &s.Responses.accord, &s.Responses.drift, &s.Responses.residual, &s.Responses.slowness)
	c.Floats(&s.Responses.firstLogStated, &s.Responses.sharpened, &s.Responses.scans)
	round := &s.Responses.circulation
	c.Floats(&round.tracks, &round.logResidual, &round.heldBack, &round.lasting, &round.size, &round.share)
	codec.List(c, &s.Read, func(scan *ScanCount) {
		codec.Integers(c, &scan.TimeMs)
		codec.Integers(c, &scan.Reports)
	})
	ahead := 4
	codec.List(c, &s.Tracks, func(t *Track) {
		if ahead++; ahead < len(s.Tracks) {
			prefetch.Value(s.Tracks[ahead].History)
			prefetch.Value(s.Tracks[ahead].Report)
		}
		t.code(c, s.NewestMs)
	})
}

func (t *Track) code(c *codec.Codec, newestMs int64) {
	if c.Reading {
		t.Report, t.History, t.Detached = new(scan.Reading), new(History), true
	}
	c.Times(newestMs, &t.TimeMs, &t.SinceMs, &t.ResumedMs, &t.UpdatedMs, &t.perhapsMeasuredMs, &t.provenMs, &t.echoMs, &t.RelabelledMs, &t.StaleUntilMs, &t.BlendedUntilMs)
	c.Times(t.TimeMs, &t.Report.SeenMs)
	CodeKey(c, &t.Key)
	CodeKey(c, &t.FormerKey)
	codec.Integers(c, &t.Seed, &t.Home)
	codec.Integers(c, &t.GapMs, &t.Vessel)
	codec.Integers(c, &t.TenureS)
	codec.Integers(c, &t.BlendedForMs, &t.HeldOn, &t.tellingLooks)
	c.Text(&t.LongLabel)
	c.Particulars(&t.Particulars)
	c.SmallFloats(&t.Offset[0], &t.Offset[1])
	c.SmallFloats(&t.Slip.SumM[0], &t.Slip.SumM[1], &t.Slip.smoothM[0], &t.Slip.smoothM[1], &t.Slip.startM, &t.Slip.runM, &t.Slip.lostS)
	c.SmallFloats(&t.Claims.SharpestM2, &t.Claims.lastMps[0], &t.Claims.lastMps[1], &t.Claims.lastS, &t.Claims.gain, &t.Claims.StiffM2, &t.Claims.Steering)
	codec.Integers(c, &t.Slip.StuckMs, &t.Slip.steadyMs, &t.Claims.unchangedMs, &t.Idleness.Corrections, &t.Idleness.forMs)
	c.SmallFloats(&t.Creep.WayM[0], &t.Creep.WayM[1], &t.Creep.FirstM[0], &t.Creep.FirstM[1], &t.Creep.Plainly)
	t.repose.code(c)
	t.Leap.Code(c)
	t.response.code(c)
	t.Copying.code(c)
	c.SmallFloats(&t.VisitedM[0], &t.VisitedM[1], &t.BackM[0], &t.BackM[1], &t.Rivals, &t.Mixing, &t.Share.Worth, &t.Share.Discount)

	r := t.Report
	c.Flags(&t.Astray, &t.Superseded, &r.HeadingDeg.Given, &r.Status.Given, &t.Slip.swayed, &t.Slides, &t.InCrowd, &t.Claims.Filtered)
	c.Flags(&t.Unmoved, &t.LivesOn, &r.ViaAIS, &t.afterGap, &t.LeftByEcho)
	c.Flags(&t.Creep.Compared, &t.Creep.Passing, &t.Asleep)
	c.Floats(&r.Lat, &r.Lon, &r.Ve, &r.Vn, &r.Existence, &r.HeadingDeg.Value)
	for k := range r.Cov {
		c.Floats(&r.Cov[k])
	}
	codec.Integers(c, &r.MMSI)
	codec.Set(c, &t.SleeperMMSI, r.MMSI)
	codec.Integers(c, &r.Status.Value, &t.Strain, &t.AwayS, &t.NewcomerS, &t.BorneOutS)
}

func (r *response) code(c *codec.Codec) {
	c.SmallFloats(&r.last[0], &r.last[1], &r.last[2], &r.last[3], &r.drift[0], &r.drift[1], &r.drift[2], &r.drift[3])
	c.SmallFloats(&r.slow[0][0], &r.slow[0][1], &r.slow[0][2], &r.slow[1][0], &r.slow[1][1], &r.slow[1][2])
	c.SmallFloats(&r.residual[0], &r.residual[1], &r.waitedS, &r.looks, &r.firstS, &r.gain, &r.lately, &r.lasting, &r.size, &r.accord)
}

// Code writes or reads a leap.
func (l *Leap) Code(c *codec.Codec) {
	c.SmallFloats(&l.WayM[0], &l.WayM[1])
	codec.Integers(c, &l.AfterMs)
	c.Flags(&l.FromFirst)
}

// CodeKey codes a key with its length in the lowest byte, which makes a short label a small number.
func CodeKey(c *codec.Codec, place *scan.Key) {
	turned := c.Number(uint64(*place<<8 | *place>>56))
	codec.Set(c, place, scan.Key(turned>>8|turned<<56))
}

func (c *copying) code(to *codec.Codec) {
	to.Shorts(unsafe.Slice(&c.Recent[0][0], 2*recentMarks))
	to.Shorts(c.tenths[:])
	codec.Integers(to, &c.Of, &c.Shadowed)
	codec.Integers(to, &c.Matches, &c.Shadowing)
	to.Flags(&c.IsNew, &c.late)
}

func (r *repose) code(c *codec.Codec) {
	c.Flags(&r.Plain, &r.Stirred, &r.Ended, &r.Overdue, &r.Dragged, &r.Sharp)
	c.SmallFloats(&r.Say, &r.ExtraM2, &r.ShiftM[0], &r.ShiftM[1])
}
