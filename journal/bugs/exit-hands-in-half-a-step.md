# `sys.exit` in the middle of a step handed that half in

**Found by** a review of [how a program ends](worker-drops-last-work.md).

**How it showed.** A main program changed a third of its weights and called `sys.exit(1)`, as a signal's handler may, and the run got that third. And `sys.exit(0)` inside a site's `with` block dropped whole steps.

**Cause.** `atexit` isn't told of a `SystemExit`, so it counted as a normal end. The `with` block took it for a failure.

**Fix.** The program's outermost frame shows whether it returned. If it didn't, a PyTorch site hands in its work only if no optimizer is writing. Its `with` block does the same at an exit code of 0.
An `ArraySite` [keeps a copy](cpp-rank-ends-late.md) of what its last `step` saw, and hands in only that.

**What failed.** The code itself can't be had: a wrapper of `sys.exit` would miss `raise SystemExit`, and `sys.exit(main())` looks the function up before the site exists. So an `ArraySite` took any
change since its last `step` for half a step. An independent test then lost all 20 steps of a program that clipped its weights and returned 0, and that was taken out.

**Tests.** `test_an_exit_inside_a_step_hands_in_no_half_of_it` and `test_a_main_program_that_exits_hands_in_only_whole_steps`.

**Cost.** One more copy of the arrays, and a pass over them at each step. An edit after the last `step` is never sent, where it was if unsent steps came before it.

**Since 0.5.0** [no frame is read](../statements.md#without-stack-frames). Every exit hands in the finished steps.
