package sector

import (
	"cmp"
	"fmt"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/marks"
)

const (
	// receiptsKept is for how many acts a repeat is recognised.
	receiptsKept = 4096
	// MostActIDBytes bounds the id of an act.
	MostActIDBytes = 256
)

// Receipt is a sector's answer to an act.
type Receipt struct {
	ID       string      `json:"id"`
	Verdict  api.Verdict `json:"verdict"` // accepted, duplicate or invalid; or retry, for a copy out of its turn
	EffectMs int64       `json:"effect_ms,omitempty"`
	Reason   string      `json:"reason,omitempty"` // why it is invalid
	// Request and Credential are the act's. Taken means that it is invalid because its id is another request's.
	Request    string `json:"request,omitempty"`
	Credential string `json:"credential,omitempty"`
	Taken      bool   `json:"taken,omitempty"`
	Copied     int64  `json:"copied,omitempty"` // for a copy of the directory's entry: the number of the last that the sector has
}

// Act returns as much of its act as a receipt has.
func (r Receipt) Act() *api.Act {
	return &api.Act{ID: r.ID, Request: r.Request, Credential: r.Credential}
}

// KeyTaken is the reason of a receipt that is Taken.
const KeyTaken = "its id, or Idempotency-Key, was used for another request: give each its own, such as a UUID"

// receipts are those of the newest acts that were accepted, or copied and refused.
// Checkpoints share the list, so it is only appended to or shortened.
type receipts []Receipt

func (all receipts) find(id string) (Receipt, bool) {
	if at := slices.IndexFunc(all, func(r Receipt) bool { return r.ID == id }); at >= 0 {
		return all[at], true
	}
	return Receipt{}, false
}

// Receipt returns that of an act which was accepted before a cut that is Watched, if a repeat of it would be recognised.
func (c *Cut) Receipt(id string) (Receipt, bool) { return c.receipts.find(id) }

func (all receipts) with(r Receipt) receipts { return append(all[max(0, len(all)+1-receiptsKept):], r) }

func (s *Sector) takeAct(act *api.Act) *Receipt {
	switch first, repeated := s.receipts.find(act.ID); {
	case act.Entry != nil:
		return new(s.takeEntry(*act))
	case repeated && !act.Retries(first.Act()):
		return &Receipt{ID: act.ID, Verdict: api.Invalid, Taken: true, Reason: KeyTaken}
	case repeated:
		return &Receipt{ID: act.ID, Verdict: api.Duplicate, EffectMs: first.EffectMs}
	}
	receipt := s.judgeAct(act)
	if receipt.Verdict == api.Accepted {
		s.receipts = s.receipts.with(receipt)
	}
	return &receipt
}

func (s *Sector) judgeAct(act *api.Act) Receipt {
	effectMs, err := s.perform(act)
	if err != nil {
		return Receipt{ID: act.ID, Verdict: api.Invalid, Reason: err.Error(), Request: act.Request}
	}
	return Receipt{ID: act.ID, Verdict: api.Accepted, EffectMs: effectMs, Request: act.Request, Credential: act.Credential}
}

// perform changes nothing if it returns an error.
func (s *Sector) perform(act *api.Act) (effectMs int64, err error) {
	if act.ID == "" || len(act.ID) > MostActIDBytes {
		return 0, fmt.Errorf(`the act's "id" must have 1 to %d bytes`, MostActIDBytes)
	}
	if act.EffectMs < 0 || act.EffectMs >= maxTimeMs {
		return 0, fmt.Errorf("effect_ms is %d: give Unix milliseconds, or leave it out", act.EffectMs)
	}
	if slices.Contains(operations, act.Kind) {
		return s.operate(*act)
	}
	if effectMs, err = s.administer(act); err == nil {
		s.noteChange(*act, effectMs)
	}
	return effectMs, err
}

var operations = append([]api.ActKind{api.PutZone, api.RemoveZone, api.Acknowledge, api.PutNote, api.Merge, api.Split, api.Undo}, marks.Kinds...)

// ForEverySector reports whether an act is logged in every sector. What an operator does is, since a vessel may sail anywhere.
func ForEverySector(act *api.Act) bool {
	return slices.Contains(operations, act.Kind) || act.Kind == api.SetLimits && act.SiteID == ""
}

func (s *Sector) administer(act *api.Act) (effectMs int64, err error) {
	switch act.Kind {
	case api.PutSite:
		return s.putSite(act)
	case api.RemoveSite, api.Quarantine, api.Release:
		return s.changeStanding(act)
	case api.SetLimits:
		return s.setLimits(act)
	case api.Divide:
		return s.agreeToDivide(act)
	case api.Skip:
		return s.skip(), nil
	default:
		return 0, fmt.Errorf("no act is of the kind %.40q", act.Kind)
	}
}

// effectOf returns the first second whose steps see an act: the one that it asks for, or else a usual one.
// Like a late report, it can change a second that is still open, but never one that is final.
func (s *Sector) effectOf(act *api.Act, usualMs int64) int64 {
	return max(cmp.Or(secondOf(act.EffectMs), usualMs), lastFinalMs(s.now.ClockMs)+1000)
}

// nextSecondMs is the usual second of effect. No picture of it has been cut.
func (s *Sector) nextSecondMs() int64 { return s.now.ClockMs/1000*1000 + 1000 }

func (s *Sector) putSite(act *api.Act) (effectMs int64, err error) {
	if act.Site == nil {
		return 0, fmt.Errorf(`a %s act needs a "site"`, act.Kind)
	}
	site := coast.SiteFrom(*act.Site)
	if err := site.Check(); err != nil {
		return 0, fmt.Errorf("site %.80q: %w", site.ID, err)
	}
	if s.sites.isGuest(site.ID, s.now.ClockMs) {
		return 0, fmt.Errorf("site %.80q has moved to another sector: send the request again", site.ID)
	}
	usualMs := s.nextSecondMs()
	if _, known := s.sites.places[site.ID]; !known {
		usualMs = 0 // a new site's first scans may be as late as any other's
	}
	sites, effectMs := s.sites.with(siteVersion{Site: site, EffectMs: s.effectOf(act, usualMs), Logged: s.now})
	s.setSites(sites)
	if s.sites.Standing(site.ID) == Removed {
		s.stand(site.ID, Admitted, effectMs)
	}
	return effectMs, nil
}
