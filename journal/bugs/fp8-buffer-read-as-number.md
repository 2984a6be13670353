# An fp8 buffer of ones reached another site as 56

**Found by** an independent test of the C++ client. The run's first site had a buffer in E4M3, and the second had it in fp32. After `Join` it held 56, which is the byte 0x38.

**Cause.** An fp8 buffer travels as bytes, and models were compared by names, shapes and counts alone.

**Fix.** A site is refused unless an fp8 buffer has the run's type, and the refusal names it. To carry fp8 by value would change what stored runs mean.

**Test.** `Weights.AnFp8BufferMatchesOnlyItsOwnTypeAndAnyOtherFloatMatchesAll`. **Cost.** None.
