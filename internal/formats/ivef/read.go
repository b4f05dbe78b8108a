package ivef

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/tracking/gaussian"
)

const (
	holdMs = 15_000
	// Another system may time a ship by its last broadcast. Those come every 30 s under way, and every three minutes when it is slow.
	underWayHoldMs, slowHoldMs = 60_000, 200_000
	slowVessel                 = 1.6 // m/s
	// A track that nothing has measured for this long is held by a broadcast, or by nothing. A moored ship may be heard every ten minutes.
	longestUnseenMs, longestUnheardMs = 30_000, 600_000
	fastestVessel                     = 60 // m/s
	farthestSigmaM                    = 1e7

	// What a neighbour shows must be shown. Its own figure may be lower, as for any young track.
	updatedExistence, coastedExistence = 0.95, 0.7
	// A coasted track that states no accuracy has drifted for nobody knows how long.
	coastedFactor      = 3
	typicalCourseSigma = 5 // degrees
	// A track is forgotten once this many fixes of others have come. That bounds memory under a flood of new ids.
	sweepEvery = 500_000
)

// Reader reads one feed.
type Reader struct {
	fix.Omissions
	positionSigmaM, speedSigma float64

	tracks map[string]track // by label
	read   int              // counts the fixes
}

// track is what is remembered of one. A sender may name a vessel only when that changes.
type track struct {
	who    identity
	sentAs string // the label of its last fix, if it gave one
	readAt int
}

// NewReader returns a reader that falls back on some errors, in m and m/s, where a track states none.
func NewReader(positionSigmaM, speedSigma float64) *Reader {
	return &Reader{positionSigmaM: positionSigmaM, speedSigma: speedSigma, tracks: map[string]track{}}
}

// ForgetTimes does nothing, since each track states its date.
func (r *Reader) ForgetTimes() {}

// Read takes a frame of ScanFrames.
func (r *Reader) Read(frame []byte, _ int64) ([]fix.Fix, error) {
	var o object
	if found, err := decodeFrom(objectStart, frame, &o); err != nil {
		return nil, err
	} else if !found {
		return nil, checkOther(frame)
	}
	if o.TrackData == nil {
		return nil, nil
	}
	f, err := begin(o.TrackData)
	if err != nil {
		return nil, err
	}
	if f.Ends {
		delete(r.tracks, f.Label)
		return []fix.Fix{f}, nil
	}
	if len(o.TrackData.Pos) == 0 {
		r.Omit(fix.NoPosition)
		return nil, nil
	}
	if err := r.place(&f, &o); err != nil {
		return nil, fmt.Errorf("track %s %w", f.Label, err)
	}
	return r.judge(f, &o), nil
}

// checkOther is for a frame that holds no object.
func checkOther(frame []byte) error {
	m, err := readMessage(frame)
	switch status := m.Body.ServerStatus; {
	case !frameEnd.Match(frame):
		return errors.New("it is not IVEF, or an object is over 64 KiB: check --format")
	case status != nil && !status.Status:
		return fmt.Errorf("the sender says that it is not working: %q", status.Details)
	}
	return err
}

// ShowsLife reports whether a frame without a track says that its sender watches the sea. Pings and logins do not.
func ShowsLife(frame []byte) bool {
	m, _ := readMessage(frame) // a damaged one shows nothing
	return m.Body.ServerStatus != nil && m.Body.ServerStatus.Status
}

// HasObject reports whether a frame tells of a target, soundly or not.
func HasObject(frame []byte) bool { return objectStart.Match(frame) }

// begin returns a fix with its label and time.
func begin(t *trackData) (f fix.Fix, err error) {
	const longestLabel = 200
	f.Label, f.HoldMs, f.Ends, f.Coasting = t.SourceName+"."+t.ID, holdMs, t.TrackStatus == dropped, t.TrackStatus == coasted
	if t.ID == "" || len(f.Label) > longestLabel {
		return f, errors.New("a track has no Id, or its Id and SourceName are too long")
	}
	f.Existence = updatedExistence
	if f.Coasting {
		f.Existence = coastedExistence
	}
	f.TimeMs, err = parseTime(t.UpdateTime)
	f.SentMs = f.TimeMs
	return f, err
}

// parseTime takes a time without a zone for UTC, which the format prescribes.
func parseTime(text string) (ms int64, err error) {
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		if at, err = time.Parse("2006-01-02T15:04:05", text); err != nil {
			return 0, fmt.Errorf("%.40q is no time of the form %s", text, timeLayout)
		}
	}
	return at.UnixMilli(), nil
}

// place gives a fix its state, and the time since it was measured.
func (r *Reader) place(f *fix.Fix, o *object) error {
	if exact := o.tagged(stateKey); exact != "" {
		numbers := []any{&f.Lat, &f.Lon, &f.Ve, &f.Vn}
		for i := range f.Cov {
			numbers = append(numbers, &f.Cov[i])
		}
		_, err := fmt.Sscan(exact, numbers...)
		seenMs, timeErr := parseTime(o.tagged(seenKey))
		if err := cmp.Or(err, timeErr); err != nil {
			return fmt.Errorf("has a damaged tagged item: %w", err)
		}
		f.UnseenMs, f.Coasting = max(0, f.TimeMs-seenMs), false
	} else {
		r.assess(f, o.TrackData)
	}
	sound := (*gaussian.Matrix)(&f.Cov).PositiveDefinite() && slices.Max(f.Cov[:]) < farthestSigmaM*farthestSigmaM
	switch {
	case !(math.Abs(f.Lat) <= 90 && math.Abs(f.Lon) <= 180):
		return fmt.Errorf("is at %.4f, %.4f, which is not on the Earth", f.Lat, f.Lon)
	case !sound || math.IsNaN(f.Ve+f.Vn):
		return errors.New("states a motion or an accuracy that cannot be")
	}
	return nil
}

// assess is for another system's track. The format has no cross terms, so what is missing is taken at its worst.
func (r *Reader) assess(f *fix.Fix, t *trackData) {
	const roundingM, roundingMps = 1, 0.05
	at, sigmaM := t.Pos[0], r.positionSigmaM
	f.Lat, f.Lon = at.Lat.orNaN(), at.Long.orNaN()
	if f.Coasting {
		sigmaM *= coastedFactor
	}
	if at.EstAccLat > 0 && at.EstAccLong > 0 { // √2 covers an ellipse at any slant
		f.AddPositionError(0, math.Sqrt2*float64(at.EstAccLat)+roundingM, math.Sqrt2*float64(at.EstAccLong)+roundingM)
	} else {
		f.AddPositionError(0, sigmaM, sigmaM)
	}
	sigma, courseSigma := r.speedSigma, float64(typicalCourseSigma)
	if t.EstAccSOG > 0 && t.EstAccCOG > 0 {
		sigma, courseSigma = math.Sqrt2*float64(t.EstAccSOG)+roundingMps, math.Sqrt2*float64(t.EstAccCOG)
	}
	f.SetMotion(t.SOG.orNaN(), t.COG.orNaN(), sigma, courseSigma)
	f.AllowForAnyCorrelation()
}

// judge names a fix, and says how far it is to be believed. A track that may be our own, or that no radar holds, is hearsay:
// the cluster shows it only where nothing else has the vessel.
func (r *Reader) judge(f fix.Fix, o *object) (fixes []fix.Fix) {
	flags := strings.Fields(o.tagged(flagsKey))
	flagged := func(names ...string) bool {
		return slices.ContainsFunc(flags, func(flag string) bool { return slices.Contains(names, flag) })
	}
	before := r.tracks[f.Label]
	now := track{who: before.who.after(o)}
	describe(&f, o.TrackData, now.who)
	mayBeOurs := flagged(returnedFlag) && !flagged(ownCallFlag)
	if mayBeOurs && (!api.IsBeacon(f.MMSI) || api.AsksForHelp(f.MMSI, f.Status)) { // or two coasts would keep up a call that has ended
		f.Status = api.Optional[uint8]{}
	}
	calls := api.AsksForHelp(f.MMSI, f.Status) && !mayBeOurs
	speed := math.Hypot(f.Ve, f.Vn)
	if speed > fastestVessel {
		if !calls && !api.IsBeacon(f.MMSI) {
			r.Omit(fix.Aircraft)
			return nil
		}
		f.Ve, f.Vn = 0, 0 // it may be AIS's "not available"
		f.AddVelocityError(0, speed, speed)
	}
	if f.MMSI != 0 && o.tagged(seenKey) == "" {
		if f.HoldMs = underWayHoldMs; speed < slowVessel {
			f.HoldMs = slowHoldMs
		}
	}
	// Each coast would otherwise coast on what the other has coasted.
	unmeasured := f.UnseenMs > longestUnheardMs || f.UnseenMs > longestUnseenMs && f.MMSI == 0 || flagged(returnedFlag) && flagged("coasting")
	f.OnlyCalls = calls && (unmeasured || flagged("manual", onlyCallFlag)) // an operator's word is no evidence there either
	f.PassedOn = o.tagged(idKey) != ""
	if !unmeasured && !f.OnlyCalls {
		now.sentAs = f.Label
		if !calls && (f.UnseenMs > longestUnseenMs || flagged(returnedFlag, "unconfirmed", "manual", "remote")) {
			now.sentAs = api.ViaAIS + f.Label
		}
	}
	r.remember(f.Label, now)
	if before.sentAs != "" && before.sentAs != now.sentAs { // just before, since the end of a label also ends any hearsay of it
		fixes = append(fixes, fix.Fix{Report: api.Report{Label: before.sentAs}, TimeMs: f.TimeMs - 1, SentMs: f.SentMs, HoldMs: holdMs, Ends: true})
	}
	if f.OnlyCalls {
		return append(fixes, f)
	}
	if unmeasured {
		r.Omit(fix.Unmeasured)
		return fixes
	}
	f.Label = now.sentAs
	return append(fixes, f)
}

func describe(f *fix.Fix, t *trackData, who identity) {
	const longestM, longestText = 1000, 42
	metres := func(d decimal) uint32 {
		if d > 0 && d <= longestM {
			return uint32(math.Round(float64(d)))
		}
		return 0
	}
	name := who.name()
	p := api.Particulars{IMO: uint32(name.IMO), LengthM: cmp.Or(metres(t.Length), metres(who.built.Length)), BeamM: cmp.Or(metres(t.Width), metres(who.built.Width))}
	p.Name, p.CallSign = fmt.Sprintf("%.*s", longestText, name.Name), fmt.Sprintf("%.*s", longestText, name.Callsign)
	if f.MMSI = uint32(name.MMSI); p != (api.Particulars{}) {
		f.Particulars = &p
	}
	if heading := t.Heading.orNaN(); heading >= 0 && heading <= 360 {
		f.HeadingDeg = api.Some(math.Mod(heading, 360))
	}
	for _, status := range t.NavStatus {
		// Many senders say "undefined" of every echo, and a track with a status counts as broadcasting.
		known := status.Value < undefined || status.Value == undefined && api.IsBeacon(f.MMSI)
		if known && (!f.Status.Given || !api.AsksForHelp(f.MMSI, f.Status)) {
			f.Status = api.Some(asAIS(status.Value))
		}
	}
}

// asAIS gives the format's "in distress", for which AIS has no status, that of an active beacon.
func asAIS(status uint8) uint8 {
	if status == inDistress {
		return activeBeacon
	}
	return status
}

func (r *Reader) remember(label string, t track) {
	if r.read++; r.read%sweepEvery == 0 { // by a count, so that one track with a wrong time makes none be forgotten
		maps.DeleteFunc(r.tracks, func(_ string, old track) bool { return r.read-old.readAt > sweepEvery })
	}
	t.readAt = r.read
	r.tracks[label] = t
}
