# P-1200, K-1029 One fault makes pictures late (open)

**Found by** the full coast on separate machines, in one run.

## P-1200



**Test.** `checks/open/overload/P-1200.py`, marked.

## K-1029

**How it shows.** One picture took 2.03 s under a single fault, twice (runs 195 and 196). A call took 2.95 s to the pager as a node was killed, for 2.

**Test.** `checks/open/overload/P-1200.py`, marked.
