# An fp16 export had infinities

**Found by** an independent test of stored data.

**How it showed.** The first site held a tensor in fp16, and the hubs' value was over 65,504. `export` exited with 0 and wrote an infinity.

**Cause.** The check ran only if `--dtype` changed the type, but hubs hold fp32 whatever the sites do.

**Fix.** Whatever is written as fp16 is checked. A buffer that doesn't fit is written as fp32, since no option chooses its type.

**Test.** `test_fp16_never_turns_a_large_value_into_infinity`.

**Cost.** None.
