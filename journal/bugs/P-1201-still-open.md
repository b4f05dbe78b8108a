# P-1201 Plain JSON sites make pictures late, with no fault (open)

**Found by** the full coast on separate machines, in one run.



**Test.** `checks/open/overload/P-1201.py`, marked.
