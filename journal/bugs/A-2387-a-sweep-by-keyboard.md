# A-2387: the keyboard swept up alerts that nobody had read

**Found** in a browser, while testing the fix of C-1001, which had missed it.

**How it showed.** With the focus on "Acknowledge the 2 that have ended", a third alert ended. Enter acknowledged all three.

**Cause.** Only the pointer's arrival fixed which alerts the button was for.

**Fix.** The keyboard's focus does so too, and so does a press after which either stays on the button.

**Test.** "the keyboard sweeps up no alert that has ended since it came to the button", in `console/tests/aim.spec.ts`.
