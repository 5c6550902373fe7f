# The upgrade could not load the satellite image

**Found by** an independent tester (a model). The stripped release build had 11.0 MB, and format 3 carries 8 MiB.

**Cause.** The upgrade's test loaded a short string instead of the image.

**Fix.** The profile `satellite` optimizes for size, with link-time optimization and one codegen unit, and keeps the cryptography and the erasure code at level 3. It gives 6.7 MB on x86-64. `tools/build_arm_satellite.sh` uses it.

**Considered.** One codegen unit alone gave 10.0 MB.

**Cost.** The speed of the smaller code was not measured.

**Test.** `upgrade_flying_fleet_from_format_3` loads the ARM image through real passes.
