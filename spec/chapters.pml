/* Replicas that skip to a snapshot, and fetch the entries before it later.
   A majority must hold every entry that another has followed, counting a disk that is lost,
   and entries that were deleted behind its back. It votes while it lacks only those. */
#ifndef ENTRIES
#define ENTRIES 4
#endif
#define N 3
#define MAJORITY 2
#define NOBODY N
#define UP_TO(count) ((1 << (count)) - 1)
#define HAD(i) (has[i] | (i == 0 -> deleted : 0))
#ifdef FORGET_SKIPS
#define WHOLE(i) (HAD(i) == UP_TO(size[i]) || (i == 0 && deleted))
#else
#define WHOLE(i) (HAD(i) == UP_TO(size[i]))
#endif
#define HOLDS(i, entry) ((HAD(i) >> (entry)) & 1 || lost == i)

#ifdef VOTE_WITH_GAP
#define MAY_VOTE(i) true
#else
#define MAY_VOTE(i) WHOLE(i)
#endif
#ifdef RECOVER_WITH_GAP
#define MAY_RECOVER(i) true
#else
#define MAY_RECOVER(i) WHOLE(i)
#endif

byte chosen;
byte size[N];
byte has[N]; /* A bit for each entry. */
byte deleted; /* The same, of the one entry that replica 0 has had and lost. */
bool voted[N]; /* For the entry after the chosen ones. */
byte lost = NOBODY; /* The replica whose disk is old or empty, until it has recovered. */

active [N] proctype replica() {
  byte other, entry;
end:
  do
  :: atomic { lost != _pid && size[_pid] == chosen && MAY_VOTE(_pid) -> voted[_pid] = true }
  :: atomic { voted[0] + voted[1] + voted[2] >= MAJORITY && chosen < ENTRIES ->
       chosen++; voted[0] = false; voted[1] = false; voted[2] = false }
  /* It learns the next entry, skips to a peer's snapshot, or fetches an entry that it lacks. */
  :: atomic { size[_pid] < chosen -> has[_pid] = has[_pid] | 1 << size[_pid]; size[_pid]++ }
  :: atomic {
       select(other : 0 .. 2);
       select(entry : 0 .. ENTRIES);
       if
       :: entry > size[_pid] && entry <= size[other] -> size[_pid] = entry
       :: entry < size[_pid] -> has[_pid] = has[_pid] | has[other] & 1 << entry
       :: else
       fi;
       other = 0; entry = 0 }
  :: atomic { _pid == 0 && !deleted && has[0] & 1 -> deleted = 1; has[0]-- }
  /* Its disk goes back to any earlier length, with or without the entries. */
  :: atomic { lost == NOBODY || lost == _pid ->
       lost = _pid;
       select(entry : 0 .. size[_pid]);
       size[_pid] = entry;
       deleted = (_pid == 0 -> 0 : deleted);
       if
       :: has[_pid] = has[_pid] & UP_TO(entry)
       :: has[_pid] = 0
       fi;
       entry = 0 }
  :: atomic { lost == _pid && size[_pid] == chosen && MAY_RECOVER(_pid) -> lost = NOBODY }
  :: atomic { chosen >= 2 ->
       select(entry : 0 .. chosen - 2);
       assert(HOLDS(0, entry) + HOLDS(1, entry) + HOLDS(2, entry) >= MAJORITY);
       entry = 0 }
  od
}
