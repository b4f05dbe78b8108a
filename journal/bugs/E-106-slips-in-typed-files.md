# E-106 Slips in typed files changed their meaning in silence

**Found by** an independent test of inputs.

**How it showed.** `[-1.3, 50,7]` was a corner 78 km south. A second `zones` replaced the first. A missing `south` was the equator. `retention_days: 030` kept 24 days.

**Cause.** Five places each called a decoder with its defaults. Those fit any list into an array, keep the last of two keys, and follow YAML 1.1.

**Fix.** `internal/strict` reads coast files, settings and request bodies. It decodes as before, and then walks the tokens beside the type, to name the first slip.
The value is still filled in, so a running cluster reads its stored coast file exactly as it did. The older fallback for flawed files would have turned the id `0017` into `15`.

**Cost.** Each such text is scanned twice. A `node.yaml` with an octal number no longer starts its node, and `PUT /v1/sites/ID` needs `range_m`. Two tests of tolerances gained a `range_m` in their input.

**Tests.** `TestASlipIsRefusedWithItsPlace`, `TestFilesAsPeopleSaveThemAreRead`, `TestASlipInACoastFileIsRefusedButARunningClusterReadsItAsBefore`, and three cases in `live/strict_test.go`.
