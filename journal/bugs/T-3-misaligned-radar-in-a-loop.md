# T-3 A misaligned radar in an honest relay loop doubled most vessels

**How it showed.** With `loop-range`, up to 72% of vessels were shown twice, at an ANEES of up to 236.

**Cause.** Each site of the loop reports every vessel twice: the radar's displaced track, and a sound one. The displaced tracks had
witnesses, which were their own copies, so no offset was looked for. Nor could one offset for a whole site have been right.

**Fix.** The audit looks for an offset among a site's own tracks (`audit/twins.go`). A site that has one is *mixed* (`audit/mixture.go`).
Each of its reports is widened along the offset, so that both kinds join their vessel, and it is no witness. The radar's offset is then found as usual.
- Once a radar is shifted, its peers are tried against its offsets on three twins, moored ones too. That is what finds a receiver with little water in common with it.
- A broadcast that only mixed sites pass on makes no bond, and teaches nothing about hulls.
- For a site's first five looks, its tracks start wide towards neighbours that move alike and have other witnesses (`unaudited.go`).
  With nothing excused, `wrong-range` then read an ANEES of 0.4 where it had read 4.2.

That left three cases, which are mended too.
- **Few vessels, or no site outside the loop.** The vote needed about seven vessels that others see. Seed 272 of `random`, with three, doubled them all. A relay's twins are now weighed by their likelihood
  (`audit/charge.go`), as in [T-17](T-17-misaligned-radar-on-a-quiet-coast.md), and what is found is handed to every site that carries the same tracks.
- **A misaligned radar did not seem like its own copies,** since they were compared after different corrections. They are now compared as they were sent.
- **Among hulls,** on seed 4 of `loop-range+hulls`, a moored boat's widened broadcast joined a neighbour's echoes, and that sharp track bore its name. Such a track now reaches the broadcast (`strayName`).
  In a cold start, one MMSI in two places close together is also widened with no other witness. The seed read 1.3, and reads 0.6.

**Cost.** None was seen on honest coasts, but for wide ellipses in a crowd in the first 5 s of a cold start. With the fault, area is about 1.3 times the oracle's, and 2 to 3 times among hulls.

**Tests.** `TestAMisalignedRadarIsNotBorneOutByItsOwnRelay`, `TestAMisalignedRadarInALoopLeavesASparseCoastConsistent`, `TestAMisalignedRadarInALoopLeavesACoastOfHullsConsistent`,
`TestAMisalignedRadarInALoopLeavesAQuietCoastConsistent` and `TestAColdStartWithAMisalignedRadarBeginsWide`. `TestVesselsInFormationAreNotTakenForAMisalignedRadar` guards against the fix going too far.

**Attacked.** Shuffled arrivals gave the same finals on seed 20244 of `random`, which has such a loop. The search for twins was 6% of the time that `coast` takes, and now reads only its own site's members of a group.
What broke the doubt that this fix shares is under [T-17](T-17-misaligned-radar-on-a-quiet-coast.md).
