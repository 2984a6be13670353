/* A head that is stopped or killed, and comes back while its spare may have taken its place.
 *
 * The other replicas may fall to a bare majority at any time. Safety is takeover.pml's matter. This
 * asserts that the two end with one head, that it is one which can vote, and that a spare which can
 * recover never loses its rounds to the head that returns.
 */

mtype = { working, down, listening, idle };

mtype old = working, spare = idle;
bool claim = true;          /* On the old head's disk. */
bool granted;               /* The spare has recovered, so its claim is the better one. */
bool others_suffice = true;
bool stopped;
bool overdue;               /* The spare has loaded its copy for longer than a cold spare may fetch. */

#ifdef RUSH_WARM
#define IS_PATIENT (!overdue)
#else
/* Rule: the wait outlasts the loading of a warm copy. */
#define IS_PATIENT true
#endif

#ifdef ALWAYS_WAIT
#define TAKES_OVER (spare == working && !granted)
#elif defined(NEVER_WAIT)
#define TAKES_OVER false
#else
/* Rule: the old head waits for a spare at work, but only while the others make up for its vote. */
#define TAKES_OVER (spare == working && !granted && others_suffice && IS_PATIENT)
#endif

init {
  do
  :: atomic {
       old == working && !stopped ->
       stopped = true; old = down;
       if
       :: others_suffice ->  /* It was asked to stop, and hands its stripe over. */
          spare = working;
#ifdef DROP_CLAIM
          claim = false      /* Rule: the claim stays on the disk until the spare's is better. */
#endif
       :: true
       fi
     }
  :: atomic { old == down && spare == idle -> spare = working }
  :: atomic { spare == working && !granted && !overdue -> overdue = true }
  :: atomic { old == down -> old = listening }
  :: atomic { old == listening && !TAKES_OVER -> old = (claim && !granted -> working : idle) }
  :: atomic { old == working && granted -> old = idle }
  :: atomic {
       spare == working && !granted && claim &&
       (old == working || (old == listening && !TAKES_OVER)) ->
       assert(!others_suffice); spare = idle
     }
  :: atomic {
       spare == working && !granted && others_suffice ->
       if
       :: granted = true
       :: others_suffice = false
       fi
     }
  :: timeout -> break
  od;
  assert((old == working && spare == idle) || (old == idle && spare == working && granted))
}
