/* Five voters became four. While that change was open, spares replaced the heads of regions 1 and 2,
 * which the change names. Those heads may only have been paused. Regions 0 and 3 have no spares.
 *
 * It begins once all have learned of the change, and a recovery is one step. It asserts that once a
 * manifest is chosen, every majority that would count together has a member that voted for it.
 */

#ifndef RESTARTS
#define RESTARTS 2     /* Each with an old disk, and only one such disk at a time. */
#endif

#define MACHINES 6     /* The last two are the spares. */
#define REGION(m) ((m) < 4 -> (m) : (m) - 3)
#define IN(team, m) ((team) >> (m) & 1)

mtype = { intact, restarted, blank };

mtype disk[MACHINES];
byte fenced[MACHINES];  /* A bit for each head that it knows to be replaced. */
byte voted, restarts;
bool chosen;
hidden byte x, known, sure, doubtful, regions;

/* Leaves in `team` those that no member knows to be replaced. */
inline meet(team) {
  known = 0; sure = 0; doubtful = 0; regions = 0;
  for (x : 0 .. MACHINES - 1) { known = known | (IN(team, x) -> fenced[x] : 0) }
  team = team & ~known;
  for (x : 0 .. MACHINES - 1) {
    regions = regions | IN(team, x) << REGION(x);
    sure = sure + (IN(team, x) && disk[x] == intact);
    doubtful = doubtful + (IN(team, x) && disk[x] == restarted)
  }
  skip
}

init {
  byte m, team;
  atomic {
    for (m : 0 .. 3) { disk[m] = intact }
    fenced[4] = 2; fenced[5] = 4;
#ifdef CARRY_TENURES
    /* Each claim had reached three other voters, of which one may be the demoted one. */
    disk[4] = restarted; disk[5] = restarted; fenced[5] = 6;
    select (m : 0 .. 2);
    fenced[0] = 2 * (m != 0); fenced[2] = 2 * (m != 1); fenced[3] = 2 * (m != 2);
    select (m : 0 .. 2);
    fenced[0] = fenced[0] | 4 * (m != 0); fenced[4] = 2 | 4 * (m != 1);
    fenced[3] = fenced[3] | 4 * (m != 2);
#else
    /* Rule: a machine that the change doesn't name enters as an empty disk. */
    disk[4] = blank; disk[5] = blank;
#endif
    m = 0
  }
  do
  :: atomic {
       select (m : 0 .. MACHINES - 1);
       select (team : 0 .. 63);
       team = team | 1 << m;
       if
       :: disk[m] == intact ->
          d_step {
            meet(team);
            if
            :: sure >= 3 ->
               for (x : 0 .. MACHINES - 1) { team = team & ~((disk[x] != intact) << x) }
               assert(!chosen || (voted & team));
               chosen = true; voted = voted | team
            :: else
            fi
          }
       :: disk[m] != intact ->
          d_step {
            meet(team);
            if
            :: sure + (regions == 15 && doubtful > 0 -> doubtful - 1 : 0) >= (m < 4 -> 2 : 3) ->
               disk[m] = intact; voted = voted | ((voted & team) != 0) << m;
               for (x : 0 .. MACHINES - 1) { fenced[x] = (IN(team, x) -> known : fenced[x]) }
            :: else
            fi;
            skip
          }
       :: (m == 0 || m == 3) && disk[0] == intact && disk[3] == intact && restarts < RESTARTS ->
          restarts++; disk[m] = restarted; fenced[m] = 0; voted = voted & ~(1 << m)
       fi;
       m = 0; team = 0
     }
  od
}
