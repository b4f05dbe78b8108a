# A harbour chart

**The problem.** The built-in coastline is good to a mile, so at harbour zoom ships lie ashore. The console could draw tiles, but the guide named two tools and no command.

| option | what came of it |
| --- | --- |
| `ogr2ogr` for each layer, and then tippecanoe | Not built: a second tool, which Debian 12 lacks |
| Read S-57 in the program | Not built: a large format, with updates, that GDAL reads already |
| **A script that gathers the drawn layers into a GeoPackage, and has GDAL write the tiles** | Chosen. It needs GDAL 3.8, and Debian 12 has 3.6 |

With GDAL 3.13, NOAA's cell US4MD81M and its three updates (3.6 MB) became 3.3 MB of tiles in 7 s. The console showed Annapolis with its piers, depth contours and buoys.
That showed a fault of the console: each tile cut the names at its edge. They are now written after all tiles.
No test runs the script. Cells of several scales are drawn over each other.
