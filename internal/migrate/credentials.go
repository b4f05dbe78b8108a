package migrate

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"time"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/mirror"
	"coastpic/internal/directory"
	"coastpic/internal/sleep"
)

// Formats 2 and 3 kept the credentials in a log that is now the logbook's alone, with a copy in each data directory and backup.
// Both are only read, and the directory takes a credential any number of times, so a crash loses nothing.

// CredentialsFile is that copy.
const CredentialsFile = "credentials.json.gz"

// credentialList is the copy, or a record of the log. A record may be a single credential instead.
type credentialList struct {
	credential.Credential
	Through     uint64                  `json:"through"` // 0 in a backup
	Credentials []credential.Credential `json:"credentials"`
}

func (l credentialList) state() directory.State {
	listed := slices.DeleteFunc(append(l.Credentials, l.Credential), func(c credential.Credential) bool { return c.SHA256 == "" })
	return directory.Of(credential.Facts(listed...)...)
}

// Credentials returns the copy in a data directory or a backup, which is empty if there is none.
func Credentials(dir string) (mirror.Copy, error) {
	lists, err := mirror.ReadValues[credentialList](filepath.Join(dir, CredentialsFile))
	if len(lists) == 0 {
		return mirror.Copy{}, err
	}
	return mirror.Copy{State: lists[0].state(), Backup: lists[0].Through == 0}, err
}

// ImportCredentials has the directory take what the log holds, if this node comes to hold that before another has done so.
func ImportCredentials(ctx context.Context, logs *log.Log, into *mirror.Mirror) {
	done := &directory.Fact{Kind: directory.Imported, Key: credential.FormerLog}
	for !into.Known().Has(done) && sleep.For(ctx, 50*time.Millisecond) {
		if all, err := loggedCredentials(ctx, logs); err == nil {
			into.Offer(all.Plus(directory.Of(done)))
		}
	}
}

// loggedCredentials reads up to a record of its own, so that a replica which lags leaves nothing out.
func loggedCredentials(ctx context.Context, logs *log.Log) (all directory.State, err error) {
	first, _, err := logs.Span(credential.FormerLog)
	if err != nil {
		return all, err
	}
	end, err := logs.Append(ctx, credential.FormerLog, []byte("{}"))
	if err != nil {
		return all, err
	}
	err = logs.Follow(ctx, credential.FormerLog, first, func(entry log.Entry) error {
		var list credentialList
		if json.Unmarshal(entry.Data, &list) == nil { // the logbook's are not JSON
			all = all.Plus(list.state())
		}
		if entry.Sequence >= end {
			return io.EOF
		}
		return nil
	})
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return all, err
}
