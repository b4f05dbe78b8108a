# `backup` did not say that it took only seals, and `init` took a drained name

**Found by** a scripted trial of the real programs.

**How it showed.** A first backup after history had left for the store said "copied 17 stretches" (H-1004). A cluster that was restored under a drained name had two replicas, and nothing warned (H-1006).

**Cause.** The sum of a backup's runs left out `OnlySeals`. `init` never asked `launch.IsDrained`.

**Fix.** `Copied.Then` is the one sum. `launch.Prepare` refuses a name that its folder marks as drained. `status` still does not warn of a log with fewer replicas than were configured, so a name that was drained from another folder is not caught.

**Tests.** `TestTheSumOfABackupsRunsSaysWhatHasOnlySeals`, `TestADrainedNameCannotBeSetUpAgain`.

**Cost.** None.
