# W-23 A wide view drew no ellipse, however large

**How it showed.** Below zoom 9, a vessel whose ellipse was 15 km across was a speck.

**Cause.** The painter drew specks and returned before the ellipses.

**Fix.** Every ellipse that is larger than its symbol or speck is drawn.

**Cost.** A wide view has more to paint.

**Test.** In the browser: "an ellipse that is far larger than its symbol is drawn at any zoom".

**Attacked.** In the browser at zooms 7 and 5.5. The ellipse was drawn at both.
