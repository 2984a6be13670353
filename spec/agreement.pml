/* Agreement on one index of the ledger, while replicas restart with current, old or empty disks.
 *
 * Asking a replica and noting its answer is one step. The asker acts on its notes at any later time,
 * and need never ask, so answers may be late, lost or in any order. spec/README.md says how to run it.
 */

#ifndef N
#define N 3            /* Replicas. */
#endif
#ifndef BALLOTS
#define BALLOTS 2      /* Each has its own leader, whose own manifest is named by that number. */
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif

#define MAJORITY (N / 2 + 1)
#define R (N >= 5 -> 2 : (N >= 2 -> 1 : 0))   /* Disks that may be old at once. Any may be empty. */
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

mtype:Stage = { voting, learning, announcing };
mtype:Disk = { intact, restarted, blank };
mtype:Phase = { preparing, proposing, finished };

typedef Vector { byte at[N] };
typedef Answer { byte epoch; byte accepted; mtype:Disk disk };  /* Epoch 0: none. */
typedef Answers { Answer from[N] };

typedef Replica {
  byte promised;
  byte accepted;       /* A ballot, or 0. */
  bool has_payload;    /* Of the manifest that it accepted. */
  Vector known;        /* The crash vector. Its own entry is its epoch. */
  mtype:Disk disk;
  bool counter;        /* In memory: proves the disk current after a restart on the same boot. */
  mtype:Stage stage;
  Answers heard;       /* In this round of recovery. */
  bool newer[N];       /* That replica has restarted since this round began. */
  bool bad             /* Unknown to the replica: its disk regressed, and it has not recovered. */
};

typedef Leader { mtype:Phase phase; byte label; Vector known; Answers heard };

Replica replica[N];
Leader leader[BALLOTS + 1];
byte manifest[BALLOTS + 1];   /* What was proposed under each ballot. */
byte chosen;
byte restarts;
/* Scratch, outside the state: use these only within one d_step. */
hidden byte x, count, best, doubtful, blanks, suspects;

#define EPOCH(i) replica[i].known.at[i]

/* Rule: an answer from a superseded epoch doesn't count. */
#ifdef NO_CRASH_VECTORS
#define COUNTS(asker, j) (asker.heard.from[j].epoch > 0)
#else
#define COUNTS(asker, j) (asker.heard.from[j].epoch >= asker.known.at[j])
#endif

inline merge(into, other) {
  for (x : 0 .. N - 1) { into.at[x] = MAX(into.at[x], other.at[x]) }
}

inline reset(vector) {
  for (x : 0 .. N - 1) { vector.at[x] = 1 }   /* A format gives epoch 1. */
}

inline forget(answers) {
  for (x : 0 .. N - 1) {
    answers.from[x].epoch = 0; answers.from[x].accepted = 0; answers.from[x].disk = intact
  }
}

/* The two properties. A bad disk is one of those that a majority is allowed to lose. */

inline check_agreement(value) {
  assert(chosen == 0 || chosen == value)
}

inline check_durability() {
  count = 0;
  for (x : 0 .. N - 1) {
    count = count + (replica[x].bad ||
                     (replica[x].has_payload && manifest[replica[x].accepted] == chosen))
  }
  assert(chosen == 0 || count >= MAJORITY)
}

/* Paxos. */

#define WILL_ANSWER(i, b) (replica[i].stage == voting && replica[i].promised <= b)

inline answer_leader(i, b) {
  printf("%d answers ballot %d: proposing %d\n", i, b, leader[b].phase == proposing);
  replica[i].promised = b;
  if
  :: leader[b].phase == proposing ->
     replica[i].accepted = leader[b].label; replica[i].has_payload = true
  :: else -> leader[b].heard.from[i].accepted = replica[i].accepted
  fi;
  leader[b].heard.from[i].epoch = EPOCH(i);
  merge(leader[b].known, replica[i].known)
}

inline conclude_phase(b) {
  count = 0; best = 0;
  for (x : 0 .. N - 1) {
    if
    :: COUNTS(leader[b], x) -> count++; best = MAX(best, leader[b].heard.from[x].accepted)
    :: else
    fi
  }
  if
  :: count >= MAJORITY && leader[b].phase == preparing ->
     manifest[b] = (best > 0 -> manifest[best] : b);
     /* Rule: an inherited manifest is proposed under the new ballot. */
#ifdef KEEP_OLD_BALLOT
     leader[b].label = (best > 0 -> best : b);
#else
     leader[b].label = b;
#endif
     leader[b].phase = proposing; forget(leader[b].heard)
  :: count >= MAJORITY && leader[b].phase == proposing ->
     check_agreement(manifest[b]); chosen = manifest[b]; check_durability();
     leader[b].phase = finished; forget(leader[b].heard); reset(leader[b].known)
  :: else
  fi
}

/* Recovery. */

inline begin_round(i, next_stage) {
  replica[i].stage = next_stage;
  forget(replica[i].heard);
  for (x : 0 .. N - 1) { replica[i].newer[x] = false }
}

inline announce(i) {
  EPOCH(i)++;
  printf("%d announces epoch %d\n", i, EPOCH(i));
  begin_round(i, announcing)
}

/* A replica that hears of a higher epoch of its own takes a new one, and announces that. */
inline hear(hearer, speaker) {
  best = EPOCH(hearer);
  merge(replica[hearer].known, replica[speaker].known);
  if
  :: EPOCH(hearer) > best && replica[hearer].stage != learning -> announce(hearer)
  :: else
  fi
}

/* Replica i asks replica j, which may be itself. j records i's epoch before it answers. */
inline testify(i, j) {
  printf("%d asks %d\n", i, j);
  hear(j, i);
  hear(i, j);
  if
  :: replica[i].newer[j] && replica[j].disk != intact ->
     /* Rule: doubtful disks count only if all their processes ran at one instant. */
     begin_round(i, replica[i].stage)
  :: else ->
     replica[i].heard.from[j].epoch = EPOCH(j);
     replica[i].heard.from[j].disk = replica[j].disk;
#ifndef ONE_ROUND
     if
     :: replica[i].stage == learning -> replica[i].heard.from[j].epoch = 255
     :: else ->
#endif
        replica[i].heard.from[j].accepted = replica[j].accepted;
        replica[i].promised = MAX(replica[i].promised, replica[j].promised)
#ifndef ONE_ROUND
     fi
#endif
  fi
}

/* Leaves in `count` how many answers can be trusted, and in `best` their highest ballot. */
inline weigh_answers(i) {
  count = 0; doubtful = 0; blanks = 0; best = 0;
  for (x : 0 .. N - 1) {
    if
    :: COUNTS(replica[i], x) ->
       count++;
       doubtful = doubtful + (replica[i].heard.from[x].disk == restarted);
       blanks = blanks + (replica[i].heard.from[x].disk == blank);
       best = MAX(best, replica[i].heard.from[x].accepted)
    :: else
    fi
  }
#ifdef COUNT_BLANK
  doubtful = doubtful + blanks; blanks = 0;
#endif
  /* Rule: a blank disk is no answer, and up to R restarted ones may be old, whatever is blank. */
  suspects = R;
#ifdef BLANK_VOUCHES
  suspects = (count == N && blanks <= R -> R - blanks : R);
#endif
#ifdef PLAIN_MAJORITY
  suspects = 0;
#endif
  count = count - blanks - MIN(doubtful, suspects)
}

inline finish_recovery(i) {
  /* Rule: a manifest is adopted only with its payload, fetched from any replica that has it. */
  count = 0;
  for (x : 0 .. N - 1) {
    count = count + (replica[x].has_payload && manifest[replica[x].accepted] == manifest[best])
  }
  if
  :: best == 0 || count > 0 ->
#ifdef NO_PAYLOAD
     replica[i].has_payload = replica[i].has_payload && best == replica[i].accepted;
#else
     replica[i].has_payload = best > 0;
#endif
     replica[i].accepted = best;
     printf("%d recovers, and adopts ballot %d\n", i, best);
     replica[i].disk = intact; replica[i].counter = true; replica[i].bad = false;
     begin_round(i, voting);
     check_durability()
  :: else
  fi
}

inline conclude_round(i) {
  weigh_answers(i);
  if
  :: count >= N - MAJORITY + 1 && replica[i].stage == learning ->
     /* Rule: the next epoch is recorded by a quorum before anything is adopted. */
#ifdef ONE_ROUND
     EPOCH(i)++; finish_recovery(i)
#else
     announce(i)
#endif
  :: count >= N - MAJORITY + 1 && replica[i].stage == announcing -> finish_recovery(i)
  :: else
  fi
}

/* Faults. */

inline spoil(i) {
  replica[i].bad = true; replica[i].counter = false
}

inline wipe(i) {
  spoil(i);
  replica[i].promised = 0; replica[i].accepted = 0; replica[i].has_payload = false;
  replica[i].disk = blank; reset(replica[i].known)
}

inline roll_back(i) {
  spoil(i);
  do
  :: replica[i].promised > 0 -> replica[i].promised--
  :: replica[i].accepted > 0 -> replica[i].accepted--
  :: replica[i].accepted <= replica[i].promised &&
     (replica[i].accepted == 0 || manifest[replica[i].accepted] > 0) -> break
  od;
  replica[i].has_payload = replica[i].accepted > 0;
  replica[i].disk = restarted;
  if
  :: d_step { reset(replica[i].known); skip }
  :: skip
  fi
}

inline start(i) {
  printf("%d restarts: bad %d, counter %d, accepted %d\n", i, replica[i].bad, replica[i].counter,
         replica[i].accepted);
#ifdef TRUST_DISK
  replica[i].counter = replica[i].disk != blank;
#endif
  if
  :: replica[i].counter && (replica[i].stage == voting || replica[i].disk != intact) ->
     replica[i].disk = intact; replica[i].bad = false; begin_round(i, voting); check_durability()
  :: else ->
     replica[i].disk = (replica[i].disk == blank -> blank : restarted);
     begin_round(i, learning);
     /* Rule: the counter is created only after recovery. */
#ifdef EARLY_COUNTER
     replica[i].counter = true;
#else
     replica[i].counter = false;
#endif
  fi;
  for (x : 0 .. N - 1) { replica[x].newer[i] = x != i && replica[x].stage != voting }
  skip
}

inline restart(i) {
  d_step {
    restarts++;
    for (x : 0 .. N - 1) {
      others_old = others_old + (x != i && replica[x].bad && replica[x].disk != blank)
    }
    skip
  }
  if
  :: skip                              /* Only the process. */
  :: replica[i].counter = false        /* The machine. */
  :: d_step { wipe(i); skip }
  :: others_old < R -> roll_back(i)
  fi;
  others_old = 0;
  d_step { start(i) }
}

init {
  byte i, j, others_old;
  d_step {
    for (i : 0 .. N - 1) {
      reset(replica[i].known); replica[i].disk = intact; replica[i].counter = true;
      begin_round(i, voting)
    }
    for (j : 1 .. BALLOTS) {
      reset(leader[j].known); leader[j].phase = preparing; forget(leader[j].heard)
    }
    i = 0; j = 0
  }
  do
  :: atomic {
       select (i : 0 .. N - 1);
       if
       :: select (j : 1 .. BALLOTS); skip;
          d_step {
            if
            :: leader[j].phase != finished && WILL_ANSWER(i, j) ->
               answer_leader(i, j); conclude_phase(j)
            :: else
            fi
          }
       :: replica[i].stage != voting -> select (j : 0 .. N - 1); skip; d_step { testify(i, j); skip }
       :: replica[i].stage != voting -> d_step { conclude_round(i); skip }
       :: restarts < RESTARTS -> restart(i)
       fi;
       i = 0; j = 0
     }
  od
}
