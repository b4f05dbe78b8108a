# L-70 A store that had been set aside went on compacting

**How it showed.** Simulated seed 72036 did not end, in two runs of eight.

**Cause.** Pebble could not create a file in the folder that had been moved away, and tried again at once, for ever. A real node replaces its process then. In simulation the loop stopped the clock.

**Fix.** A file that cannot be created halts the store, as any other refused write does.

**Test.** `TestAStoreWhoseFolderHasGoneHaltsAtItsNextFile`.
