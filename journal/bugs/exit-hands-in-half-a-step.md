# `sys.exit` in the middle of a step hands that half in (partly open)

**Found by** a review of [how a program ends](worker-drops-last-work.md).

**How it shows.** A main program changed a third of its weights and called `sys.exit(1)`, as a signal's handler may, and the run got that third. And `sys.exit(0)` inside a site's `with` block dropped whole steps.

**Cause.** `atexit` isn't told of a `SystemExit`, so it counted as a normal end. The `with` block took it for a failure.

**Fixed.** The program's outermost frame shows whether it returned. If it didn't, a PyTorch site hands in its work only if no optimizer is writing. Its `with` block does the same at an exit code of 0.

**What failed.** The code itself can't be had: a wrapper of `sys.exit` would miss `raise SystemExit`, and `sys.exit(main())` looks the function up before the site exists. So an `ArraySite` took any
change since its last `step` for half a step. An independent test then lost all 20 steps of a program that clipped its weights and returned 0, and that was taken out. Such a site must use `with`, which drops unsent work at
any `sys.exit`: for a while it trusted the code 0, and a handler of SIGTERM handed in half a step.

**Tests.** `test_an_exit_inside_a_step_hands_in_no_half_of_it` and `test_a_main_program_that_exits_hands_in_only_whole_steps`, of which one case is expected to fail.
