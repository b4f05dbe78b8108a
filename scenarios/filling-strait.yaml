about: The full coast, whose strait fills from 600 to 10,000 vessels in half a minute.
extends: coast
duration_s: 170
strait: {vessels: 10000, latecomers: 9400, filling: {from_s: 40, until_s: 70}}
