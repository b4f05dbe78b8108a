# S-6 One site's long texts stopped all of its sector's mail

**How it showed.** A backlog with long names made a parcel too large for the log. It was sent again until its letters expired, with an
honest site's among them.

**Cause.** A parcel was bounded by its count of reports.

**Fix.** Mail waits in a `Sack`, in pieces of at most 256 KiB, and a parcel takes 2 MiB. Senders with little waiting go first, and each
sender's pieces stay in order. A notice too long for a parcel goes in numbered parts.

**Cost.** A new field in a notice. The old program takes only the first part of one, which is over 2 MiB of claims.

**Test.** `TestOneSitesLongTextsDoNotStopItsSectorsMail`, `TestParcelsAreBoundedByBytesAndAFloodDelaysOnlyItsOwnSite`.

**Attacked.** Three sites sent 12,000 reports and moves each, with every text at its longest and all of control characters, beside a notice of 12,000 claims, some with 3,000 labels.
All the reports and claims arrived, and the largest parcel had 3.1 MiB, of the 7 that the log takes.
