# A program crashed at its exit while another thread's `Join` dialed

**Found by** an independent test of the clients.

**How it showed.** 15 of 400 Python programs ended with SIGSEGV or SIGABRT, and 17 of 40 in C++.

**Cause.** OpenSSL tears itself down at exit, while the link's thread still made handshakes.

**Fix.** The library tells OpenSSL not to, as it is loaded. Python also ends a join that still waits, and waits for that, before it exits. For a C++ program that started OpenSSL first, a handler that is
registered as the library loads stops the sites' threads, and waits for a `Join` that is reading its credential. It runs after the program's own handlers, which may still call `Leave`, and before OpenSSL's.

**Tests.** `ExitDeathTest.LeavesOpenSslStanding`, `ExitDeathTest.StopsDialingBeforeItTearsDownAnOpenSslThatTheProgramStartedFirst` and `test_a_join_that_still_dials_is_ended_before_the_process_is`.

**What failed.** The first half alone passes the finder's script, but in a trial 12 of 400 programs still crashed if they had imported `hashlib` first, which starts the same OpenSSL.

**Cost.** An exit waits up to 5 s for a thread that is held up in one of the program's callbacks.
