# DeepSpeed's loss scaler made a sound batch fail

**Found by** an independent test of the clients.

**How it showed.** In fp16, a run's only site listed a batch as failed after each rise of the scale.

**Cause.** By default, DeepSpeed and Megatron-Core lower the scale only at the second overflow. So the batch's second try had the scale of its first, and the site gave up after two.

**Fix.** A batch gets three tries. To count only the skips that lower the scale would need each stack's private fields, and a fixed scale would then retry for ever.

**Limit.** With a `hysteresis` above 2, such a batch can still fail. It is then listed, and another site gets a try.

**Test.** `test_a_batch_gets_three_tries`.

**Cost.** A batch that always overflows halves the scale once more.
