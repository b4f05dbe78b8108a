about: From 45 s, every site scans twice as often for a minute.
duration_s: 135
surge: {from_s: 45, until_s: 105}
