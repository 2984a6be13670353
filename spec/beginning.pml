/* A run has gone from the voters 0, 1 and 2 to 2, 3 and 4. Then an operator begins it again by mistake,
 * on the first voters' formatted or empty disks. It asserts that no two of those come to vote as in a new run.
 * Asking and noting the answer is one step, and the asker acts on its notes at any later time.
 */

#define SIZE(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1))
#define FIRST_VOTERS 7

#ifdef WORD_OF_VOTERS
#define WORD_NEEDS FIRST_VOTERS
#else
#define WORD_NEEDS 31  /* Rule: `begin` needs an answer from every region. */
#endif

mtype = { blank, formatted, voting, holding };
mtype disk[5];
byte answered[3];  /* A bit for each region that knows of no change. */
bool met_run[3];   /* A hub that holds the run has answered. No process remembers this. */

#if defined(NO_ROLL_CALL) || defined(CUT_OFF)
#define IS_OVER(i) true
#elif defined(SKIP_ONE)
#define IS_OVER(i) (SIZE(answered[i]) >= 4 || met_run[i])
#else
/* Rule: a first start waits while any region is silent. Unless CUT_OFF, a holder answers in time. */
#define IS_OVER(i) (SIZE(answered[i]) == 5 || met_run[i])
#endif

init {
  byte i, j;
  for (i : 0 .. 2) {
    answered[i] = 1 << i;
    if
    :: disk[i] = blank
    :: disk[i] = holding
#ifndef NO_FORMAT
    :: disk[i] = formatted
#endif
    fi
  }
  disk[3] = holding;
  if
  :: disk[4] = blank
  :: disk[4] = holding
  fi;
  do
  :: atomic {
       select (i : 0 .. 2);
       select (j : 0 .. 4);
       if
       :: disk[j] != holding -> answered[i] = answered[i] | 1 << j
       :: disk[j] == holding ->
          met_run[i] = true;
#ifndef STAY_FORMATTED
          /* Rule: a formatted disk that hears of later voters counts as an empty one from then on. */
          disk[i] = (disk[i] == formatted -> blank : disk[i])
#endif
       :: disk[i] == blank && (answered[i] & WORD_NEEDS) == WORD_NEEDS -> disk[i] = formatted
       :: disk[i] == formatted && SIZE(answered[i] & FIRST_VOTERS) >= 2 && IS_OVER(i) ->
          disk[i] = voting;
          assert((disk[0] == voting) + (disk[1] == voting) + (disk[2] == voting) < 2)
       :: answered[i] = 1 << i  /* It restarts. */
       fi;
       i = 0; j = 0
     }
  od
}
