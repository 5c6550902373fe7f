# The images of ended loads blocked every upload for 30 days

**Found by** an independent tester (a model), on real processes, without any fault.

**Symptom.** After 16 loads of 8 MiB had ended, their operator could upload nothing.

**Cause.** An upload was charged whenever no held command needed it, so it returned to its share when its command ended. Only uploads older than 30 days were deleted for space.

**Fix.** When its last held command ends, an upload moves to a share whose oldest images are deleted whenever a new upload needs space. Gateways do not offer those to each other, or they would copy them back.

**Cost.** A second command for the same image, approved after the first has ended, can need another upload. Its status says so. The image of a load that was never approved stays charged for 30 days.

**Test.** `accept_upload_although_images_of_ended_loads_exceed_the_store` in `orbital-command`.
