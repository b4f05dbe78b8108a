package marks

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"unicode/utf8"

	"coastpic/api"
)

// Most bounds how many marks of a kind may stand. It is for whoever logs an act to keep to it.
var Most = map[api.ActKind]int{api.PutClass: 4096, api.PutList: 32, api.PutTrack: 1024}

const (
	mostMembers   = 20_000
	highestMMSI   = 999_999_999
	mostNameBytes = 256
	widestM       = 100_000
	fastestMps    = 100
)

var listID = regexp.MustCompile(`^[\pL\pN][\pL\pN ._-]{0,63}$`)

// Check says what is wrong with the form of an act that makes a mark. Marks.With must be given none that fails.
func Check(act *api.Act) error {
	switch act.Kind {
	case api.PutClass:
		return errors.Join(checkVessel(act), CheckClass(act.Identity))
	case api.PutList, api.RemoveList:
		return checkList(act.List)
	case api.PutTrack:
		return checkManual(act.Manual)
	case api.MergeTrack, api.RemoveTrack:
		if act.Manual == nil || !IsManual(act.Manual.ID) {
			return errors.New(`"manual" must have the "id" of a manual track`)
		}
		if act.Kind == api.MergeTrack {
			return checkVessel(act)
		}
	}
	return nil
}

func checkVessel(act *api.Act) error {
	switch {
	case len(act.Tracks) != 1:
		return fmt.Errorf(`a %s act has one of "tracks", not %d`, act.Kind, len(act.Tracks))
	case act.Kind == api.MergeTrack && IsManual(act.Tracks[0].ID):
		return errors.New("two manual tracks cannot be merged: remove one")
	}
	return nil
}

// CheckClass accepts an empty one too.
func CheckClass(class api.Class) error {
	if class != "" && !slices.Contains(api.Classes, class) {
		return fmt.Errorf("the identity is %.40q: give one of %v", class, api.Classes)
	}
	return nil
}

func checkList(list *api.List) error {
	switch {
	case list == nil:
		return errors.New(`"list" is missing`)
	case !listID.MatchString(list.ID):
		return fmt.Errorf("the list's id is %.80q: use up to 64 letters, digits, spaces, dots, hyphens and underscores", list.ID)
	case len(list.MMSI) > mostMembers:
		return fmt.Errorf("the list has %d members: divide it into lists of at most %d", len(list.MMSI), mostMembers)
	}
	if i := slices.IndexFunc(list.MMSI, func(mmsi uint32) bool { return mmsi == 0 || mmsi > highestMMSI }); i >= 0 {
		return fmt.Errorf("member %d of the list is %d, which is no MMSI", i+1, list.MMSI[i])
	}
	return CheckClass(list.Identity)
}

func checkManual(t *api.ManualTrack) error {
	within := func(x, most float64) bool { return math.Abs(x) <= most } // which NaN is not
	switch {
	case t == nil:
		return errors.New(`"manual" is missing`)
	case !within(t.Lat, furthestLat) || !within(t.Lon, 180):
		return fmt.Errorf("the position is %g, %g: give degrees of latitude and longitude", t.Lat, t.Lon)
	case t.SigmaM < 1 || !within(t.SigmaM, widestM):
		return fmt.Errorf(`"sigma_m" is %g: give how far out the position may be, from 1 to %d m`, t.SigmaM, widestM)
	case !within(t.Ve, fastestMps) || !within(t.Vn, fastestMps) || t.SigmaMps < 0 || !within(t.SigmaMps, fastestMps):
		return fmt.Errorf(`"ve", "vn" and "sigma_mps" are in m/s, and at most %d`, fastestMps)
	case t.TimeMs < 0:
		return fmt.Errorf(`"time_ms" is %d: give Unix milliseconds, or leave it out`, t.TimeMs)
	case len(t.Name) > mostNameBytes || !utf8.ValidString(t.Name):
		return fmt.Errorf("the name must be UTF-8 of at most %d bytes", mostNameBytes)
	}
	return nil
}
