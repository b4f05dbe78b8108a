# E-107 One call ends another's emergency (also C-3)

**Found by** an independent test of the inputs, and an independent test of the console.

**How it showed.** A nameless fire ended a nameless man overboard. A PAN-PAN ended its sender's "sinking".

**Cause.** Nameless calls at one site were one caller, and new words replaced the old.

**Fix.** [A caller's alert follows from the set of its calls](../sets-of-calls.md). Nameless calls match only by their words. A relay without a casualty names its sender.

**Test.** `TestEveryCallIsInOneOpenAlertHoweverItComes` and `TestEveryFormOfCallForHelpIsPassedOnOnce`.
