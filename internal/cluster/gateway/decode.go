package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"sync"

	"coastpic/api"
)

// room is the memory for one scan's reports, from when it is decoded until it is answered.
type room struct {
	scan api.Scan
}

var rooms = sync.Pool{New: func() any { return new(room) }}

// mostReportsKept keeps one huge scan's memory from being held for good.
const mostReportsKept = 8192

func (r *room) giveBack() {
	if r.scan.Tracks = r.scan.Tracks[:0]; cap(r.scan.Tracks) <= mostReportsKept {
		rooms.Put(r)
	}
}

// decode reads no more reports than were skimmed, and so paid for.
func decode(scan *api.Scan, skim api.Skim, skimmedReports int, siteID string) *unusable {
	switch err := skim.Decode(scan, skimmedReports); {
	case err != nil:
		return &unusable{http.StatusBadRequest, fmt.Errorf("the body is not a scan: %w", err)}
	case scan.Site == "":
		return &unusable{http.StatusBadRequest, errors.New(`the scan has no "site"`)}
	case scan.Site != siteID:
		return &unusable{http.StatusForbidden, fmt.Errorf("the scan is of site %.80q, but the token is site %q's", scan.Site, siteID)}
	}
	return nil
}
