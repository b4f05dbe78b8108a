# The console: 12,000 vessels without a graphics card, and never a silent freeze

**Outcome.** A worker paints a plain 2D canvas, which took the main thread from 186 ms a second to 30. The page tells a picture's age by the cluster's clock, and says when it is stale.

*The figures here are of [the first version](README.md#the-first-version), and some details have changed since. The decision still stands.*

## Drawing

The limit is 50 ms of the main thread for an update of 12,000 vessels. We count everything that the thread does in a second,
by the browser's own processor time, so the clock, the lists, layout and garbage are in it too. Chromium 156 ran headless at
1920 × 1080 with no graphics card, which is also what a thin client or a remote desktop gives.

We chose a plain 2D canvas over deck.gl or MapLibre, without measuring them: it needs no WebGL, and the whole script is under
100 kB. We guessed that 12,000 small triangles would take some 15 ms. **They took ten times that.** For quick turns we played
ten recorded seconds of the coast to the page, and took the mean of 8 s, once or twice each, on a machine with a load average of 40 to 60:

| main thread, ms a second | whole coast, 12,200 | strait, 3,300 |
| --- | --- | --- |
| every vessel a shape, on the main thread (`0feb4fe`) | 186 | 91 |
| specks in a wide view; list symbols as images; two frames a second in place of five (`a99cf67`) | 51 | 59 |
| painted by a worker, on canvases handed over to it (`b1e8e72`) | 30 | 16 |

The trace held two surprises. Each row of the attention list had a small canvas for its symbol, and the browser
handled every one in every frame. And most of the cost of drawing came after our script had ended, when the browser turned the
calls into pixels. Timing our own function would have shown 8 ms for the strait, where the thread spent 59.

Specks alone left the strait, where shapes are needed, over the limit. So all painting moved to a worker. It is sent only the parts
of the scene that changed, and only when it has finished the last. The price is one more way to freeze, so the page covers the
chart if the worker has not answered in 2 s. That cover has no test.

`make bench-console` runs the page for ten minutes against three real nodes under the full coast. Every run is here. Other work shared
the machine; in the last two the browser was pinned to three cores and the cluster to others.

| commit | load average | median | p99 | worst | |
| --- | --- | --- | --- | --- | --- |
| `0feb4fe`, one minute | about 45 | 177 ms | 335 | 367 | missed |
| `f353dfb`, stopped after six minutes | up to 285 | 32–49 by minute | | 97 | missed; the cluster was itself late |
| `e9ecb25` | 20–230 | 32.0 | 68.6 | 79.0 | missed |
| `f7b39aa` | about 110 | **28.4** | **42.0** | 54.6 | met at p99 |

When the cluster is starved its regions arrive far apart, and the page went over all vessels again for each group. The last
commit waits up to 400 ms for a region that is one second behind, and makes fewer passes. The machine was also calmer, and we
cannot say how much of the gain is which.

In the last run the page's heap was 10.6 MB after two minutes and 11.0 MB after ten, with under 180 nodes in the document. The
whole process, painter included, used 70 to 81 ms a second. **Its resident memory was not flat:** it rose from 304 to 364 MB,
and ended at 356. The run before levelled off at 385 to 400 MB from the fifth minute. That looks like the allocator rather than a
leak, but the worker's heap was not measured apart, and a watch lasts longer than ten minutes. Run it for hours.

## Telling the age

A desk's clock may be wrong. Taking the time from the pictures themselves would hide a cluster that is steadily late. So the page reads
the cluster's clock every 20 s, and between readings believes whichever of its two own clocks has run further, since one stops in
sleep and the other can be set back. A region is marked at 2.5 s. The browser test samples the page through a frozen node, a
killed one and a lost majority, and fails if a picture over 2.75 s old is still called live, or if time goes back. With one node down
the picture on the screen was at most 1,965 and 2,215 ms old, in two runs.

## What the screenshots showed

`make screenshots` takes them, by day and by night.

- An age in tenths of a second flickered all day and said nothing. It now reads "under 2 s" until there is news.
- The list of conflicts was half "cleared": many flags last a second or two. A flag must now hold 3 s to get a row.
- At a working scale an ellipse of 25 m is smaller than its symbol, so ten of them were a blot. They have their own close-up.
- Fitting a false broadcast 1 km away into that close-up shrank the rest to a dot. It is now an arrow at the edge. The first
  arrow also accused an honest camera, whose report was merely in its 5% tail; only reports of weight 0 get one.
- One screenshot had no land at all. `this.unsent.land = await …` takes `this.unsent` before it waits, and it had been replaced.
- An empty sea beyond the coast's bounds looked the same as a watched one. The limit is now drawn.
