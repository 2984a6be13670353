/* Two heads for each replica, which may run at once, and one manifest.
 *
 * It leaves out ballots, which agreement.pml has. It asserts what they rest on: once the manifest is
 * chosen, every majority of heads that would count together has a member that voted for it.
 * Asking and noting the answer is one step, and the asker acts on its notes at any later time.
 */

#ifndef N
#define N 3
#endif
#ifndef STARTS
#define STARTS 3       /* Each begins a recovery, on either disk of any replica. */
#endif
#ifndef WORDS
#define WORDS 0        /* How often an operator vouches, truthfully, for a disk that recovers. */
#endif
#ifndef COUNTERS
#define COUNTERS 1     /* Whether a head may start again on the same boot. */
#endif

#define HEADS (2 * N)  /* Head h belongs to replica h % N. */
#define MAJORITY (N / 2 + 1)
#define R (N >= 5 -> 2 : 1)
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#ifdef SMALL_CLAIM
#define CLAIM_QUORUM (N - MAJORITY + 1)
#else
#define CLAIM_QUORUM MIN(MAJORITY, N - 1)
#endif

/* Rule: with two replicas, only a replica's first machine recovers. */
#ifdef ANY_HEAD
#define MAY_BE_HEAD(h) true
#else
#define MAY_BE_HEAD(h) (N != 2 || h < N)
#endif

/* Rule: a spare that has yet to vote takes a word only once the old head has given up its counter. */
#define RIVAL(h) head[(h + N) % HEADS]
#ifdef ANY_WORD
#define TAKES_WORD(h) true
#else
#define TAKES_WORD(h) (!head[h].takes_over || (RIVAL(h).stage != voting && !RIVAL(h).outbids))
#endif

mtype = { stopped, announcing, claiming, voting };

typedef Note { byte epoch; byte tenure; bool intact; bool blank; bool voted };
typedef Head {
  mtype stage;
  byte epoch;
  byte tenure;
  bool blank;
  bool voted;
  bool vouched;
  bool yielded;     /* It stopped as a voter, and has its counter still. */
  bool outbids;     /* It is vouched for by its counter, and not by an operator. */
  bool takes_over;  /* It was empty when it claimed, and has not voted since. */
  byte epochs[N];   /* The newest that it knows of each replica. */
  byte tenures[N];
  Note heard[N]
};

Head head[HEADS];
byte newest[N];           /* The first round is left out: a start knows a higher epoch. */
byte starts;
byte words;
byte voted_under[N];      /* The highest tenure of a disk that has voted. Only operators know it. */
bool chosen;
hidden byte x, y, count, doubtful, blanks, pick, team, digit;
hidden byte sure, any;

inline begin_round(whose, next) {
  head[whose].yielded = COUNTERS && next == stopped && (head[whose].yielded || head[whose].stage == voting);
  head[whose].stage = next;
  head[whose].vouched = head[whose].vouched && next == claiming;
  head[whose].outbids = head[whose].outbids && next == claiming;
  head[whose].takes_over = head[whose].takes_over && next != voting;
#if WORDS > 0
  if
  :: next == voting -> voted_under[whose % N] = MAX(voted_under[whose % N], head[whose].tenure)
  :: else
  fi;
#endif
  for (x : 0 .. N - 1) {
    head[whose].heard[x].epoch = 0; head[whose].heard[x].tenure = 0; head[whose].heard[x].intact = false;
    head[whose].heard[x].blank = false; head[whose].heard[x].voted = false
  }
}

inline hear(hearer, speaker) {
  for (x : 0 .. N - 1) {
    head[hearer].epochs[x] = MAX(head[hearer].epochs[x], head[speaker].epochs[x]);
    head[hearer].tenures[x] = MAX(head[hearer].tenures[x], head[speaker].tenures[x])
  }
#ifdef INHERIT_TENURE
  /* Rule: a disk gets another machine's tenure by no other way than a claim, even without spares. */
  head[hearer].tenure = head[hearer].tenures[hearer % N];
#endif
  head[hearer].vouched = head[hearer].vouched && head[hearer].tenure >= head[hearer].tenures[hearer % N];
  if
  :: head[hearer].epochs[hearer % N] > head[hearer].epoch -> begin_round(hearer, stopped)
  :: else
  fi
}

inline note(asker, asked) {
  head[asker].heard[asked % N].epoch = head[asked].epoch;
  head[asker].heard[asked % N].tenure = head[asked].tenure;
  head[asker].heard[asked % N].intact = head[asked].stage == voting || head[asked].vouched;
  head[asker].heard[asked % N].blank =
      head[asked].blank || (asked == asker && head[asker].stage == claiming && !head[asker].vouched);
  head[asker].heard[asked % N].voted = head[asked].voted
}

inline conclude(h) {
  note(h, h);
  count = 0; doubtful = 0; blanks = 0; any = 0;
  for (x : 0 .. N - 1) {
    if
    :: head[h].heard[x].epoch >= head[h].epochs[x] ->
       count++;
       any = any || head[h].heard[x].voted;
       if
       :: head[h].heard[x].blank || head[h].heard[x].tenure < head[h].tenures[x] -> blanks++
       :: else -> doubtful = doubtful + !head[h].heard[x].intact
       fi
    :: else
    fi
  }
  sure = count - blanks -
         MIN(doubtful, (head[h].stage == claiming && count == N && blanks <= R -> R - blanks : R));
  if
  :: head[h].stage == announcing && sure >= CLAIM_QUORUM ->
     head[h].takes_over = WORDS > 0 &&
         (head[h].takes_over || head[h].blank || head[h].tenure < head[h].tenures[h % N]);
     head[h].voted = any; head[h].blank = false;
#ifdef NO_TENURES
     begin_round(h, voting)
#else
     head[h].tenure = head[h].epoch; head[h].tenures[h % N] = head[h].epoch;
     begin_round(h, claiming)
#endif
  :: head[h].stage == claiming && sure >= CLAIM_QUORUM -> begin_round(h, voting)
  :: else
  fi
}

/* Digit x of `team`, in base 3, picks neither head of replica x, its first or its second. Leaves in
   `any` whether some majority votes, knows no member superseded, and has only this for `voted`. */
inline find_majority(with_vote) {
  any = 0;
  for (team : 0 .. (N == 2 -> 8 : (N == 3 -> 26 : 80))) {
    count = 0; sure = 1; digit = team;
    for (x : 0 .. N - 1) {
      if
      :: digit % 3 > 0 ->
         count++; pick = x + (digit % 3 - 1) * N;
         sure = sure && head[pick].stage == voting && head[pick].voted == with_vote;
         doubtful = team;
         for (y : 0 .. N - 1) {
           sure = sure && (doubtful % 3 == 0 ||
                           head[y + (doubtful % 3 - 1) * N].epochs[x] <= head[pick].epoch);
           doubtful = doubtful / 3
         }
      :: else
      fi;
      digit = digit / 3
    }
    any = any || (sure && count >= MAJORITY)
  }
}

inline check() {
  if
  :: chosen -> find_majority(false); assert(!any)
  :: else -> find_majority(true); chosen = any
  fi
}

init {
  byte h, other;
  d_step {
    for (h : 0 .. HEADS - 1) {
      head[h].stage = (h < N -> voting : stopped);
#ifdef OLD_SPARES
#ifndef NO_TENURES
      head[h].tenure = h < N; voted_under[h % N] = WORDS > 0;
      for (x : 0 .. N - 1) { head[h].tenures[x] = h < N }
#endif
#else
      head[h].blank = h >= N;
#endif
      head[h].epoch = 1; newest[h % N] = 1;
      for (x : 0 .. N - 1) { head[h].epochs[x] = 1 }
    }
    h = 0
  }
  do
  :: atomic {
       select (h : 0 .. HEADS - 1);
       if
       :: head[h].stage == voting && !chosen && !head[h].voted ->
          d_step { head[h].voted = true; check(); skip }
       :: head[h].stage == announcing || head[h].stage == claiming ->
          select (other : 0 .. HEADS - 1); skip;
          d_step {
            if
            :: other % N != h % N && head[other].stage != stopped ->
               hear(other, h); hear(h, other);
               if
               :: head[h].stage != stopped && head[other].stage != stopped ->
                  note(h, other); conclude(h)
               :: else
               fi;
               if
               :: head[h].stage == voting -> check()
               :: else
               fi
            :: else
            fi;
            skip
          }
       :: starts < STARTS && MAY_BE_HEAD(h) &&
          (N == 2 || head[h].stage == stopped || head[(h + N) % HEADS].epoch > 1) ->
          select (other : 0 .. COUNTERS); skip;  /* Whether it has kept its counter. */
          d_step {
            starts++; newest[h % N]++;
            head[h].epoch = newest[h % N]; head[h].epochs[h % N] = newest[h % N];
#ifdef COPY_VOTES
            /* Rule: however warm its copy is, a spare recovers as an empty disk does. */
            begin_round(h, voting); check();
#else
            /* A head whose counter proves its disk needs no word. */
            any = (head[h].stage == voting || head[h].yielded) && head[h].tenure >= head[h].tenures[h % N];
            begin_round(h, announcing);
            head[h].vouched = any && other; head[h].outbids = any && other;
#endif
            skip
          }
#ifdef COPY_RECORD
       /* Rule: a spare's copy has chosen entries and payloads, and never the acceptor's record. */
       :: head[h].stage == stopped && head[(h + N) % HEADS].stage == voting ->
          d_step {
            other = (h + N) % HEADS;
            head[h].blank = false; head[h].voted = head[other].voted;
            head[h].tenure = head[other].tenure; head[h].tenures[h % N] = head[other].tenure
          }
#endif
       :: words < WORDS && (head[h].stage == announcing || head[h].stage == claiming) &&
          !head[h].blank && head[h].tenure >= MAX(head[h].tenures[h % N], voted_under[h % N]) &&
          !head[h].vouched && (!RIVAL(h).vouched || RIVAL(h).outbids) && TAKES_WORD(h) ->
          d_step {
            words++;
            RIVAL(h).yielded = RIVAL(h).yielded && !head[h].takes_over;
            /* Rule: with spares, a word doesn't end the rounds. */
#ifdef VOUCH_AT_ONCE
            begin_round(h, voting); check();
#else
            head[h].vouched = true;
#endif
            skip
          }
       :: else
       fi;
       h = 0; other = 0
     }
  od
}
