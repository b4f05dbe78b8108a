package calls

import (
	"fmt"

	"coastpic/api"
)

// Doubt returns the sentence which says that the call came from a quarantined site.
func (c Call) Doubt() string { return "That came from " + c.Site + quarantinedWords }

// Words says what a call tells, of a caller with a name, at a time.
func (c Call) Words(name string, rank api.Rank, tracked bool, nowMs int64) string {
	var text string
	switch kind := c.ImpliedKind(); {
	case kind == api.CancelCall:
		text = name + " says that its call for help is cancelled"
	case isBeacon(c.MMSI):
		text = beacons[c.MMSI/1_000_000] + " is active, MMSI " + FormatMMSI(c.MMSI)
	case kind == api.DSCCall:
		text = name + " calls for help by DSC"
	case kind == api.TextCall:
		text = name + " calls for help"
	case kind == api.AgroundCall && rank == api.Caution && !tracked: // so its past is not known
		text = name + " broadcasts that it is aground, though under way"
	case kind == api.AgroundCall && rank == api.Caution:
		text = name + " has said that it is aground ever since it was first heard, though under way. Its status is probably set wrong"
	case kind == api.AgroundCall:
		text = name + " broadcasts that it is aground"
	case kind == api.AdriftCall:
		text = name + " broadcasts that it is no longer under command"
	default:
		text = name + " broadcasts that it is in distress"
	}
	if c.Text != "" {
		text += `: "` + c.Text + `"`
	}
	if minutes := (nowMs - c.TimeMs) / 60_000; minutes > 0 {
		text += fmt.Sprintf(". It was heard %d min ago", minutes)
	}
	return text + "."
}
