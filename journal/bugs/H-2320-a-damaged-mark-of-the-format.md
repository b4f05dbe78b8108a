# A damaged mark of the format kept a node down

**Found by** a scripted trial of the real programs, after a reading of the fix for H-1000, which caused it.

**How it showed.** With the small files of its history zeroed, a node exited at every start, until somebody deleted `restored.json`. Release 0.9.0 rejoined unaided.

**Cause.** Only a restored node used to have that file. It now holds every node's format, and any damage to it was still fatal.

**Fix.** It is fatal only to a node that has yet to run after a restore, which needs to know where its logs begin. Any other writes the file again.

**Test.** `TestADamagedMarkOfTheFormatStopsNoNodeAndIsWrittenAgain`.

**Cost.** A program cannot tell that a disk is of a later format while its mark is damaged.
