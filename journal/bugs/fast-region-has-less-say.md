# In long versions a faster region has less say than its tokens (the rule's nature)

**Found by** [the project's own measurement](../say.md).

**Cause.** A region's sites drift toward their own data until the prediction pulls them back, and each further step pulls less. At a pull p a region keeps 1 / p - 1 / 2 versions of its
own work, and more with a delay. Say is exact in every direction if all regions keep the same number of their own steps. From 8 steps a version the fastest is at the largest pull, and keeps more.

**Tried.** Slower regions followed more slowly, so as to keep as many steps as the fastest. That mends the say on real hubs, with SGD and two regions whose data pulls to 0 and to 1:

| The second region | Right | Today | Tried |
|---|---|---|---|
| A third of the speed, 50 steps a version | 0.75 | 0.743 | 0.748 |
| Four batches a step, 50 steps a version | 0.5 | 0.464 | 0.497 |
| The same, 12 steps a version | 0.5 | 0.484 | 0.506 |

But it makes language models worse, so it wasn't kept. Neither was a pull of 0.7 for the fastest, which is past what [ringing](../ringing.md) allows. These are losses of `window` in virtual time,
with one fast region and three at a third of its speed, as means of two seeds. Two texts are weighed by their tokens.

| | Today | Slower regions follow more slowly | The fastest follows faster |
|---|---|---|---|
| One text, 8 steps a version | 1.972 | 1.982 | 1.972 |
| One text, 48 | 2.000 | 2.007 | 1.997 |
| Two texts, 8 | 2.270 | 2.283 | 2.278 |
| Two texts, 48 | 2.318 | 2.339 | 2.324 |

**Test.** `Limits.KnownBugAFasterRegionHasItsSayInLongVersions` is expected to fail. Its model has no pace at all, and gives 0.68. [The manual](../../docs/concepts.md#what-to-expect-of-the-rule) states this as a property of the rule.
