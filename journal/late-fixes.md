# Late fixes
