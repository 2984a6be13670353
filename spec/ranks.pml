/* A replica's head, a spare that can't hear it, and the two other replicas that both call.
 *
 * No rule of safety rests on ranks. This asserts that once the faults stay as they are, the fight
 * for sessions ends, and ends with a machine that votes. A spare that has given up stays so here,
 * where a real one tries again after a while.
 */

#define HEAD 0
#define SPARE 1
#define NOBODY 2
#define MOST_STEPS 30

/* A stuck replica says that its disk fails. A mute one says nothing amiss, and is no help either. */
mtype = { sound, stuck, mute, dead };

mtype peer[2];
byte holder[2] = NOBODY;   /* Of each peer's session with the region. */
bool votes[2];
bool fit[2];
bool has_sites[2];
bool gave_up;
byte told[4];              /* The rival's rank, as each peer last told each machine. */
byte steps;

/* Rule: a replica whose disk doesn't work is no voter for a spare to count on. */
#ifdef STUCK_VOTES
#define VOTER(p) (peer[p] != dead)
#else
#define VOTER(p) (peer[p] == sound || peer[p] == mute)
#endif
#define ABLE(m) (votes[m] || (VOTER(0) && VOTER(1) && !gave_up))
/* Rule: to be able to vote counts for most. */
#ifdef SITES_FIRST
#define RANK(m) (16 * has_sites[m] + 8 * ABLE(m) + 4 * fit[m] + 2 * votes[m] + 2 - (m))
#else
#define RANK(m) (16 * ABLE(m) + 8 * fit[m] + 4 * has_sites[m] + 2 * votes[m] + 2 - (m))
#endif
/* Rule: the lower rank keeps no session. */
#ifdef NO_RANKS
#define ASIDE(m) false
#else
#define ASIDE(m) (told[2 * (m)] > RANK(m) || told[2 * (m) + 1] > RANK(m))
#endif
#define ANSWER(m, p) (holder[p] == 1 - (m) -> RANK(1 - (m)) : 0)
#define CALLS(m, p) (peer[p] != dead && holder[p] != (m) && (!ASIDE(m) || told[2 * (m) + (p)] != ANSWER(m, p)))
#define ANSWERED (peer[0] == sound && peer[1] == sound)
#define KEEPS(m, p) (peer[p] != sound || holder[p] == (m))
#define WORKS(m) (votes[m] && KEEPS(m, 0) && KEEPS(m, 1))

inline call(m, p) {
  told[2 * m + p] = ANSWER(m, p);
  holder[p] = (ASIDE(m) -> holder[p] : m)
}

inline mind_rivals(m) {
  holder[0] = (holder[0] == m && ASIDE(m) -> NOBODY : holder[0]);
  holder[1] = (holder[1] == m && ASIDE(m) -> NOBODY : holder[1])
}

init {
  atomic {
    peer[0] = sound; holder[0] = HEAD; votes[HEAD] = true;
    if :: peer[1] = sound :: peer[1] = stuck :: peer[1] = mute :: peer[1] = dead fi;
    holder[1] = (peer[1] == dead -> NOBODY : HEAD);
    if :: fit[HEAD] = true :: skip fi;
    if :: fit[SPARE] = true :: skip fi;
    if :: has_sites[HEAD] = true :: skip fi;
    if :: has_sites[SPARE] = true :: skip fi
  }
  do
  :: atomic {
       if
       :: CALLS(HEAD, 0) -> call(HEAD, 0)
       :: CALLS(HEAD, 1) -> call(HEAD, 1)
       :: CALLS(SPARE, 0) -> call(SPARE, 0)
       :: CALLS(SPARE, 1) -> call(SPARE, 1)
       :: !votes[SPARE] && ANSWERED && holder[0] == SPARE && holder[1] == SPARE ->
          votes[SPARE] = true; votes[HEAD] = false
       /* Rule: a spare whose recovery isn't answered no longer counts as able. */
#ifndef NO_GIVING_UP
       :: !gave_up && !ANSWERED && !ASIDE(SPARE) -> gave_up = true
#endif
       fi;
       mind_rivals(HEAD); mind_rivals(SPARE);
       steps++;
       assert(steps < MOST_STEPS);
       /* Only a fault that can't be seen from outside may cost the head its sessions for a while. */
       assert(peer[1] == sound || peer[1] == mute || !ASIDE(HEAD))
     }
  :: timeout -> break
  od;
  assert(WORKS(HEAD) || WORKS(SPARE));
  assert(!ANSWERED || !fit[SPARE] || !has_sites[SPARE] || has_sites[HEAD] || WORKS(SPARE))
}
