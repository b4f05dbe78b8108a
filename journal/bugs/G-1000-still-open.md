# G-1000 No scan of the integrator's guide can be sent (open)

**Found by** following the guides as a newcomer would.

- **Steps.** paste the commands of docs/integration.md into bash.
- **Expected.** the printed answers.
- **Got.** `the scan is not JSON: expected a string at byte 109` (3 of 3). Every verdict, the track, the export and the offline `fuse` then fail or are empty. With the line joined, all the page's answers match.
- **Cause.** docs/integration.md:84 continues its line with `\` inside single quotes, so the backslash is sent. `checks/outputs/test_examples.py:29` deletes it before running the page.
- **Fix.** drop the backslash, and let the test give bash the text unchanged.

**Test.** `checks/open/guides/G-1000.py`, marked.
