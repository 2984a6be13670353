/* Some machine holds a run, and an operator has called `begin` with a copy of its permit.
 * Meanwhile copies spread and are lost, but never the last. It asserts that this voter, in region 0,
 * doesn't come to vote as in a new run. Regions 0 to 2 are the cluster file's voters.
 * Asking and noting the answer is one step, and the asker acts on its notes at any later time.
 */

#define SIZE(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1))
#define HAS(m, j) ((m) >> (j) & 1)
#define DROP(m, j) m = m & ~(1 << (j))

/* Each has a bit for each region. */
byte heads, spares;  /* These machines hold the run. */
byte met;            /* The head's present process has answered the asker. */
byte earlier;        /* It had done so when the round began. */
byte bare = 1;      /* It has answered in this round that it holds nothing. */

#if defined(WORD_OF_VOTERS)
#define ENOUGH ((bare & 7) == 7)
#elif defined(SKIP_ONE)
#define ENOUGH (SIZE(bare) >= 3)
#else
/* Rule: a first start needs an answer from every region, however long that takes. */
#define ENOUGH (bare == 15)
#endif

#ifdef WORD_OF_HEADS
#define HOLDS(j) HAS(heads, j)
#else
/* Rule: a head answers for all of its region's machines, and only once it has heard them. A
   disk from `begin --offline` leaves out a spare that is down, and relies on the permit alone. */
#define HOLDS(j) HAS(heads | spares, j)
#endif

#ifdef ANY_PROCESS
#define COUNTS(j) true
#else
/* Rule: an answer counts only if its process was running when the round began. */
#define COUNTS(j) HAS(earlier, j)
#endif

init {
  byte j;
  atomic {
    select (heads : 0 .. 7);
    select (spares : 0 .. 15);
    heads = (heads == 0 && spares == 0 -> 2 : 2 * heads)
  }
  do
  :: atomic {
       select (j : 1 .. 3);
       if
       :: met = met | 1 << j; DROP(bare, j); bare = bare | (COUNTS(j) && !HOLDS(j)) << j
       :: earlier = met; bare = 1
       :: assert(!ENOUGH || HOLDS(0))
       :: heads != 0 -> heads = heads | 1 << j
       :: HAS(heads, j) -> spares = spares | 1 << j
       :: HAS(spares, j) -> heads = heads | 1 << j; DROP(met, j); DROP(earlier, j)  /* A takeover. */
       :: SIZE(heads) + SIZE(spares) > 1 -> DROP(heads, j); DROP(met, j); DROP(earlier, j)
       :: SIZE(heads) + SIZE(spares) > 1 -> DROP(spares, j)
       fi;
       j = 0
     }
  od
}
