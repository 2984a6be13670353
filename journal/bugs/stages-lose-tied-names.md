# A run that a pipeline began lost the names of tied tensors

**Found by** an independent test of the clients.

**How it showed.** The last stage declared its head as `Place(name="embed.weight")`. `export --repeat-tied` had no `head.weight`.

**Cause.** A site sent only the other names that its first rank knew. Those weren't renamed by their places either, so a tie inside a renumbered stage went under another layer's name.

**Fix.** The ranks pool their names. A place that names a tensor which another stage holds under that very name declares a tie, and its local name is one more name. Any other place only renames.

**Test.** `test_a_run_that_stages_began_has_every_name_of_their_tied_tensors`.

**Cost.** One more small exchange between the ranks at joining.
