package bubble_test

import (
	"archive/zip"
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"coastpic/internal/evidence"
	"coastpic/internal/trial/bubble"
)

func reportFor(t *testing.T, c *bubble.Cluster, seconds int) {
	t.Helper()
	for range seconds {
		post(t, c, time.Now().UnixMilli())
		time.Sleep(time.Second)
	}
}

func TestAnOutageIsReplayedWithNoPictureAndNoSite(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		expect := func(status int, text, format string, values ...any) []byte {
			t.Helper()
			path := fmt.Sprintf(format, values...)
			got, body := c.Request(0, http.MethodGet, path, c.AdminToken, nil)
			if got != status || !bytes.Contains(body, []byte(text)) {
				t.Errorf("%s gave %d %.300q, not %d with %q", path, got, body, status, text)
			}
			return body
		}
		reportFor(t, c, 12)
		downMs := time.Now().UnixMilli() / 1000 * 1000
		for _, m := range c.Machines {
			m.Kill()
		}
		time.Sleep(40 * time.Second)
		for _, m := range c.Machines {
			m.Start()
		}
		c.AwaitReady()
		const export = "/v1/evidence?bbox=-1.5,50.6,-1.1,50.8&from_ms=%d&to_ms=%d"
		for _, seconds := range []int{4, 60} { // while it is in the log, and once it is in files
			reportFor(t, c, seconds)
			for timeMs := downMs + 2000; timeMs < downMs+37_000; timeMs += 1000 {
				expect(http.StatusNotFound, "never published", "/v1/view/%d?revision=0", timeMs)
			}
			expect(http.StatusOK, "", "/v1/view/%d", downMs+20_000)
			expect(http.StatusOK, `"state":"ok"`, "/v1/sites?at_ms=%d", downMs-3000)
			expect(http.StatusOK, `"state":"silent"`, "/v1/sites?at_ms=%d", downMs+20_000)
			file := expect(http.StatusOK, "", export, downMs+2000, downMs+36_000)
			files, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
			if err != nil {
				t.Fatal(err)
			}
			if v, err := evidence.Verify(files); err != nil || v.Pictures != 0 {
				t.Errorf("the outage's evidence has %d pictures: %v", v.Pictures, err)
			}
		}
		const dayMs = 86_400_000
		expect(http.StatusBadRequest, "history begins", export, downMs-dayMs, downMs-dayMs+1000)
		expect(http.StatusBadRequest, "has not come yet", export, downMs, downMs+600_000)
		expect(http.StatusBadRequest, "outside the coast", "/v1/evidence?bbox=10,10,11,11&from_ms=%d&to_ms=%d", downMs-3000, downMs)
	})
}
