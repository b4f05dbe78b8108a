package replica

import (
	"testing"
	"time"
)

func TestSitesThatAnAdmitGaveUpAreForgotten(t *testing.T) {
	var d siteDirectory
	d.begin(bay)
	newer, older := siteNews{Edition: 9, Current: true}, siteNews{Edition: 5, Current: true}
	now := time.Now()
	hear := func(seconds int, all ...siteNews) int64 {
		for range seconds {
			now = now.Add(time.Second)
			for _, news := range all {
				d.learn(0, news, now)
			}
		}
		return d.of(0).Edition
	}
	if got := hear(20, newer, older); got != 9 {
		t.Errorf("while one replica lags, the edition is %d", got)
	}
	if got := hear(20, siteNews{Edition: 5}); got != 9 {
		t.Errorf("while a replica reads its log again, the edition is %d", got)
	}
	if got := hear(8, older); got != 5 {
		t.Errorf("after the admit, the edition is %d", got)
	}
}
