package crossing

import (
	"errors"
	"strings"

	"coastpic/internal/cluster/credential"
)

// RevokedIn returns the revoked credentials in what release 0.1.0's `coastpic credential list` printed.
// That gives only their ids, which is enough to revoke them again.
func RevokedIn(listing string) (revoked []credential.Credential, err error) {
	if !strings.HasPrefix(strings.Join(strings.Fields(listing), " "), "ID ROLE SITE STATE") {
		return nil, errors.New("it is not what release 0.1.0's `coastpic credential list` prints")
	}
	for line := range strings.Lines(listing) {
		if cells := strings.Fields(line); len(cells) >= 4 && cells[3] == "revoked" {
			revoked = append(revoked, credential.Credential{ID: cells[0], SHA256: cells[0], Role: credential.Role(cells[1]), Revoked: true})
		}
	}
	return revoked, nil
}
