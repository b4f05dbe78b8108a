package ais

import (
	"cmp"
	"regexp"

	"coastpic/api"
	"coastpic/internal/formats/nmea"
)

// Navigational statuses. A beacon under test gives the last.
const agroundStatus, activeStatus, undefinedStatus = 6, 14, 15

// CallsForHelp reports whether a navigational status does.
func CallsForHelp(status api.Optional[uint8]) bool {
	return status.Given && (status.Value == agroundStatus || status.Value == activeStatus)
}

// IsCall reports whether a line is the position of a distress beacon, or of a vessel that calls for help.
func IsCall(line []byte) bool {
	s, err := nmea.Parse(line)
	if err != nil || s.Type != "VDM" && s.Type != "VDO" || s.Field(1) != "1" {
		return false
	}
	message, err := unarmour(s.Field(4), 0)
	if wanted, _ := message.wanted(false); err != nil || !wanted {
		return false
	}
	p, known := message.position()
	return known && (isBeacon(message.mmsi()) || CallsForHelp(p.status))
}

// Listener finds the calls for help in a feed. It asks less of a message than a [Reader] does: a call needs no position and no time.
type Listener struct {
	assembler nmea.Assembler
	nextMs    int64 // from a $PGHP, for the message that follows it
	// A text has no position, and its sender may have no track. These are the senders' last, since Forget was called and before that.
	positions [2]map[uint32][2]float64
}

// Forget drops the positions that were heard before it was last called.
func (l *Listener) Forget() { l.positions = [2]map[uint32][2]float64{nil, l.positions[0]} }

// located notes the position in any message, and gives a text its sender's last.
func (l *Listener) located(call api.Call, found bool) (api.Call, bool) {
	if l.positions[0] == nil {
		l.positions[0] = map[uint32][2]float64{}
	}
	if call.Located() && call.MMSI != 0 {
		l.positions[0][call.MMSI] = [2]float64{call.Lat.Value, call.Lon.Value}
	}
	for _, positions := range l.positions {
		if at, known := positions[call.MMSI]; known && call.Kind == api.TextCall && !call.Located() {
			call.Lat, call.Lon = api.Some(at[0]), api.Some(at[1])
		}
	}
	return call, found
}

// HeardMs returns the time at which a network says that it received a sentence, or 0. Call it once for each sentence of the feed.
func (l *Listener) HeardMs(s *nmea.Sentence) int64 {
	announcedMs := l.nextMs
	if l.nextMs = 0; isGatehouseTime(s) {
		l.nextMs, _ = gatehouseMs(s) // a wrong time must not hide a call
	}
	stampedMs, _ := s.ReceivedMs()
	return cmp.Or(stampedMs, announcedMs)
}

// Hear returns the call in a sentence, without its time. The first part of a long text is read at once, since the rest may never come.
func (l *Listener) Hear(s *nmea.Sentence) (call api.Call, found bool) {
	if s.Type != "VDM" && s.Type != "VDO" {
		return call, false
	}
	if message, _, err := l.assembler.Add(s, 0); message != nil && err == nil {
		return l.located(bits{*message}.call())
	}
	if part, err := unarmour(s.Field(4), 0); err == nil && s.Field(1) == "1" {
		return l.located(part.call())
	}
	return call, false
}

var (
	distressWords = regexp.MustCompile(`MAY[ -]?DAY|\b(PAN[ -]?PAN|S\.?O\.?S|IN DISTRESS|SINKING|OVER ?BOARD|ABANDON(ING)? (SHIP|VESSEL)|ON FIRE|` +
		`FIRE (ON ?BOARD|ABOARD|IN)|(ENGINE ?ROOM|CARGO) FIRE|EXPLOSION|FLOOD(ING|ED)|TAKING (ON |IN )?WATER|CAPSIZ(ED|ING)|LISTING|(HAVE|HAS) COLLIDED|(IN )?COLLISION WITH|` +
		`(AM|ARE|RUN|RAN) (AGROUND|ADRIFT)|DISABLED AND ADRIFT|PIRA(CY|TES)|ARMED ROBBERY|UNDER ATTACK|MEDICAL EMERGENCY|(PERSONS?|PEOPLE|MAN|MEN|CREW) IN (THE )?WATER|` +
		`(NEEDS?|REQUIRES?|REQUEST(S|ING)?) (IMMEDIATE |URGENT |MEDICAL )*(HELP|ASSISTANCE)|(IMMEDIATE|URGENT) (HELP|ASSISTANCE)|(PLEASE|SEND) HELP|(SART|MOB|EPIRB) ACTIVE)\b|^(DISTRESS|HELP|MOB|FIRE)\b`)
	// What a beacon says when it is tested, or switched off (IEC 61097-14).
	standDownWords = regexp.MustCompile(`\b(TEST|OFF)\b`)
	cancelWords    = regexp.MustCompile(`\bCANCEL(L?ED)?\b`)
)

func (b bits) call() (call api.Call, found bool) {
	if b.Length < headerBits {
		return call, false
	}
	call = api.Call{Kind: api.BeaconCall, MMSI: b.mmsi()}
	if start, isText := textStarts[b.kind()]; isText {
		if call.Text = b.Text(start, (b.Length-start)/6); isBeacon(call.MMSI) {
			if cancelWords.MatchString(call.Text) {
				call.Kind = api.CancelCall
			}
			return call, !standDownWords.MatchString(call.Text)
		}
		call.Kind = api.TextCall
		return call, distressWords.MatchString(call.Text)
	}
	if b.Length < neededBits[b.kind()] || !b.hasPosition() {
		return call, false
	}
	p, known := b.position()
	if known {
		call.Lat, call.Lon = api.Some(p.lat), api.Some(p.lon)
	}
	return call, p.status.Value == activeStatus || isBeacon(call.MMSI) && p.status.Value != undefinedStatus
}
