package tracking_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
)

func (w *waters) hasNoTrack(b *boat) bool { return len(w.tracksOf(b)) == 0 }

func (w *waters) wantHung(site int, want bool) {
	w.Helper()
	if got := w.step.HasHung(site); got != want {
		w.Errorf("in second %d, that site %d has hung is %v", w.nowS-1, site, got)
	}
}

func TestATrackThatCoastsWithASlowlyGrowingEllipseIsDropped(t *testing.T) {
	coastSlowly(t, format{seenMs: 1})
}

func TestASlowlyCoastingTrackIsDroppedThoughItsPlacesAreRounded(t *testing.T) {
	coastSlowly(t, format{degrees: 1e-5, seenMs: 1})
}

func coastSlowly(t *testing.T, f format) { onSeeds(t, coastsSlowly(f)) }

func coastsSlowly(f format) func(*waters) {
	return func(w *waters) {
		sunk, radar, growth := w.launch(0, 3000, w.between(4, 8), w.between(-6, 6)), newSensor(), w.between(1.0005, 1.0015)
		radar.everyS = 1
		w.site(coast.Radar, 0, -3000, func() []api.Report {
			if w.nowS < 60 {
				return []api.Report{f.sent(w.look(radar, w.boats)[0])}
			}
			track := radar.tracks[sunk]
			track.mean = track.carried(1, 0).mean
			track.cov.Scale(growth)
			radar.tracks[sunk] = track
			return []api.Report{f.sent(track.report(sunk.label))}
		})
		w.sail(100)
		w.want("no track", 30, 0, w.boats, w.hasNoTrack)
	}
}

func TestAReceiverThatRepeatsItsTwoVesselsInTurnHasHung(t *testing.T) {
	onSeeds(t, func(w *waters) {
		w.launch(0, 3000, 6, 0).sending(mmsi1, 30)
		w.launch(0, 4000, w.between(1, 6), 0).sending(mmsi1+1, 30)
		var held [2]api.Report
		w.site(coast.AIS, 0, -1000, func() []api.Report {
			k := w.nowS % 2
			if w.nowS < 40 {
				held[k] = w.fix(w.boats[k])
			}
			return []api.Report{held[k]}
		})
		w.sail(80)
		w.wantHung(0, true)
		w.want("no track", 20, 0, w.boats, w.hasNoTrack)
	})
}

func TestAHungRadarIsCalledSoThoughItPassesOnALiveFix(t *testing.T) {
	hangBeside(t, format{seenMs: 1}, (*waters).fix)
}

func TestAHungRadarIsCalledSoThoughItsLiveFixHasOnlyAnMMSI(t *testing.T) {
	hangBeside(t, format{seenMs: 1}, (*waters).bareFix)
}

func TestAHungRadarWithOnlySigmasIsCalledSoThoughItsLiveFixHasOnlyAnMMSI(t *testing.T) {
	hangBeside(t, format{seenMs: 1, sigmasOnly: true}, (*waters).bareFix)
}

// A working radar whose dark tracks stick, beside an echo with an MMSI, gives the same reports. So it is only suspected, and its stuck tracks show their age.
func TestARadarMayHaveHungIfOnlyABareFixThatNeverChangesVelocityMoves(t *testing.T) {
	for name, speed := range map[string]float64{"moored": 0, "under way": 5} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, func(w *waters) {
				seen, sender := w.hangFrom40To100(format{seenMs: 1, sigmasOnly: true}, speed, func(w *waters, b *boat) api.Report {
					fix := w.bareFix(b)
					fix.Ve, fix.Vn = b.U, b.V
					return fix
				})
				suspected := func(want bool) func(*boat) bool {
					return func(*boat) bool { return (w.step.MayHaveHung(0) || w.step.HasHung(0)) == want }
				}
				w.sail(10)
				w.want("the sender", 70, 0, sender, w.hasTrack(isNear))
				w.want("a suspected site, and no track that claims news", 15, 0, seen, func(b *boat) bool {
					return suspected(true)(b) && !w.hasTrack(func(_ *boat, track *api.Track) bool { return track.SeenMs >= msAt(40) })(b)
				})
				w.want("the sender", 40, 0, sender, w.hasTrack(isNear))
				w.want("a working site", 5, 0, sender, suspected(false))
			})
		})
	}
}

func (w *waters) bareFix(b *boat) api.Report {
	fix := w.fix(b)
	fix.Status, fix.Particulars, fix.HeadingDeg = api.Optional[uint8]{}, nil, api.Optional[float64]{}
	return fix
}

// hangFrom40To100 adds a radar that follows two dark boats but for those seconds, and always passes on a ship's fixes.
func (w *waters) hangFrom40To100(f format, speed float64, fix func(*waters, *boat) api.Report) (dark, senders []*boat) {
	seen, radar := []*boat{w.launch(0, 3000, 6, 0), w.launch(0, 4000, 0, 4)}, newSensor()
	sender := w.launch(0, 6000, speed, 0).sending(mmsi1, 30)
	radar.everyS = 1
	var echoes []api.Report
	w.site(coast.Radar, 0, -3000, func() []api.Report {
		if live := w.look(radar, seen); w.nowS < 40 || w.nowS > 100 {
			echoes = []api.Report{f.sent(live[0]), f.sent(live[1])}
		}
		return append(slices.Clone(echoes), fix(w, sender))
	})
	return seen, []*boat{sender}
}

func hangBeside(t *testing.T, f format, fix func(*waters, *boat) api.Report) {
	for name, speed := range map[string]float64{"moored": 0, "under way": 5} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, func(w *waters) {
				seen, sender := w.hangFrom40To100(f, speed, fix)
				w.sail(10)
				w.want("the sender", 70, 0, sender, w.hasTrack(isNear))
				w.wantHung(0, true)
				w.want("no track", 15, 0, seen, w.hasNoTrack)
				w.want("the sender", 40, 0, sender, w.hasTrack(isNear))
				w.wantHung(0, false)
			})
		})
	}
}

func TestTwoStuckEchoesDoNotHideAWorkingRadarsMooredShip(t *testing.T) {
	onSeeds(t, func(w *waters) {
		dark, radar := []*boat{w.launch(0, 3000, 6, 0), w.launch(0, 4000, 0, 4)}, newSensor()
		moving, moored := w.launch(0, 6000, 5, 0).sending(mmsi1, 30), w.launch(0, 1000, 0, 0).sending(mmsi1+1, 30)
		radar.everyS = 1
		var echoes []api.Report
		moored.status = api.Some[uint8](5)
		held := w.fix(moored)
		held.SeenMs = 0
		w.site(coast.Radar, 0, -3000, func() []api.Report {
			if w.nowS < 40 {
				echoes = w.look(radar, dark)
			}
			named := w.look(radar, []*boat{moving})[0]
			named.MMSI = moving.mmsi
			return append(slices.Clone(echoes), named, held)
		})
		w.sail(10)
		w.want("both ships", 100, 0, []*boat{moving, moored}, w.hasTrack(isNear))
		w.wantHung(0, false)
	})
}

func TestAMooredFixThatARadarPassesOnIsShownUntilTheNextIsDue(t *testing.T) {
	w := newWaters(t, 0)
	moored := w.launch(0, 1000, 0, 0).sending(mmsi1, 30)
	moored.status = api.Some[uint8](5)
	held := w.fix(moored)
	w.site(coast.Radar, 0, -3000, func() []api.Report { return []api.Report{held} })
	w.sail(10)
	w.want("the ship", 160, 0, w.boats, w.hasTrack(isNear))
}

func TestASlowRadarThatRepeatsItsLooksBesideALiveFixHasNotHung(t *testing.T) {
	onSeeds(t, func(w *waters) {
		dark, radar := w.launchBystanders(), newSensor()
		sender := w.launch(0, 6000, 5, 0).sending(mmsi1, 30)
		radar.everyS, radar.noise = oneOf[int64](w, 10, 20, 45, 60), 0.001
		var echoes []api.Report
		w.site(coast.Radar, 0, -3000, func() []api.Report {
			if look := w.look(radar, dark); look != nil {
				echoes = look
			}
			return append(slices.Clone(echoes), w.fix(sender))
		})
		w.want("a working site", 250, 0, dark[:1], func(*boat) bool { return !w.step.HasHung(0) })
	})
}

func TestOneStuckTrackDoesNotHangARadarThatRepeatsItsLooks(t *testing.T) {
	onSeeds(t, func(w *waters) {
		dark, radar := w.launchBystanders(), newSensor()
		radar.everyS = oneOf[int64](w, 2, 3)
		var table []api.Report
		w.site(coast.Radar, 0, -3000, func() []api.Report {
			if look := w.look(radar, dark); look != nil {
				if w.nowS > 50 {
					look[0] = table[0]
				}
				table = look
			}
			return table
		})
		w.want("a working site", 150, 0, dark[:1], func(*boat) bool { return !w.step.HasHung(0) })
	})
}

func TestACoastedTrackIsDroppedThoughItsPlacesAndVelocitiesAreRounded(t *testing.T) {
	onSeeds(t, func(w *waters) {
		sunk, radar, f := w.launch(0, 3000, 7.8, 1.4), newSensor(), format{degrees: 1e-5, mps: 0.25, seenMs: 1}
		radar.everyS = 1
		var last api.Report
		w.site(coast.Radar, 0, -3000, func() []api.Report {
			if w.nowS < 60 {
				last = w.look(radar, w.boats)[0]
			} else {
				track := radar.tracks[sunk]
				track.mean = track.carried(1, 0).mean
				track.cov.Scale(1 + 1/float64(w.nowS-40))
				radar.tracks[sunk], last = track, track.report(sunk.label)
			}
			return []api.Report{f.sent(last)}
		})
		w.sail(110)
		w.want("no track", 30, 0, w.boats, w.hasNoTrack)
	})
}

func TestAHungRadarsStuckTrackIsLeftOutThoughItHasABareMMSI(t *testing.T) {
	w := newWaters(t, 0)
	dark, radar := w.launch(0, 3000, 5, 0), newSensor()
	live, stuck := w.launch(0, 7000, 6, 0).sending(mmsi1, 30), w.launch(0, 8000, 6, 0).sending(mmsi1+1, 30)
	radar.everyS = 1
	var own []api.Report
	w.site(coast.Radar, 0, 0, func() []api.Report {
		if w.nowS <= 80 {
			own = append(w.look(radar, []*boat{dark}), w.bareFix(stuck))
			own[1].SeenMs = 0
		}
		return append(slices.Clone(own), w.fix(live))
	})
	w.sail(130)
	w.want("no track", 40, 0, []*boat{stuck}, w.hasNoTrack)
}

func TestAHungRadarWithOnlySigmasIsCalledSoThoughItRepeatsAFastShipsBareFixes(t *testing.T) {
	onSeeds(t, func(w *waters) {
		dark, radar, f := w.launchBystanders(), newSensor(), format{sigmasOnly: true}
		sender := w.launch(0, 9000, w.between(6, 12), 0).sending(mmsi1, 30)
		radar.everyS = 1
		var echoes []api.Report
		var fix api.Report
		w.site(coast.Radar, 0, -3000, func() []api.Report {
			if w.nowS <= 60 {
				echoes = f.allSent(w.look(radar, dark))
			}
			if w.nowS%10 == 1 {
				fix = w.bareFix(sender)
				fix.SeenMs = 0
			}
			return append(slices.Clone(echoes), fix)
		})
		w.sail(50)
		w.want("the sender as the site hangs", 45, 0, []*boat{sender}, func(b *boat) bool { return !w.hasNoTrack(b) })
		w.want("the sender, at a hung site", 60, 0, []*boat{sender}, func(b *boat) bool { return w.step.HasHung(0) && !w.hasNoTrack(b) })
	})
}

func TestARadarWithOnlySigmasHasNotHungWhileAnEchoWithAnMMSIMoves(t *testing.T) {
	onSeeds(t, func(w *waters) {
		dark, radar, f := w.launchBystanders(), newSensor(), format{mps: oneOf(w, 0, 0.05, 0.25), sigmasOnly: true}
		ship := w.launch(0, 9000, w.between(2, 12), 0).sending(mmsi1, 30)
		radar.everyS = 1
		var echoes []api.Report
		w.site(coast.Radar, 0, -3000, func() []api.Report {
			if w.nowS <= 60 {
				echoes = f.allSent(w.look(radar, dark))
			}
			named := f.sent(w.look(radar, []*boat{ship})[0])
			named.MMSI = ship.mmsi
			return append(slices.Clone(echoes), named)
		})
		w.want("a working site", 200, 0, []*boat{ship}, func(*boat) bool { return !w.step.HasHung(0) })
	})
}

func (f format) allSent(reports []api.Report) []api.Report {
	for k := range reports {
		reports[k] = f.sent(reports[k])
	}
	return reports
}

func TestARadarThatRepeatsLiveFixesHasNotHungWhenItsLastEchoEnds(t *testing.T) {
	wantRepeatedFixesShownFrom(newWaters(t, 0), 50)
}

func TestARadarsRepeatedFixesStayShownBetweenItsLastEchoAndItsNextFix(t *testing.T) {
	wantRepeatedFixesShownFrom(newWaters(t, 0), 41)
}

func wantRepeatedFixesShownFrom(w *waters, second int) {
	ferry, radar := w.launch(0, 3000, 13, 0), newSensor()
	radar.everyS = 1
	held := make([]api.Report, 3)
	for k := range held {
		w.launch(0, 7000+500*float64(k), 6, 0).sending(mmsi1+uint32(k), 30)
	}
	w.site(coast.Radar, 0, 0, func() (echoes []api.Report) {
		for k := 0; k < len(held) && w.nowS%10 == 1; k++ {
			held[k] = w.fix(w.boats[1+k])
			held[k].SeenMs = 0
		}
		if w.nowS <= 41 {
			echoes = w.look(radar, []*boat{ferry})
		}
		return append(echoes, held...)
	})
	w.sail(second)
	w.want("the ships", 60, 0, w.boats[1:], w.hasTrack(isNear))
}
