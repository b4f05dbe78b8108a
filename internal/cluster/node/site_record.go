package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/sitelog"
	"coastpic/internal/cluster/transport"
	"coastpic/internal/sleep"
)

var siteRecordCall = transport.Call{Name: "node.site_record", Lane: transport.Questions}

type siteQuestion struct {
	Site         string
	FromMs, ToMs int64
}

// recordSites samples only on the directory's nodes, since each sample asks every node.
func (n *node) recordSites(ctx context.Context) {
	const samplesPerSave = int(time.Minute / sitelog.SampleEvery)
	defer n.log.Transport().Answer(siteRecordCall, n.answerSiteRecord)()
	warn := func(err error) {
		if err != nil {
			n.logger.Warn("cannot save the sites' record", "error", err)
		}
	}
	for count := 1; sleep.Tick(ctx, sitelog.SampleEvery); count++ {
		if n.ready() == nil && slices.Contains(slices.Concat(n.log.State(log.Directory).Voters...), n.config.Name) {
			samples := map[string]sitelog.Sample{}
			for _, site := range describeSites(n.replicas.Coast(), n.replicas.Terms(), n.siteReturns(ctx), n.log.NowMs()).Sites {
				samples[site.ID] = sitelog.Sample{State: site.State, DelayMs: site.DelayMs, Audit: site.SiteAudit}
			}
			warn(n.siteLog.Add(n.log.NowMs(), samples))
		}
		if count%samplesPerSave == 0 {
			warn(n.siteLog.Save())
		}
	}
	warn(n.siteLog.Save())
}

func (n *node) answerSiteRecord(_ context.Context, text []byte) ([]byte, error) {
	var q siteQuestion
	if err := json.Unmarshal(text, &q); err != nil {
		return nil, err
	}
	return json.Marshal(n.siteLog.Days(q.Site, q.FromMs, q.ToMs))
}

func (n *node) siteRecord(w http.ResponseWriter, r *http.Request) {
	const usualDays, answerWithin = 30, 10 * time.Second
	nowMs := n.log.NowMs()
	toMs, badTo := strconv.ParseInt(cmp.Or(r.FormValue("to_ms"), strconv.FormatInt(nowMs, 10)), 10, 64)
	fromMs, badFrom := strconv.ParseInt(cmp.Or(r.FormValue("from_ms"), strconv.FormatInt(max(0, min(toMs, nowMs)-usualDays*sitelog.DayMs), 10)), 10, 64)
	if errors.Join(badFrom, badTo) != nil || fromMs < 0 || toMs < fromMs {
		answer.Errorf(w, http.StatusBadRequest, "give from_ms and then to_ms in Unix milliseconds")
		return
	}
	q, others := siteQuestion{r.PathValue("id"), fromMs, min(toMs, nowMs)}, n.reachableOthers()
	byNode := make([][]api.SiteDay, 1+len(others))
	text, _ := json.Marshal(q) // it has only text and integers
	ctx, cancel := context.WithTimeout(r.Context(), answerWithin)
	defer cancel()
	var asking sync.WaitGroup
	for i, other := range others {
		asking.Go(func() {
			said, _ := n.log.Transport().Ask(ctx, other, siteRecordCall, text)
			_ = json.Unmarshal(said, &byNode[1+i]) // without it, more of a day may be unknown
		})
	}
	byNode[0] = n.siteLog.Days(q.Site, q.FromMs, q.ToMs)
	asking.Wait()
	days := sitelog.Fullest(byNode, nowMs)
	if _, known := n.replicas.Terms()[q.Site]; !known && len(days) == 0 {
		answer.Errorf(w, http.StatusNotFound, "there is no site %.80q", q.Site)
		return
	}
	answer.JSON(w, http.StatusOK, map[string]any{"site": q.Site, "days": days})
}
