# A lost dictionary of several files could not be uploaded again

**Found by** an independent tester (a model). `command upload` took each file for a software image.

**Cause.** It took one path, and the registry names the digest of the joined files.

**Fix.** It takes several, and refuses them unless they are a dictionary of the registry. A single part is still uploaded as an image, and the output says so.

**Cost.** None.

**Test.** `upload_dictionary_of_two_files_again`.
