# The load that `export` advised took nothing from a folder

**Found by** an independent test of the fixes to exports, which caused it.

**How it showed.** GPT-2 is published without its prefix, and a folder now has the published names. With a `local` tensor, the command advised `strict=False`, which matched no name and said nothing.

**Fix.** The warning and the manual advise a single file, which has the sites' names. Keeping the sites' names wherever they only add a prefix would bring back the wrapped model that loads as random weights:
the command can't tell a wrapper's prefix from the one that transformers knows.

**Test.** `test_a_first_site_drops_no_tensor_of_the_first_weights_unnoticed`.

**Cost.** A script that loads such a folder with `strict=False` must change. The changelog says so.
