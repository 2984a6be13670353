# A Trainer made one more step after the run had ended

**Found by** an independent test of the clients.

**How it showed.** One site evaluated while another took the run to `max_steps`. Its next step was stale, so `train()` raised.

**Cause.** The callback looked at the run's step only in `on_step_begin`, when the Trainer has its batches and can't be stopped.

**Fix.** It looks before the Trainer takes batches. At the end it gives none, and asks for the save that a last step gets.

**Test.** `test_a_job_makes_no_step_once_others_have_ended_the_run_but_saves`.
