package tracking_test

import (
	"cmp"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
)

// ring is a random coast whose radars take in each other's tracks. Each is an exact Kalman filter, so only the way in which
// they combine can make them overconfident.
type ring struct {
	Sites, Vessels, Witnesses int // the last are sound radars outside the loop
	SigmaM, Noise             float64
	EveryS, DelayS            float64
	Weight                    float64 // of each track that a site hears, where its own has 1
	TurnDeg                   float64 // in a second. With 0, a vessel wanders by the filters' own process noise
	BeginsS                   float64
	Mesh, Polar, Receiver     bool
	FeedsBack                 bool    // a site's filter goes on from what it last sent
	Carries                   bool    // between looks, it sends its tracks carried on
	Late                      bool    // its reports to us take up to the link's delay
	SinksS                    float64 // unless 0, when every other vessel stops giving echoes. The sites carry its track on
	Format                    format
}

// The sites are at work for the first time before the picture begins. A track that is this far off would have been dropped.
const ringBeforeS, ringSeconds, lostM = 200, 300, 2000

func (r ring) hasSunk(vessel int, timeS float64) bool {
	return r.SinksS != 0 && timeS >= r.SinksS && vessel%2 == 1
}

func oneOf[T any](w *waters, options ...T) T { return options[w.random.IntN(len(options))] }

func (w *waters) spread(low, high float64) float64 {
	return math.Exp(w.between(math.Log(low), math.Log(high)))
}

func (w *waters) drawRing() ring {
	r := ring{
		Sites: oneOf(w, 2, 3, 4, 5, 6), Vessels: int(w.spread(3, 30)), Witnesses: oneOf(w, 0, 0, 0, 0, 1, 2), SigmaM: w.spread(5, 150),
		EveryS: oneOf(w, 1.0, 1, 2, 2, 3, 4, 5, 6), DelayS: w.between(0, oneOf(w, 2.0, 8, 8)), Weight: oneOf(w, 1, 1, 1, 0.3, 0.6, 2),
		TurnDeg: oneOf(w, 0, 0.3, 1, 3), BeginsS: oneOf(w, -120.0, -120, 0, 70, 140), Mesh: oneOf(w, false, true), Polar: oneOf(w, false, true),
		Receiver: w.random.IntN(6) == 0, FeedsBack: oneOf(w, true, true, false), Carries: w.random.IntN(4) == 0, Late: oneOf(w, false, true),
	}
	if r.Noise = w.spread(0.01, 0.3); r.TurnDeg > 0 {
		push := 9 * r.TurnDeg * math.Pi / 180
		least := math.Pow(push*push*math.Pow(r.SigmaM*r.SigmaM*r.EveryS, 0.25)/3.2, 0.8) // with which the hardest turn lags by 1.5 sigmas
		r.Noise = max(0.02, least) * w.spread(1, 5)
	}
	return r
}

// passage is a vessel's state in each second, and the time from which no site reports it.
type passage struct {
	states []gaussian.Vector
	lostS  float64
}

func (v *passage) at(timeS float64) gaussian.Vector {
	whole, part := math.Modf(timeS + ringBeforeS)
	before := v.states[int(whole)]
	return before.Plus(part, v.states[int(whole)+1].Plus(-1, before))
}

func (w *waters) drawPassage(r ring, k int) *passage {
	course, speed, turn := w.between(0, 2*math.Pi), w.between(3, 9), r.TurnDeg*math.Pi/180
	side, wanted := int(math.Ceil(math.Sqrt(float64(r.Vessels)))), course
	now := gaussian.Vector{E: 2500 * float64(k%side-side/2), N: 2500 * float64(k/side-side/2), U: speed * math.Sin(course), V: speed * math.Cos(course)}
	v := &passage{lostS: math.Inf(1)}
	for range ringBeforeS + ringSeconds + 2 {
		v.states = append(v.states, now)
		ve, vn := 0.998*now.U+math.Sqrt(r.Noise)*w.random.NormFloat64(), 0.998*now.V+math.Sqrt(r.Noise)*w.random.NormFloat64()
		if turn > 0 {
			if w.random.IntN(150) == 0 {
				wanted = course + w.between(-1, 1)*min(2.5, 1.5*r.TurnDeg)
			}
			course += max(-turn, min(turn, wanted-course))
			ve, vn = speed*math.Sin(course), speed*math.Cos(course)
		}
		now = gaussian.Vector{E: now.E + (now.U+ve)/2, N: now.N + (now.V+vn)/2, U: ve, V: vn}
	}
	return v
}

// sending is a site's track of each vessel at one time.
type sending struct {
	timeS  float64
	tracks []filter
}

func (s sending) carried(timeS, noise float64) sending {
	later := sending{timeS, slices.Clone(s.tracks)}
	for k := range s.tracks {
		later.tracks[k] = s.tracks[k].carried(timeS-s.timeS, noise)
	}
	return later
}

// ringSite is one radar.
type ringSite struct {
	mast gaussian.Vector
	own  sending
	sent []sending
}

// lookAt returns a track after one more echo. The zero filter is a new track.
func (w *waters) lookAt(r ring, mast, truth gaussian.Vector, track filter) filter {
	sight := gaussian.Vector{E: truth.E - mast.E, N: truth.N - mast.N}
	rangeM, sigmasM := math.Sqrt(sight.LengthM2()), [2]float64{r.SigmaM, r.SigmaM}
	if r.Polar {
		sigmasM = [2]float64{max(5, r.SigmaM/4), max(5, r.SigmaM*rangeM/12_000)}
	}
	echo := w.noisy(truth, 0, 1)
	var info gaussian.Matrix
	for k, axis := range []gaussian.Vector{{E: sight.E / rangeM, N: sight.N / rangeM}, {E: sight.N / rangeM, N: -sight.E / rangeM}} {
		echo.mean = echo.mean.Plus(sigmasM[k]*w.random.NormFloat64(), axis)
		echo.cov.AddOuter(sigmasM[k]*sigmasM[k], &axis)
		info.AddOuter(1/(sigmasM[k]*sigmasM[k]), &axis)
	}
	if track == (filter{}) {
		return echo
	}
	return track.times(echo.mean, &info)
}

// combine returns a site's tracks with the newest that have reached it from its peers.
func (r ring) combine(sites []ringSite, number int, multiply bool) sending {
	now, weights := sites[number].own, 1.0
	now.tracks = slices.Clone(now.tracks)
	for peer := range r.Sites {
		if number >= r.Sites || now.timeS < r.BeginsS || peer == number || !r.Mesh && peer != (number+1)%r.Sites {
			continue
		}
		sent := sites[peer].sent
		for sent[len(sent)-1].timeS > now.timeS-r.DelayS {
			sent = sent[:len(sent)-1]
		}
		for k, theirs := range sent[len(sent)-1].carried(now.timeS, r.Noise).tracks {
			var info gaussian.Matrix
			info.SetInverse(&theirs.cov)
			info.Scale(r.Weight)
			now.tracks[k] = now.tracks[k].times(theirs.mean, &info)
		}
		weights += r.Weight
	}
	for k := 0; k < len(now.tracks) && !multiply; k++ {
		now.tracks[k].cov.Scale(weights)
	}
	return now
}

// relay returns the radars, with all that they send.
func (w *waters) relay(r ring, passages []*passage, multiply bool) []ringSite {
	type scan struct {
		timeS float64
		site  int
		looks bool
	}
	var scans []scan
	sites := make([]ringSite, r.Sites+r.Witnesses)
	for k := range sites {
		sin, cos := math.Sincos(w.between(0, 2*math.Pi))
		sites[k].mast = gaussian.Vector{E: 12_000 * sin, N: 12_000 * cos}
		for second, firstS := 0.0, w.between(0, r.EveryS)-ringBeforeS; firstS+second < ringSeconds; second++ {
			if looks := math.Mod(second, r.EveryS) == 0; looks || r.Carries {
				scans = append(scans, scan{math.Round(1000*(firstS+second)) / 1000, k, looks})
			}
		}
	}
	slices.SortStableFunc(scans, func(a, b scan) int { return cmp.Compare(a.timeS, b.timeS) })
	for _, scan := range scans {
		s := &sites[scan.site]
		if !scan.looks {
			s.sent = append(s.sent, s.sent[len(s.sent)-1].carried(scan.timeS, r.Noise))
			continue
		}
		if s.own = s.own.carried(scan.timeS, r.Noise); s.own.tracks == nil {
			s.own.tracks = make([]filter, len(passages))
		}
		for k, v := range passages {
			if !r.hasSunk(k, scan.timeS) {
				s.own.tracks[k] = w.lookAt(r, s.mast, v.at(scan.timeS), s.own.tracks[k])
			}
		}
		sent := r.combine(sites, scan.site, multiply)
		if s.sent = append(s.sent, sent); r.FeedsBack {
			s.own = sent
		}
		for k, v := range passages {
			if sent.tracks[k].mean.Plus(-1, v.at(scan.timeS)).LengthM2() > lostM*lostM {
				v.lostS = min(v.lostS, scan.timeS)
			}
		}
	}
	return sites
}

// launchRing gives the waters a ring's vessels and sites.
func (w *waters) launchRing(r ring, multiply bool) (passages []*passage) {
	for k := range r.Vessels {
		passages = append(passages, w.drawPassage(r, k))
		w.launch(0, 0, 0, 0).sending(mmsi1+uint32(k), 4)
	}
	for _, site := range w.relay(r, passages, multiply) {
		number, sent, uplinkS := len(w.sites), site.sent, 0.1
		if r.Late {
			uplinkS += w.between(0, r.DelayS)
		}
		w.site(coast.Radar, site.mast.E, site.mast.N, func() []api.Report {
			for ; len(sent) > 0 && sent[0].timeS+uplinkS <= float64(w.nowS); sent = sent[1:] {
				var reports []api.Report
				for k, track := range sent[0].tracks {
					if sent[0].timeS < passages[k].lostS {
						reports = append(reports, r.Format.sent(track.report(w.boats[k].label)))
					}
				}
				if sent[0].timeS > 0 {
					w.batches = append(w.batches, batchOf(number, msAt(0)+int64(math.Round(1000*sent[0].timeS)), reports, &w.directory))
				}
			}
			return nil
		})
	}
	w.site(coast.AIS, 0, -9000, func() (fixes []api.Report) {
		for k, b := range w.boats {
			if b.Vector = passages[k].at(float64(w.nowS)); r.Receiver && w.nowS%3 == 1 && float64(w.nowS) < passages[k].lostS {
				fixes = append(fixes, w.fix(b))
			}
		}
		return fixes
	})
	return passages
}
