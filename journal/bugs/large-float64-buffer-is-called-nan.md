# A finite float64 buffer above 3.4e38 keeps a site out, as "not finite" (open)

**Found by** an independent test of the clients.

**How it showed.** A model kept its best loss in a float64 buffer, which began as `sys.float_info.max`. `join` raised that the tensor isn't finite. With an infinity there, the site joined.

**Cause.** `Split` in `src/numeric/buffer_values.cc` stores a double as a sum of floats, which overflows. By the code, values under 1e-45 likewise become zero.

**Left to do.** Give the largest double a stand-in, as the largest float has. For other such values, say that they are beyond the range of fp32, and that `local=` helps. No fix has been tried.

**Test.** `test_a_float64_buffer_beyond_the_range_of_fp32_is_not_called_infinite` is expected to fail.
