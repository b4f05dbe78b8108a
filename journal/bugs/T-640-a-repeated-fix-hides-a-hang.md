# T-640 A fast ship's repeated fix hides a radar's hang (open, as part of T-282)

**Found by** an independent test of T-613's fix, which brought it.

**How it shows.** A radar's four echoes stick while it repeats one ship's live fixes. If it states only sigmas and bare MMSIs, the stuck tracks stay for 120 s, where they stayed for 3, and no `blind` comes. Otherwise they stay for 31 s, and `blind` comes after 61 s, for 33. No track left `bound_m`.

**Cause.** That fix now counts as a sign of life, as a slow ship's always did. So T-282 has more cases.

**Why the fix stays.** Without it the ship is missing for good, which is worse. No repair was tried.

**Test.** T-282's marked test has the same cause. This scene has none of its own.
