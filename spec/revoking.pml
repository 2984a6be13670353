/* A thief trains at a hub that may not know of its revocation. The operator tells any of that hub and
 * the leader, leaders are replaced, and reports are late. It asserts that no version after the
 * ledger's revocation holds the thief's work. A report is the state of the hub's one unjudged delta.
 */

bool recorded;      /* The ledger has the revocation. */
bool hub_knows;     /* From the operator, or from its copy of the ledger. */
bool hub_has_entry; /* That copy has it. */
bool leader_knows;  /* Its machine does. A new leader's may not. */

bool stolen, sealed, withdrawn; /* The delta. */
/* The report that the leader holds, and one on its way. */
typedef Report { bool has_delta, withdrawn, cleared, has_line };
Report held, sent;
bool in_cut, cut_cleared;

#define UNRECORDED (!recorded && (leader_knows || held.has_line))
#ifdef ONLY_LEADERS_LIST
#define NEEDED leader_knows
#else
#define NEEDED recorded
#endif
/* Rule: a delta is cut only if its hub has checked it against all that the ledger has. */
#define MAY_GO(cleared) (!UNRECORDED && (cleared || !NEEDED))
#ifdef KEEP_CUTS
#define CUT_STANDS true
#else
/* Rule: that holds for a cut that was open when the revocation came, too. */
#define CUT_STANDS MAY_GO(cut_cleared)
#endif
#ifdef CLEAR_AT_ONCE
#define CLEARED hub_has_entry
#else
/* Rule: while the hub waits for a renewed credential, the delta isn't cleared. */
#define CLEARED (hub_has_entry && !stolen)
#endif

init {
  do
  :: atomic {
       if
       :: !hub_knows && !sealed -> stolen = true
       :: sealed = true
       :: hub_knows = true
       :: leader_knows = true
       :: UNRECORDED -> recorded = true
       :: recorded -> hub_has_entry = true; hub_knows = true
       :: hub_knows && stolen -> withdrawn = true
       :: sent.has_delta = sealed; sent.withdrawn = withdrawn; sent.cleared = CLEARED;
          sent.has_line = hub_knows && !hub_has_entry
       :: held.has_delta = sent.has_delta; held.withdrawn = sent.withdrawn;
          held.cleared = sent.cleared; held.has_line = sent.has_line
       :: leader_knows = false; in_cut = false; held.has_delta = false; held.has_line = false
       :: !in_cut && held.has_delta && !held.withdrawn && MAY_GO(held.cleared) ->
          in_cut = true; cut_cleared = held.cleared
       :: in_cut && !CUT_STANDS -> in_cut = false
       :: in_cut && CUT_STANDS ->
          assert(!(recorded && stolen));
          in_cut = false; stolen = false; sealed = false; withdrawn = false;
          held.has_delta = false; sent.has_delta = false
       fi
     }
  od
}
