# T-33 A false doubt widened two honest radars for 50 minutes

**How it showed.** Two ships keep station, and each is seen by one radar. That gives the reports of a misaligned radar, so [both radars are widened](T-17-misaligned-radar-on-a-quiet-coast.md).
The ships then parted in plain view, and a vessel far from both still had a sigma of over 300 m seven minutes later.

**Cause.** Only a vessel that both radars saw could speak against a doubt, and only if it did so strongly.

**Fix** (`audit/pair.go`). A doubt that no unrelated vessel has borne out remembers the two tracks that it rests on. One vessel never parts from itself, so once no distortion explains the way between them, the doubt ends within 10 s.
Weak evidence against a doubt now shortens it in proportion, and each of its less likely shapes fades while vessels speak against that.

**Cost.** None was seen. If the two ships sail out of sight together, nothing has contradicted the doubt, and it still lasts up to 50 minutes.

**Test.** `TestADoubtLapsesOnceTheEvidenceContradictsIt`.
