/* Two machines that may both be a region's head, and the versions that each shows.
 *
 * The ledger is given, since the other models cover it. This asserts that a head shows nothing
 * older than any had shown when it started, nor, once it has the newest grant, than any ever has.
 */

#ifndef ENTRIES
#define ENTRIES 4      /* Each is a version or a grant. */
#endif
#ifndef STARTS
#define STARTS 4
#endif

#define NONE 255
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Machine {
  bool running;
  byte learned;      /* Its ledger's length. */
  byte confirm_at;   /* It has recovered once it has learned so much. */
  byte version;      /* These three follow from what it has learned. */
  bool granted;
  byte taken_at;
  byte applied;
  byte shown;        /* In its runtime folder. */
  byte must_reach;
  bool asked;        /* For a grant, in this life. */
  byte shown_before  /* By any machine, when it started. Only the check knows it. */
};

Machine machine[2];
byte grantee[ENTRIES];   /* NONE for a version. */
byte size;
byte last_grant;         /* The ledger's length with it. */
byte most_shown;
byte starts;

#define M machine[m]
#define CAUGHT_UP (M.must_reach != NONE && M.applied >= M.must_reach)
/* Rule: the ledger bounds what the other machine has shown. */
#ifdef OWN_DISK_ONLY
#define SHOWN_BY_OTHERS 0
#else
#define SHOWN_BY_OTHERS (M.granted -> M.taken_at : M.version)
#endif
/* Rule: a machine shows versions only while the newest grant in its ledger is its own. */
#ifdef NO_GRANT
#define MAY_SHOW true
#else
#define MAY_SHOW M.granted
#endif

inline learn() {
  if
  :: grantee[M.learned] == NONE -> M.version++
  :: grantee[M.learned] == m && !M.granted ->
     M.granted = true; M.taken_at = M.version;
     /* Rule: the other machine may have gone on until now. */
#ifndef REACH_ONCE
     M.must_reach = MAX(M.must_reach, M.taken_at);
#endif
     skip
  :: else -> M.granted = grantee[M.learned] == m
  fi;
  M.learned++
}

inline serve() {
  assert(M.applied >= M.shown_before);
  assert(M.applied >= most_shown || M.learned < last_grant || !M.granted);
  most_shown = MAX(most_shown, M.applied);
  M.shown = M.applied; M.must_reach = M.applied
}

init {
  bit m;
  d_step { machine[0].shown = NONE; machine[1].shown = NONE }
  do
  :: atomic {
       if :: m = 0 :: m = 1 fi;
       if
       :: size < ENTRIES -> grantee[size] = NONE; size++
       :: starts < STARTS ->
          starts++; M.running = true; M.confirm_at = size; M.shown_before = most_shown;
          M.applied = 0; M.must_reach = NONE; M.asked = false;
          if :: skip :: M.shown = NONE fi                                           /* A reboot. */
       :: M.running && M.learned < size -> d_step { learn() }
       :: M.running && M.applied < M.version -> M.applied++
       :: M.running && M.must_reach == NONE && M.learned >= M.confirm_at ->
          M.must_reach = (M.shown == NONE -> M.version : MAX(M.shown, SHOWN_BY_OTHERS))
       :: M.running && CAUGHT_UP && !M.asked && size < ENTRIES ->
          M.asked = true; grantee[size] = m; size++; last_grant = size
       :: M.running && CAUGHT_UP && MAY_SHOW -> d_step { serve() }
       :: else
       fi;
       m = 0
     }
  od
}
