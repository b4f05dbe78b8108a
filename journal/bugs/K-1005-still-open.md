# K-1005 Copies of the disks delete the original's history (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** A cluster that is started from copies of the disks deletes the original's history in the S3 store, which is the only copy.

**A fix to try.** Fence the folder: write a token to the store and the log, and delete only while the store's token is in one's own log.

**Test.** `checks/open/tools/K-1005.py`, marked.
