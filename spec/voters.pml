/* A change of voters at index 1, and the new voters' first manifest at index 2, while hubs restart
 * with current, old or empty disks.
 *
 * Each set of voters runs the protocol of agreement.pml afresh. That model checks recovery's rounds,
 * so here a recovery is one step. spec/README.md says how to run it.
 */

#ifndef OLD
#define OLD 7            /* A bit for each region that votes. */
#endif
#ifndef NEW
#define NEW 15
#endif
#ifndef OLD_BALLOTS
#define OLD_BALLOTS 1    /* The first proposes the change, and the second something else. */
#endif
#ifndef NEW_BALLOTS
#define NEW_BALLOTS 1
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifdef SPARE
#define HUBS 5           /* The last is a second machine of region 3. */
#else
#define HUBS 4
#endif

#define BALLOTS (OLD_BALLOTS + NEW_BALLOTS)
#define CHANGE 1
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define SIZE(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1))
#define REGION(i) MIN(i, 3)
#define HAS(m, i) ((m) >> REGION(i) & 1)
#define VOTERS(s) ((s) -> NEW : OLD)
#define MAJORITY(s) (SIZE(VOTERS(s)) / 2 + 1)
#define R(s) (SIZE(VOTERS(s)) >= 2)
#define SET_OF(b) ((b) > OLD_BALLOTS)

mtype:Disk = { intact, restarted, blank };   /* Only an intact one promises and votes. */
mtype:Phase = { preparing, proposing, finished };

typedef Hub {
  bit set;             /* Whether its ledger has the change. */
  byte promised;
  byte accepted;       /* A ballot, or 0. */
  mtype:Disk disk;
  bool doubts;         /* Its recovery adopted the change, which may have been chosen long before. */
  bool emptied;        /* Its disk was empty, and it may have voted in a later set. */
  bool has_version;    /* The one before the change. */
  bool bad;            /* These two are unknown to the hub: its disk regressed, */
  bool old_copy        /* and looks valid. */
};

/* An answer lapses when the leader hears one of the regions that know of its sender's recovery. */
typedef Leader { mtype:Phase phase; byte heard; byte best; byte lapses[4] };

Hub hub[HUBS];
Leader leader[BALLOTS + 1];
byte manifest[BALLOTS + 1];
byte chosen[2];
byte restarts;
hidden byte x, y, count, best, doubtful;

/* The properties. A bad disk is one of those that a majority is allowed to lose. */

inline check_durability(s) {
  count = 0;
  for (x : 0 .. 3) {
    count = count + (HAS(VOTERS(s), x) && (hub[x].bad || hub[x].set > s ||
                     (hub[x].set == s && manifest[hub[x].accepted] == chosen[s])))
  }
  assert(chosen[s] == 0 || count >= MAJORITY(s))
}

inline count_new_holders() {
  count = 0;
  for (x : 0 .. 3) { count = count + (HAS(NEW, x) && (hub[x].has_version || hub[x].bad)) }
  skip
}

/* Once the command has returned, a demoted hub may go for good, and any one voter may die. */
inline check_progress() {
  count = 0;
  for (x : 0 .. 3) { count = count + (HAS(NEW, x) && hub[x].set) }
  /* Rule: the command returns only once a majority of the new voters has the entry. */
#ifdef RETURN_EARLY
  count = (chosen[0] == CHANGE -> 4 : 0);
#endif
  for (y : 0 .. 3) {
    best = 0;
    for (x : 0 .. 3) { best = best || (x != y && HAS(NEW, x) && hub[x].set) }
    assert(count < MAJORITY(1) || best || SIZE(OLD & NEW & ~(1 << y)) >= MAJORITY(0))
  }
  skip
}

/* Paxos. */

inline forget(b) {
  leader[b].heard = 0; leader[b].best = 0;
  for (x : 0 .. 3) { leader[b].lapses[x] = 0 }
  skip
}

#ifdef NEW_VOTERS_CHOOSE
#define CHOOSERS(b) (SET_OF(b) || manifest[b] == CHANGE)
#else
/* Rule: the old voters choose the change, and it governs from the next index. */
#define CHOOSERS(b) SET_OF(b)
#endif

#define WILL_ANSWER(i, b) (leader[b].phase != finished && hub[i].set == SET_OF(b) && \
  HAS(VOTERS(hub[i].set), i) && hub[i].disk == intact && hub[i].promised <= b)

inline answer_leader(i, b) {
  printf("%d answers ballot %d: proposing %d\n", i, b, leader[b].phase == proposing);
  hub[i].promised = b;
  if
  :: leader[b].phase == proposing -> hub[i].accepted = b; hub[i].has_version = true
  :: else -> leader[b].best = MAX(leader[b].best, hub[i].accepted)
  fi;
  for (x : 0 .. 3) {
    if
    :: HAS(leader[b].lapses[x], i) ->
       leader[b].heard = leader[b].heard & ~(1 << x); leader[b].lapses[x] = 0
    :: else
    fi
  }
  leader[b].heard = leader[b].heard | 1 << REGION(i)
}

inline propose(b) {
  count_new_holders();
#ifdef NO_WAIT
  count = 4;
#endif
  if
  :: leader[b].best > 0 -> manifest[b] = manifest[leader[b].best]; leader[b].phase = proposing
  /* Rule: a change is proposed only once a majority of the new voters holds the newest version. */
  :: leader[b].best == 0 && b == CHANGE && count < MAJORITY(1) -> leader[b].phase = finished
  :: else -> manifest[b] = b; leader[b].phase = proposing
  fi
}

inline choose(b) {
  assert(chosen[SET_OF(b)] == 0 || chosen[SET_OF(b)] == manifest[b]);
  chosen[SET_OF(b)] = manifest[b];
  check_durability(SET_OF(b));
  count_new_holders();
  assert(chosen[0] != CHANGE || count >= MAJORITY(1));
  leader[b].phase = finished;
  /* Rule: a leader needs new promises after a change. */
#ifdef OLD_PROMISES
  if
  :: manifest[b] == CHANGE && leader[BALLOTS].phase == preparing ->
     manifest[BALLOTS] = BALLOTS; leader[BALLOTS].phase = proposing; forget(BALLOTS)
  :: else
  fi
#endif
}

inline conclude_phase(b) {
  if
  :: SIZE(leader[b].heard & VOTERS(CHOOSERS(b))) >= MAJORITY(CHOOSERS(b)) ->
     if
     :: leader[b].phase == preparing -> propose(b)
     :: else -> choose(b)
     fi;
     forget(b)
  :: else
  fi
}

/* Hub i learns the change. */
inline cross(i) {
  printf("%d learns the change\n", i);
  hub[i].set = 1; hub[i].promised = 0; hub[i].accepted = 0;
#ifdef ONE_RECOVERY
  hub[i].doubts = false;
#endif
#ifdef TRUST_NEWCOMER
  hub[i].disk = (HAS(OLD, i) -> hub[i].disk : intact);
#endif
#ifdef FORGET_EMPTIED
  hub[i].emptied = hub[i].disk == blank;
#endif
  if
#ifndef ANY_MACHINE
  /* Rule: the change names one machine of each region. Another's disk counts as empty. */
  :: i == 4 -> hub[i].disk = blank
#endif
  :: else ->
     if
     /* Rule: a hub votes at once only if it can't have voted in the new set and forgotten that. */
     :: hub[i].disk == intact && !hub[i].doubts -> hub[i].emptied = false; make_good(i)
     :: else -> hub[i].disk = (hub[i].emptied -> blank : restarted)
     fi
  fi;
  hub[i].doubts = false;
  check_durability(1)
}

/* Recovery. */

inline make_good(i) {
  hub[i].has_version = hub[i].has_version || hub[i].bad;
  hub[i].bad = false; hub[i].old_copy = false
}

#ifdef MIXED_SETS
#define TESTIFIES(j, i) HAS(VOTERS(hub[i].set), j)
#else
/* Rule: hubs whose ledgers have different voters only copy entries from each other. */
#define TESTIFIES(j, i) (HAS(VOTERS(hub[i].set), j) && hub[j].set == hub[i].set)
#endif

#define NEEDED(i) (SIZE(VOTERS(hub[i].set)) - MAJORITY(hub[i].set) + 1)
#define AHEAD(i) (hub[i].set -> 0 : hub[0].set | hub[1].set << 1 | hub[2].set << 2 | hub[3].set << 3)
#if defined(NO_ROLL_CALL)
#define ROLL_CALLED(i, asked) true
#elif defined(FEWEST_ANSWERS)
#define ROLL_CALLED(i, asked) (AHEAD(i) == 0)
#elif defined(ANY_LEDGER)
#define ROLL_CALLED(i, asked) (asked == 15)
#else
/* Rule: unless intact voters are enough, a recovery hears every region, and adopts the longest
   ledger and the highest vote. */
#define ROLL_CALLED(i, asked) (asked == 15 && AHEAD(i) == 0)
#endif

inline recover(i, asked) {
  count = 0; doubtful = 0; best = 0; y = hub[i].promised;
  for (x : 0 .. 3) {
    if
    :: HAS(asked, x) && TESTIFIES(x, i) && hub[x].disk != blank ->
       count++;
       doubtful = doubtful + (hub[x].disk == restarted);
       if
       :: hub[x].set == hub[i].set -> best = MAX(best, hub[x].accepted); y = MAX(y, hub[x].promised)
       :: hub[x].set > hub[i].set -> count--   /* Its ledger is longer. */
       :: else
       fi
    :: else
    fi
  }
  if
  :: count - MIN(doubtful, R(hub[i].set)) >= NEEDED(i) &&
     (count - doubtful >= NEEDED(i) || ROLL_CALLED(i, asked)) ->
     printf("%d recovers, and adopts ballot %d\n", i, best);
     hub[i].promised = y; hub[i].accepted = best; hub[i].disk = intact; hub[i].has_version = true;
     hub[i].doubts = manifest[best] == CHANGE;
     if
     :: !hub[i].doubts -> hub[i].emptied = false; make_good(i)
     :: else
     fi;
     for (x : 1 .. BALLOTS) {
       if
       :: SET_OF(x) == hub[i].set && HAS(leader[x].heard, i) ->
          leader[x].lapses[i] = leader[x].lapses[i] | asked | 1 << i
       :: else
       fi
     }
     check_durability(0); check_durability(1)
  :: else
  fi
}

/* A leader confirms the ledger of a hub that doesn't vote only if that has all that is chosen. */
inline confirm(i) {
  if
  :: hub[i].set == (chosen[0] == CHANGE) -> hub[i].disk = intact; hub[i].emptied = false; make_good(i)
  :: else
  fi
}

/* Faults. One present voter's disk at a time may be old, as may all others, and any number empty. */

#define COUNTS_AGAINST_R(j) HAS(VOTERS(chosen[0] == CHANGE) | NEW, j)

inline spoil(i) {
  hub[i].bad = true; hub[i].promised = 0; hub[i].accepted = 0; hub[i].has_version = false;
  hub[i].doubts = false
}

inline restart(i) {
  d_step {
    restarts++;
    for (x : 0 .. 3) { j = j + (x != i && hub[x].old_copy && COUNTS_AGAINST_R(x)) }
    printf("%d restarts\n", i)
  }
  if
  :: hub[i].disk = (hub[i].disk == blank -> blank : restarted)
  :: spoil(i); hub[i].set = 0; hub[i].disk = blank; hub[i].emptied = true; hub[i].old_copy = false
  :: j < R(chosen[0] == CHANGE) || !COUNTS_AGAINST_R(i) ->
     spoil(i); hub[i].disk = restarted; hub[i].emptied = false; hub[i].old_copy = true;
     if
     :: hub[i].set = 0
     :: skip
     fi
  fi
}

init {
  byte i, j;
  d_step {
    for (i : 0 .. HUBS - 1) { hub[i].disk = intact }
    for (j : 1 .. BALLOTS) { leader[j].phase = preparing }
    i = 0; j = 0
  }
  /* All hubs have the newest version, or only a bare majority of the old voters. */
  atomic {
    if
    :: j = 15
    :: j = OLD & (OLD - 1)
    fi;
    d_step { for (i : 0 .. HUBS - 1) { hub[i].has_version = HAS(j, i) } i = 0; j = 0 }
  }
  do
  :: atomic {
       select (i : 0 .. HUBS - 1);
       if
       :: select (j : 1 .. BALLOTS); skip;
          d_step {
            if
            :: WILL_ANSWER(i, j) -> answer_leader(i, j); conclude_phase(j)
            :: else
            fi
          }
       :: chosen[0] == CHANGE && !hub[i].set -> d_step { cross(i); check_progress() }
       :: i < 4 && hub[i].disk != intact && HAS(VOTERS(hub[i].set), i) ->
          select (j : 1 .. 15); skip; d_step { recover(i, j); skip }
       :: hub[i].disk != intact && !HAS(VOTERS(hub[i].set), i) -> d_step { confirm(i) }
       :: i < 4 && restarts < RESTARTS -> restart(i)
       fi;
       i = 0; j = 0
     }
  od
}
