# T-23 A broadcast that leapt no longer raised its alert

**How it showed.** In the drill of `patchy-jumps`, seeds 1 to 3, 10 spoofers of 30 raised an alert, where 15 did at bd2a8d3. It came with the fix of [T-5](T-5-leaping-broadcast.md).

**Cause.** The watch allows a jump three sigmas of the track. The tracker now widens a track that has leapt until it reaches both places, so its ellipse excused any leap.

**Fix.** A `disputed` track is allowed no more than the sigma that it had before. That drill now finds 16, and raises no more needless alerts.

**Cost.** None was seen.

**Test.** The case "a jump, and a wide ellipse" of `TestWhatMakesASpoof`.
