# C-1022 The guides do not work as printed (open)

**Found by** using the console in a browser, as an operator would.

`credential issue --zone harbour` refuses the name of a zone that was drawn in the console. Its id is shown nowhere.

**Test.** `checks/open/access/C-1022.py`, marked.
