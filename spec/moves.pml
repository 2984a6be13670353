/* Any heads are asked to stop at any time, while the voters change once. Each has a spare, but
 * for those in ALONE, which go for good.
 *
 * Safety is takeover.pml's matter. This asserts that every spare comes to vote, unless its head had
 * to go in a bare majority. The leader sees each hub as it is, and the simulator has the delays.
 */

#ifndef OLD
#define OLD 15           /* A bit for each region that votes. */
#endif
#ifndef NEW
#define NEW 7
#endif
#ifndef DEAD
#define DEAD 0
#endif
#ifndef ALONE
#define ALONE 0
#endif

#define SIZE(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1))
#define MAJORITY(m) (SIZE(m) / 2 + 1)

byte voters = OLD;
byte voting = 31 & ~DEAD;  /* Or would, if it were promoted. */
byte asked, waiting, recovering;
bool open;                 /* The change is proposed. */
bool in_vain;

#ifdef NO_TURNS
#define MAY_MOVE(i) true
#elif defined(MOVE_IN_A_CHANGE)
#define MAY_MOVE(i) (!(i & voters) || !(recovering & voters))
#elif defined(ONLY_VOTERS_ASK)
#define MAY_MOVE(i) (!(i & voters) || (!(recovering & voters) && !open))
#else
/* Rule: one vote moves at a time, and no head stops while a change is open. */
#define MAY_MOVE(i) ((!(i & voters) || !(recovering & voters)) && !open)
#endif

#ifdef LEAVE_IN_A_TURN
#define MAY_GO(i) true
#else
/* Rule: a voter without a spare stays while another's spare needs it. */
#define MAY_GO(i) (!(recovering & voters) || SIZE(voting & voters & ~i) >= MAJORITY(voters))
#endif

#ifdef COUNT_ON_MOVERS
#define READY ((voting | recovering) & NEW)
#else
/* Rule: a change counts on no head that is asked to stop, and on no spare that has yet to vote. */
#define READY (voting & ~waiting & NEW)
#endif

init {
  byte i;
  do
  :: atomic {
       select (i : 0 .. 4);
       i = 1 << i;
       if
       :: i & voting & ~asked -> asked = asked | i; waiting = waiting | i
       :: (i & waiting & ALONE) && MAY_GO(i) -> waiting = waiting & ~i; voting = voting & ~i
       :: (i & waiting & ~ALONE) && MAY_MOVE(i) ->
          in_vain = in_vain || SIZE(voters & (voting | recovering)) == MAJORITY(voters);
          waiting = waiting & ~i; voting = voting & ~i; recovering = recovering | i
       :: (i & recovering) && SIZE(voting & voters) >= MAJORITY(voters) ->
          recovering = recovering & ~i; voting = voting | i
       :: voters == OLD && !open && SIZE(READY) >= MAJORITY(NEW) -> open = true
       :: open && SIZE(voting & voters) >= MAJORITY(voters) -> open = false; voters = NEW
       :: else
       fi;
       i = 0;
       assert(in_vain || SIZE(voting & voters) >= MAJORITY(voters))
     }
  od
}
