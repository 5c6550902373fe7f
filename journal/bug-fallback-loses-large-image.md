# A fallback to a96668e5 lost an image above 1 MiB

**Found by** an independent tester (a model). The satellite had the whole image of a timed load, fell back, and missed the load.

**Cause.** Blobs were stored in records of 1 MiB in format 3 too, and that release reads only the first.

**Fix.** On a satellite in format 3, the first record holds every chunk. The other records stay, as this release reads both layouts.

**Cost.** In format 3, a satellite keeps a new image in memory, and writes its first record again as it grows, as a96668e5 does.

**Test.** `store_whole_image_in_its_first_record_while_a_satellite_can_fall_back` in `orbital-command`.
