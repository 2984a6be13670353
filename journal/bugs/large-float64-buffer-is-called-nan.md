# A finite float64 buffer above 3.4e38 kept a site out, as "not finite"

**Found by** an independent test of the clients.

**How it showed.** A model kept its best loss in a float64 buffer, which began as `sys.float_info.max`. `join` raised that the tensor isn't finite. With an infinity there, the site joined.

**Cause.** `Split` in `src/numeric/buffer_values.cc` stores a double as a sum of floats, which overflows. By the code, values under 1e-45 likewise become zero.

**Fix.** The largest and the lowest double have stand-ins. A reader gets an infinity for them, whose second float keeps the stand-in, so an export has the exact value. Other values beyond fp32's range get an error that says so.

**Seen on the way.** A reader got a stand-in's value in each of a double's three floats. So the largest fp32 in a float64 buffer was read and exported as three times that. It is now in the first float only.

**Tests.** `test_wide_buffers.py`, whose case of 1e300 is expected to fail.

**Ended in 0.5.0.** [Such a value travels as its bits](../statements.md#huge-values-in-buffers), and that case passes.
