package live_test

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"coastpic/internal/evidence"
	"coastpic/internal/trial/rig"
)

// The forger needs nothing but the file: no token, and no cluster.
func TestVerifyFindsEvidenceFromWhichTheReportsWereRemoved(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 1)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 8)
	fromMs := thisSecondMs()
	traffic.awaitMore(t, 16)
	toMs := thisSecondMs()
	traffic.awaitMore(t, 24)
	status, export := c.Request(0, http.MethodGet, fmt.Sprintf("/v1/evidence?bbox=-0.5,50,0.5,50.5&from_ms=%d&to_ms=%d", fromMs, toMs), c.OperatorToken, nil)
	archive, err := zip.NewReader(bytes.NewReader(export), int64(len(export)))
	if err != nil {
		t.Fatal(status, err)
	}
	genuine := map[string][]byte{}
	for _, file := range archive.File {
		genuine[file.Name], _ = fs.ReadFile(archive, file.Name)
	}
	verify := func(change func(files map[string][]byte, request *evidence.Request)) (said []byte, err error) {
		files, request := maps.Clone(genuine), decode[evidence.Request](t, genuine["request.json"])
		change(files, &request)
		text, _ := json.Marshal(request)
		files["request.json"] = append(text, '\n')
		delete(files, "SHA256SUMS")
		var sums, packed bytes.Buffer
		for _, name := range slices.Sorted(maps.Keys(files)) {
			fmt.Fprintf(&sums, "%x  %s\n", sha256.Sum256(files[name]), name)
		}
		files["SHA256SUMS"] = sums.Bytes()
		packer := zip.NewWriter(&packed)
		for name, content := range files {
			w, _ := packer.Create(name)
			_, _ = w.Write(content)
		}
		_ = packer.Close()
		path := filepath.Join(t.TempDir(), "evidence.zip")
		writeFile(t, path, packed.Bytes())
		return exec.Command(rig.Program, "verify", "--evidence", path, "--cluster", c.Dir).CombinedOutput()
	}
	if said, err := verify(func(map[string][]byte, *evidence.Request) {}); err != nil {
		t.Fatalf("the genuine export does not verify: %s", said)
	}
	said, err := verify(func(files map[string][]byte, request *evidence.Request) {
		files["reports.jsonl"], files["alerts.jsonl"] = nil, nil
		request.AsOfMs = fromMs - time.Minute.Milliseconds()
	})
	if err == nil {
		t.Errorf("all %d reports were removed, and verify says:\n%s", bytes.Count(genuine["reports.jsonl"], []byte("\n")), said)
	}
	if said, err := verify(func(_ map[string][]byte, request *evidence.Request) { request.By = "somebody else" }); err == nil {
		t.Errorf("its author was changed, and verify says:\n%s", said)
	}
}
