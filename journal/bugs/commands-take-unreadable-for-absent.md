# The commands took an unreadable file for an absent one

**Found by** reading the code, after read errors had destroyed a ledger.

**How it showed.** With an error on the mark in `DIR/formatted`, a second `format` went through, and `serve` skipped its check for a disk from before
`format --again`. `revoke` wrote a new list over one that it couldn't examine, and `init` a new credential.

**Cause.** `Exists` and `ClusterFolder::Formats` took any error for absence, and `NoteFormat` wrote over a mark that it hadn't read.

**Fix.** Only a missing file counts as absent, in `Exists` and `ReadIfAny`. Any other error ends the command, with the file's name.

**Test.** `tests/cli/test_unreadable_files.py`.
