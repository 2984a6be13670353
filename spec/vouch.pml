/* A head that has rebooted, and the other machines of its hub that vouch for its disk.
 *
 * agreement.pml lets a replica vote at once if its counter proves the disk current. This asserts that
 * a disk that is vouched for is as good: it holds every write that its replica has acted on.
 */

#ifndef WORKERS
#define WORKERS 2
#endif
#ifndef SPARES
#define SPARES 1
#endif
#ifndef WRITES
#define WRITES 5       /* Up to 7. Each has a stamp of its own, from 1. */
#endif

#define OTHERS (WORKERS + SPARES)
#define BIT(stamp) (1 << (stamp))
/* Rule: more machines must vouch than can have missed a write. */
#ifdef ANY_WITNESS
#define NEEDED 1
#else
#define NEEDED (SPARES + 1)
#endif

typedef Disk { byte stamp; byte previous; byte holds };

Disk disk;
Disk copy;               /* An old one, which may be put back. */
byte witnessed[OTHERS];  /* In memory. Zero for none. */
bool worker[OTHERS];
byte stamps = 1;
byte acted;              /* The writes that anyone has been told of. */
byte learned;            /* The newest write, if it only added a chosen entry. */
byte vacant;             /* Stripes that have no worker. */
bool running = true;
bool trusted = true;     /* It was vouched for, or has recovered. */
hidden byte x, count;

inline assign(to, from) { to.stamp = from.stamp; to.previous = from.previous; to.holds = from.holds }

inline store() {
  stamps++;
  disk.previous = disk.stamp; disk.stamp = stamps; disk.holds = disk.holds | BIT(stamps)
}

/* A chosen entry waits for no worker, and each may get its stamp late or never. So it is with a vote
 * whose wait the head gives up. */
inline learn() { store(); learned = stamps }

/* Rule: a hub shows an entry's version only once every stripe has applied it, after its stamp. Such a
 * vote counts only once every worker has the newest stamp. */
inline serve() {
  count = 0;
  for (x : 0 .. OTHERS - 1) { count = count + (worker[x] && witnessed[x] == learned) }
#ifdef SHOWS_EARLY
  count = WORKERS;
#endif
  if
  :: count == WORKERS -> acted = acted | disk.holds
  :: else
  fi
}

/* A promise or a vote: the disk, then each worker, and only then the message. The head may die
 * anywhere between. */
inline write() {
  store(); learned = 0;
  for (m : 0 .. OTHERS - 1) {
    if
    /* Rule: a head that doesn't trust its disk has the workers forget their stamp. */
#ifdef KEEP_STAMP
    :: worker[m] -> witnessed[m] = (trusted -> stamps : witnessed[m])
#else
    :: worker[m] -> witnessed[m] = (trusted -> stamps : 0)
#endif
    /* Rule: a write counts only once every worker has answered. */
#ifdef NO_WAIT
    :: worker[m] -> skip
#endif
    :: worker[m] -> running = false
    :: else
    fi
  }
  if
  /* Rule: nor does it count while a stripe has no worker. */
#ifdef VOTES_SHORT
  :: running -> acted = acted | BIT(stamps)
#else
  :: running && vacant == 0 -> acted = acted | BIT(stamps)
#endif
  /* It then waits for a new worker, and counts as a chosen entry does. */
  :: running && vacant > 0 -> learned = stamps
  :: running = false
  fi
}

inline start() {
  count = 0;
  for (x : 0 .. OTHERS - 1) {
    count = count + (worker[x] && witnessed[x] > 0 &&
                     (witnessed[x] == disk.stamp || witnessed[x] == disk.previous))
  }
  trusted = count >= NEEDED;
  assert(!trusted || (acted & ~disk.holds) == 0);
  running = true; learned = 0
}

/* Machine m becomes the head. If it was a worker, the old head takes its place. */
inline rival_writes() {
  stamps++; acted = acted | BIT(stamps);
  for (x : 0 .. OTHERS - 1) {
    if
    :: worker[x] && x != m -> witnessed[x] = stamps
    :: else
    fi
  }
  /* Rule: a machine that takes another stripe forgets its stamp. */
#ifndef KEEP_ON_TAKEOVER
  witnessed[m] = 0;
#endif
  skip
}

init {
  byte m;
  d_step {
    disk.stamp = 1; assign(copy, disk);
    for (m : 0 .. WORKERS - 1) { worker[m] = true; witnessed[m] = 1 }
    m = 0
  }
  do
  :: atomic {
       if
       :: running && stamps < WRITES -> write()
       :: running && stamps < WRITES -> learn()
       :: running && trusted && learned > 0 -> d_step { serve() }
       :: running && trusted ->                                                     /* A stamp arrives. */
          select (m : 0 .. OTHERS - 1); witnessed[m] = (worker[m] -> disk.stamp : witnessed[m])
       :: running && !trusted -> disk.holds = disk.holds | acted; trusted = true;  /* Recovery. */
          if :: stamps < WRITES -> write() :: else -> running = false fi
       :: running -> running = false
       :: !running && vacant == 0 -> d_step { start() }
       :: assign(copy, disk)
       :: !running -> assign(disk, copy)
       :: select (m : 0 .. OTHERS - 1); witnessed[m] = 0                            /* A reboot. */
       :: select (m : 0 .. OTHERS - 1);          /* A worker is lost, and may not learn of it. */
          vacant = vacant + worker[m]; worker[m] = false
       :: vacant > 0 ->                          /* It returns, or a spare replaces it. */
          select (m : 0 .. OTHERS - 1); vacant = vacant - !worker[m]; worker[m] = true
       :: !running && vacant == 0 && SPARES > 0 && stamps < WRITES ->
          select (m : 0 .. OTHERS - 1); skip; d_step { rival_writes() }
       fi;
       m = 0
     }
  od
}
