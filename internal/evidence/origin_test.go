package evidence

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/fstest"

	"coastpic/internal/cluster/pki/pkitest"
)

func TestAForgerCannotChooseAnExportsTimeOrAuthor(t *testing.T) {
	identities := pkitest.Identities(t, "n1", "forger", "drained")
	cluster := func(ctx context.Context, path string) (*http.Response, error) {
		if !strings.HasPrefix(path, "/v1/nodes") {
			return oneVessel(ctx, path)
		}
		answer := httptest.NewRecorder()
		fmt.Fprintf(answer, `{"keys": [{"node": "n1", "sha256": "%x"}, {"node": "drained", "sha256": "%x", "revoked": true}]}`,
			sha256.Sum256(identities[0].Certificate().RawSubjectPublicKeyInfo), sha256.Sum256(identities[2].Certificate().RawSubjectPublicKeyInfo))
		return answer.Result(), nil
	}
	genuine := exported(t, func(r *Request) { r.Signer = identities[0] })
	withItsSignature := func(files fstest.MapFS) fstest.MapFS {
		files[signatureFile] = genuine[signatureFile]
		sums, _ := sumsOf(files)
		files[sumsFile].Data = []byte(sums.String())
		return files
	}
	earlier := func(r *Request) { r.AsOfMs = 7000 } // which leaves the late report out
	for name, test := range map[string]struct {
		files fstest.MapFS
		found string
	}{
		"genuine":                  {genuine, `"n1" <nil>`},
		"of an older program":      {exported(t), `"" <nil>`},
		"another author":           {withItsSignature(exported(t, func(r *Request) { r.By = "ana" })), "changed since it was signed"},
		"an earlier time":          {withItsSignature(exported(t, earlier)), "changed since it was signed"},
		"an earlier time unsigned": {exported(t, earlier), "lacks 1 reports"},
		"signed anew":              {exported(t, earlier, func(r *Request) { r.Signer = identities[1] }), "no node of this cluster"},
		"of a node that is gone":   {exported(t, func(r *Request) { r.Signer = identities[2] }), `"drained" <nil>`},
		"signed with that key":     {exported(t, earlier, func(r *Request) { r.Signer = identities[2] }), "lacks 1 reports"},
	} {
		v, err := Verify(test.files)
		if err != nil {
			t.Fatal(name, err)
		}
		if key, err := v.Origin(t.Context(), cluster); !strings.Contains(fmt.Sprintf("%q %v", key.Node, err), test.found) {
			t.Errorf("%s: signed by %q: %v", name, key.Node, err)
		}
	}
}
