package evidence

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"coastpic/internal/cluster/pki"
)

// Making an export again cannot show who asked for it, or when. And a forger who may choose that time chooses which
// reports are left out. So the node that makes an export signs its checksums, and the cluster remembers every node's key.

const signaturePurpose = "evidence"

// Signer is a node's identity.
type Signer interface {
	Sign(purpose string, message []byte) (pki.Signature, error)
}

// Key is one that a node of the cluster has had, as GET /v1/nodes?keys=all lists it.
type Key struct {
	Node    string `json:"node"`
	SHA256  string `json:"sha256"` // of the public key's DER form, in hex
	Revoked bool   `json:"revoked"`
}

func writeSignature(to io.Writer, signer Signer, sums checksums) error {
	signature, err := signer.Sign(signaturePurpose, []byte(sums.String()))
	if err != nil {
		return err
	}
	return json.NewEncoder(to).Encode(signature)
}

// readSignature returns nil for an export of an older program, which has none.
func readSignature(files fs.FS) (signature *pki.Signature, err error) {
	text, err := fs.ReadFile(files, signatureFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil //nolint:nilnil // to have none is no fault
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &signature); err != nil {
		return nil, fmt.Errorf("%s: %w", signatureFile, err)
	}
	return signature, nil
}

// Origin returns the key of the cluster's that has signed the export, and so vouches for its author and its time.
// An export that is not signed gets the zero Key. It passes only if its stated time leaves no report out, and so does
// one whose key has been revoked, since whoever has kept that key can sign any time.
func (v Verified) Origin(ctx context.Context, source Source) (Key, error) {
	if v.signature == nil {
		return Key{}, v.checkNothingLater(ctx, source)
	}
	certificate, err := v.signature.Signer(signaturePurpose, []byte(v.sums.String()))
	if err != nil {
		return Key{}, fmt.Errorf("it has been changed since it was signed: %w", err)
	}
	var nodes struct{ Keys []Key }
	if err := source.decode(ctx, "/v1/nodes?keys=all", &nodes); err != nil {
		return Key{}, fmt.Errorf("asking the cluster for its nodes' keys: %w", err)
	}
	sum := fmt.Sprintf("%x", sha256.Sum256(certificate.RawSubjectPublicKeyInfo))
	i := slices.IndexFunc(nodes.Keys, func(k Key) bool { return k.SHA256 == sum })
	if i < 0 {
		return Key{}, errors.New("it is signed by a key that no node of this cluster has had")
	}
	if nodes.Keys[i].Revoked {
		err = v.checkNothingLater(ctx, source)
	}
	return nodes.Keys[i], err
}

func (v Verified) checkNothingLater(ctx context.Context, source Source) error {
	e := &export{Request: v.Request, source: source, table: newTable(v.Box), seeksLater: true}
	if err := errors.Join(e.writePictures(ctx, io.Discard), e.writeReports(ctx, io.Discard)); err != nil {
		return fmt.Errorf("the cluster cannot make it again: %w", err)
	}
	if e.later > 0 {
		return fmt.Errorf("it lacks %d reports that were logged after its stated time, and no signature of a key that is still good shows that time to be true: export it again", e.later)
	}
	return nil
}
