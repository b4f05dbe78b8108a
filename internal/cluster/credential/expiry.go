package credential

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// Lifetime is how long a token lasts, unless it is issued with another expiry.
	Lifetime = 365 * 24 * time.Hour
	// WarnWithin leaves time to carry new tokens to every site.
	WarnWithin = 30 * 24 * time.Hour
)

// Expired reports whether the credential's time is up.
func (c Credential) Expired(nowMs int64) bool { return c.ExpiresMs != 0 && c.ExpiresMs <= nowMs }

// NeedsReplacing reports whether an administrator should be warned of the credential. It stays true
// after the expiry, until the credential is revoked.
func (c Credential) NeedsReplacing(nowMs int64) bool {
	return c.standing() && c.Expired(nowMs+WarnWithin.Milliseconds())
}

// standing reports whether somebody may rely on the credential for longer than a watch.
func (c Credential) standing() bool { return !c.Revoked && !c.IsSignIn() }

// Renews reports whether the credential is a good key of the same node as another, and no older.
func (c Credential) Renews(other Credential) bool {
	return c.Role == Node && c.Name == other.Name && c.ID != other.ID && !c.Revoked && c.IssuedMs >= other.IssuedMs
}

// Administers reports whether the credential lets in an administrator without the help of a sign-in provider.
func (c Credential) Administers(nowMs int64) bool {
	return c.Role == Admin && c.standing() && !c.Expired(nowMs)
}

// Expiries gives a metric of when each token expires.
func (t *Table) Expiries() prometheus.Collector {
	gauge := prometheus.NewDesc("coastpic_credential_expiry_timestamp_seconds", "When a token will be refused.", []string{"id", "holder"}, nil)
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for _, c := range t.List() {
			if c.standing() && c.ExpiresMs != 0 && c.Role != Node {
				out <- prometheus.MustNewConstMetric(gauge, prometheus.GaugeValue, float64(c.ExpiresMs/1000), c.ID, c.Who())
			}
		}
	})
}
