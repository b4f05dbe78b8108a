package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"coastpic/internal/cluster/archive/shelf"
)

// errNoCopy says that every peer has been heard, and that none has a stretch whole. Any other failure leaves that unknown.
var errNoCopy = errors.New("no peer has a whole copy")

func nobodyHas(err error) bool { return errors.Is(err, errNoCopy) }

// sealStartBytes is far more than the two lines with which a seal file begins.
const sealStartBytes = 128 << 10

// offer is a node's answer when it is asked for a stretch's seal.
type offer struct {
	node string
	seal *shelf.Seal // nil if there is an error
	err  error

	contested bool // another node has other pictures in it
}

// offersOf lists first the nodes whose pictures most others agree with, and last those that gave no seal.
func (a *Archive) offersOf(ctx context.Context, nodes []string, startMs int64) (offers []offer) {
	question := request{Ask: askChunk, Ms: startMs, File: shelf.SealFile, Bytes: sealStartBytes}
	for reply := range a.replies(ctx, nodes, question, searchTimeout) {
		o := offer{node: reply.node, err: reply.err}
		if o.err == nil {
			o.seal, o.err = shelf.ParseSeal(o.node, startMs, reply.data)
		}
		offers = append(offers, o)
	}
	support := map[string]int{}
	for i, o := range offers {
		for _, other := range offers {
			switch {
			case o.seal == nil || other.seal == nil:
			case o.seal.Disputes(other.seal):
				offers[i].contested = true
			default:
				support[o.node]++
			}
		}
	}
	slices.SortStableFunc(offers, func(x, y offer) int { return support[y.node] - support[x.node] })
	return offers
}

// fromPeers calls take for one offer after another, until that succeeds.
func (a *Archive) fromPeers(ctx context.Context, startMs int64, take func(offer) error) error {
	var problems []error
	outcome := errNoCopy
	for _, o := range a.offersOf(ctx, a.config.Peers(), startMs) {
		err := take(o)
		if err == nil {
			return nil
		}
		if !errors.Is(err, errLacks) && !errors.Is(err, shelf.ErrDamaged) && !errors.Is(err, errStray) {
			outcome = errMissing
		}
		problems = append(problems, err)
	}
	return errors.Join(append([]error{outcome}, problems...)...)
}

// fetch replaces a stretch with a peer's copy. A peer that was silent gets a second chance, and longer.
func (a *Archive) fetch(ctx context.Context, startMs int64) error {
	return a.fetchChecked(ctx, startMs, func(seal *shelf.Seal) error { return a.checkOffer(ctx, seal) })
}

// fetchUpheld copies a stretch whose seal has been polled, unless this disk has it. The peer that is quickest now may be one that differs.
func (a *Archive) fetchUpheld(ctx context.Context, polled *shelf.Seal) error {
	if a.shelf.Has(polled.StartMs) {
		return nil
	}
	return a.fetchChecked(ctx, polled.StartMs, func(seal *shelf.Seal) error {
		if seal.Final != nil && polled.Final != nil && *seal.Final != *polled.Final {
			return errDisputed
		}
		return a.checkOffer(ctx, seal)
	})
}

func (a *Archive) fetchChecked(ctx context.Context, startMs int64, accept func(*shelf.Seal) error) error {
	if err := a.checkRoom(); err != nil {
		return err
	}
	return a.fromPeers(ctx, startMs, func(o offer) error {
		if errors.Is(o.err, errLacks) {
			return o.err
		}
		if a.needsPoll(o) && a.pollSeal(ctx, o.seal) != upheld {
			return errDisputed
		}
		return a.shelf.Import(a.authorOf(startMs), startMs, accept, func(file shelf.File, to io.Writer) error {
			return a.download(ctx, o.node, request{Ask: askChunk, Ms: startMs, File: file}, to)
		})
	})
}

// needsPoll reports whether an offer may be of wrong pictures, for which this node would vote with its copy.
// A stretch before one that it has is spoken for by that.
func (a *Archive) needsPoll(o offer) bool {
	return o.seal != nil && a.config.Log != nil && a.inLog(o.seal) && (o.contested || o.seal.StartMs > a.ownAtOrBefore(endOfTime))
}

// peek is seal without the copying of a stretch that this node lacks, which a replica that is starting leaves to the refill.
func (a *Archive) peek(ctx context.Context, startMs int64) (*shelf.Seal, error) {
	seal, err := a.shelf.Seal(startMs)
	if err == nil {
		return seal, nil
	}
	peersErr := a.fromPeers(ctx, startMs, func(o offer) error {
		if seal = o.seal; o.err != nil {
			return o.err
		}
		return a.checkOffer(ctx, seal)
	})
	if peersErr != nil {
		return nil, fmt.Errorf("%w; %w", err, peersErr)
	}
	return seal, nil
}
