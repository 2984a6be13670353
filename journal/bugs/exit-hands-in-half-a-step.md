# `sys.exit` in the middle of a step handed that half in

**Found by** a review of [how a program ends](worker-drops-last-work.md).

**How it showed.** A main program changed a third of its weights and called `sys.exit(1)`, as a signal's handler may, and the run got that third. And `sys.exit(0)` inside a site's `with` block dropped whole steps.

**Cause.** `atexit` isn't told of a `SystemExit`, so it counted as a normal end. The `with` block took it for a failure.

**Fix.** The program's outermost frame shows whether it returned. If it didn't, the site hands in its work only if no step is under way: an optimizer isn't writing, or an `ArraySite`'s samples
are as its last step left them. The `with` block does the same for an exit code of 0.

**Tests.** `test_a_main_program_that_exits_hands_in_only_whole_steps` and `test_an_exit_inside_a_step_hands_in_no_half_of_it`.

**What failed.** The code itself can't be had. A wrapper of `sys.exit` would miss `raise SystemExit`, and `sys.exit(main())` looks the function up before the site exists. So whole steps are handed in at any code.

**Cost.** An `ArraySite` that edits its arrays after its last `step` and then calls `sys.exit` loses its unsent steps, with a warning.
