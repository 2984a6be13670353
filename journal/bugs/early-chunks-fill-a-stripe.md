# One site's credential could make a stripe hold 8 GiB

**Found by** the project, which had calculated it.

**How it showed.** Each of a site's 5,000 connections to a stripe could send a chunk of 1.25 MiB without credit, and the stripe kept it while it
waited for the head's order.

**Cause.** A frame was read whole before its connection was asked whether it could take it.

**Fix.** The header is read first, and the body stays in the socket until there is credit for it. Each connection still has about 0.3 MiB of buffers,
so 5,000 can cost 1.5 GiB. That many are needed for a site of 4,096 ranks, and a site that means harm has to be revoked.

**Test.** `test_chunks_that_come_without_credit_take_none_of_a_stripes_memory`, in `tests/cli/test_credentials.py`.
