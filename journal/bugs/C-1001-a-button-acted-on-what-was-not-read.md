# C-1001 "Acknowledge it" could acknowledge a call that nobody had read (fixed)

**Found by** using the console in a browser, as an operator would.

**Cause.** Buttons refused a click only if another element had slid under the pointer. The banner keeps its button when its call changes. A key on it would have guarded the mouse alone, and only while that lay quite still.

**Fix.** A button whose subject can change names it (`panels/aim.ts`). It refuses a press for a second after a change, and once more if the pointer or the focus lay on it then.
That covers the banners of calls and of unsaved writes, a doubted note, and removing a zone or a list. The button for ended alerts keeps to those that had ended when the pointer came to it.

**Test.** `aim.spec.ts`, with the pointer and with the keyboard.
