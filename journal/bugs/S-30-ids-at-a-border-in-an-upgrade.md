# S-30 An upgrade renamed the vessels near a border, without `was`

**How it showed.** If all of a sector's nodes stopped for an upgrade, its vessels within 700 m of a border came back under new ids, and nothing linked those to the old.
The guide to sectors admitted this, but the contract lets an id change only if `was` lists the former one.

**Cause.** The new rules begin from a handover that is some seconds old. A later final may have given such an id to the neighbour, so they left it out altogether.

**Fix.** They still do not show the id, but the vessel that has its labels lists it in `was`. One that has stopped broadcasting also keeps its MMSI (`Name.Former`, in `sector/handover.go` and `tracking/name.go`).

**Cost.** One more field for each inherited id in a checkpoint. The handover's form is as it was.

**Test.** `TestAVesselThatNewRulesRenameAtABorderListsItsFormerID`.

**Attacked.** By reading only. A former id is never claimed, by its labels or by an MMSI, so it cannot be shown twice. Nothing was found.
