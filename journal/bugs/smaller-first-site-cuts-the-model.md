# A first site with a tied head dropped the first weights' own head

**Found by** an independent test of the clients.

**How it showed.** The folder's model was untied, and the site's tied. The export loaded with a random head. A site with fewer layers cut those off, and nothing said so.

**Cause.** A tied tensor took the first of its names that the file had, and nothing looked at what was left over.

**Fix.** The hub refuses a tie of tensors that differ in the file. Other leftovers may be local, or left out on purpose, so an export to a folder names them.

**Test.** `test_a_first_site_drops_no_tensor_of_the_first_weights_unnoticed`.
