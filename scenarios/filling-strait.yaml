about: A fifth of the full coast, whose strait fills from 600 to 4,000 vessels in half a minute.
extends: fifty
duration_s: 170
strait: {vessels: 4000, latecomers: 3400, filling: {from_s: 40, until_s: 70}}
