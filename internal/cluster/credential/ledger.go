package credential

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"coastpic/internal/cluster/mirror"
	"coastpic/internal/directory"
)

const (
	// An unknown token waits so long for the directory, and a write so long to be confirmed.
	newsWithin, confirmWithin = time.Second, 4 * time.Second
	// FormerLog held the credentials before there was a directory. No token is judged until the directory has them.
	FormerLog = "credentials"
)

// Ledger judges tokens by a node's Table, and knows from its mirror of the directory how far that can be trusted.
// The mirror must give the table its facts.
type Ledger struct {
	*Table
	Directory *mirror.Mirror
}

// Ready says why the table cannot be trusted yet: it may lack a revocation.
func (l *Ledger) Ready() error {
	if !l.imported.Load() {
		return mirror.ErrUnsure
	}
	return l.Directory.Ready()
}

// Write logs a record in the directory, unless an earlier one has revoked ctx's caller.
func (l *Ledger) Write(ctx context.Context, record directory.Record) (directory.State, error) {
	revoked := revocationOf(Caller(ctx))
	record.Unless = append(record.Unless, revoked)
	after, err := l.Directory.Write(ctx, record)
	if err == nil && after.Has(revoked) {
		err = ErrRevoked
	}
	return after, err
}

func revocationOf(c Credential) *directory.Fact {
	return &directory.Fact{Kind: directory.Credential, Key: c.key(), Rank: directory.Revoked}
}

// ErrNoSurvivor refuses a revocation that counted on a credential which has been revoked first.
var ErrNoSurvivor = errors.New("another administrator's credential has just been revoked, so this may be the last: look again")

// Record makes a new or revoked credential durable. Every node in reach knows of it a moment later.
// If it fails for a new one, its token must be shown to nobody. A revocation is made only while all the survivors are unrevoked.
func (l *Ledger) Record(ctx context.Context, c Credential, survivors ...Credential) error {
	write := l.Write
	if c.Revoked { // it may be the caller's own
		write = l.Directory.Write
	}
	record := directory.Record{Facts: Facts(c)}
	for _, survivor := range survivors {
		record.Unless = append(record.Unless, revocationOf(survivor))
	}
	after, err := write(ctx, record)
	if err != nil {
		return fmt.Errorf("logging the credential: %w", err)
	}
	if len(survivors) > 0 && !after.Has(revocationOf(c)) {
		return ErrNoSurvivor
	}
	return nil
}

// AwaitNews returns once the table has every credential that was confirmed before the call. It logs nothing.
func (l *Ledger) AwaitNews(ctx context.Context) error {
	if err := l.Ready(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, newsWithin)
	defer cancel()
	return l.Directory.SyncAll(ctx)
}

// Honour says why a credential that the table has may not read or report. A node that cannot hear the directory goes on
// honouring those that it knows.
func (l *Ledger) Honour(ctx context.Context, c Credential) error {
	if err := l.Ready(); err != nil {
		return err
	}
	l.Directory.AfterPause(ctx)
	return l.stillGood(c)
}

// ConfirmOperator says why a credential may not act on the picture: it was revoked before the call, or may have been.
// Alerts can still be acknowledged while the directory is down.
func (l *Ledger) ConfirmOperator(ctx context.Context, c Credential) error {
	return l.confirm(ctx, c, l.Directory.SyncRevocations)
}

// ConfirmAdmin is the same for administration, which needs the directory.
func (l *Ledger) ConfirmAdmin(ctx context.Context, c Credential) error {
	return l.confirm(ctx, c, l.Directory.Sync)
}

func (l *Ledger) confirm(ctx context.Context, c Credential, sync func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, confirmWithin)
	defer cancel()
	unsure := sync(ctx)
	return cmp.Or(l.stillGood(c), unsure)
}

func (l *Ledger) stillGood(c Credential) error {
	if l.Revoked(c) {
		return ErrRevoked
	}
	return nil
}
