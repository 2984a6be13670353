# A bar didn't end a file that a site had open

**Found by** a review of the open bugs.

**How it showed.** The operator barred the file behind a spike, and went back. The site that had it open trained the rest of it into the restored model.

**Cause.** A site looked at bars only when it took a batch, and a file is one batch. It never heard of a bar on versions, which only took back places that it had yet to use.

**Fix.** A set's terms have the barred places too. Before each batch of rows, the first rank asks whether an open file is barred, and all ranks drop that file's unread rows.

**Test.** `test_a_bar_ends_a_file_that_a_site_has_open`, for both kinds of bar.

**Cost.** In a site of several ranks, one small broadcast for each batch of a stream. Each site gets a set's barred places whenever its terms change.
