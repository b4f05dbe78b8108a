"""T-1003: a coast's best radar is called overconfident, and loses its weight, because the vaguer ones trail alike.

Forty dark boats are seen by five exact Kalman filters with independent noise: one with echoes of 6 m, and four of 50 m.
The control's four have 15 m. --variant shared: one of 15 m and four of 60 m, with a third of their noise's variance in common.
"""
from fleet import *


def case(args, play):
    s = Fleet(args.seed, args.seconds or 300, count=40, q=0.05)
    sharp, vague, share = (15, 60, 0.36) if args.variant == "shared" else (6, 50, 0)
    common = s.white()
    for k, sigma in enumerate([sharp] + 4 * [2.5 * sharp if args.control else vague]):
        s.kalman(f"radar-{k}", 6000 * (k - 2), -14000, sigma, unit=share**0.5 * common + (1 - share)**0.5 * s.white())
    finals, seconds = play(s), range(60, s.seconds - 5)
    inflation = np.array([[y.get("inflation", 1) for y in x["sources"] if y["site"] == "radar-0"][0] for t in seconds for x in finals[t]])
    fused = np.mean([np.sum((s.xy(x) - s.true(t)[int(x["sources"][0]["label"]), :2])**2) for t in seconds for x in finals[t]])**0.5
    alone = np.mean([np.sum((s.newest("radar-0", t)[0] - s.true(t))[:, :2]**2, 1) for t in seconds])**0.5
    for site in s.states.values():
        print(site["id"], site["state"], site.get("reason", ""))
    return (inflation >= 3).mean() > 0.1, (f"the honest radar ({words(s.score(60)['radar-0'])}) is inflated 3 times or more for {100 * (inflation >= 3).mean():.0f}% of the time, "
                                           f"up to {inflation.max():.0f}; the picture errs by {fused:.1f} m, and that radar alone by {alone:.1f} m")


main(case, __doc__)
