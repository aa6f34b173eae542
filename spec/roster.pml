/*
 * `coordinator resize` and `coordinator replace`, with any partitions, restarts and one old disk.
 * Hosts exchange Raft messages only if they have the same roster. A partition only prevents steps,
 * so each step may use any hosts that run. Raft within one roster is taken to be correct.
 *
 * A leader answers queries, grants pins and deletes with a majority of its roster and no witness.
 * Leaders of both rosters must therefore never serve together.
 *
 * Defining WITHOUT_<SAFEGUARD> removes one safeguard, after which the search must find a violation.
 */
#define HOST_COUNT 7

/* Sets of hosts are bit masks. */
#define COUNT(set)                                                                          \
  ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1) + (set >> 3 & 1) + (set >> 4 & 1) + (set >> 5 & 1) + \
   (set >> 6 & 1))
#define HAS(set, host) ((set) >> host & 1)
#define IS_MAJORITY(hosts, set) (2 * COUNT((hosts & set)) > COUNT(set))
#define RECOVERY_QUORUM(set) (set == 1 -> 0 : (COUNT(set) + 1) / 2)

byte old_set, new_set;
bool is_removal;

byte running;    /* Hosts that have started, and are not switched off. */
byte switched;   /* They have stored the new roster. */
byte recovered;  /* They vote and acknowledge entries. */
byte with_log;
byte with_entry; /* Their log has an entry of a leader of the new roster. */
bool has_replaced_disk;

bool new_leads, new_serves;
/* Each makes the witnesses refuse the other roster's log. */
bool is_roster_recorded, is_old_restart_recorded;

#define OLD_HOSTS (running & ~switched & old_set)
#define NEW_HOSTS (running & switched & new_set)
#define OLD_SERVES IS_MAJORITY(OLD_HOSTS & recovered, old_set)
#define NEW_SERVES (new_serves && IS_MAJORITY(NEW_HOSTS & recovered, new_set))
#define IS_REMOVAL_UNFINISHED(hosts) (is_removal && (hosts & with_entry) == 0)

#ifdef WITHOUT_FINISHED_REMOVAL
#define MAY_RESTART_NEW_MAJORITY true
#else
#define MAY_RESTART_NEW_MAJORITY !IS_REMOVAL_UNFINISHED(NEW_HOSTS)
#endif

#ifdef WITHOUT_ROSTER_RECORD
#define RECORDS_ROSTER false
#else
#define RECORDS_ROSTER true
#endif

/* Any other coordinator starts with the roster of its disk. */
#ifdef WITHOUT_CONFIG_OF_SOLE_COORDINATOR
#define READS_COUNT_FROM_CONFIG false
#else
#define READS_COUNT_FROM_CONFIG (old_set == 1)
#endif

/* The command has seen `answering`, and the operator switches off all other hosts if it asks. */
#ifdef WITHOUT_STATEMENT_FOR_MAJORITY
#define LACKS_MAJORITY false
#else
#define LACKS_MAJORITY !IS_MAJORITY(answering & with_log, old_set)
#endif

#ifdef WITHOUT_STATEMENT_FOR_REMOVAL
#define NEEDS_STATEMENT_FOR_REMOVAL false
#else
#define NEEDS_STATEMENT_FOR_REMOVAL IS_REMOVAL_UNFINISHED(answering)
#endif

init {
  byte host, answering, peers;
  atomic {
    if
    :: old_set = 31; new_set = 7; is_removal = true
    :: old_set = 127; new_set = 31; is_removal = true
    :: old_set = 1; new_set = 7
    :: old_set = 7; new_set = 31
    :: old_set = 31; new_set = 127
    :: old_set = 7; new_set = 11; answering = 3  /* Host 3 replaces host 2. */
    :: old_set = 31; new_set = 47; answering = 7 /* Host 5 replaces host 4; host 3 is cut off. */
    :: old_set = 7; new_set = 25; answering = 1  /* Hosts 3 and 4 replace a majority. */
    fi;
    running = old_set;
    recovered = old_set;
    with_log = old_set;
    if
    :: answering != 0 && LACKS_MAJORITY -> running = answering
    :: else
    fi;
    answering = 0
  };
end:
  do
  :: atomic {
       select(host : 0 .. HOST_COUNT - 1);
       peers = (HAS(switched, host) -> NEW_HOSTS : OLD_HOSTS) & ~(1 << host);
       if
       /* A new host starts. */
       :: HAS(new_set & ~old_set & ~running, host) ->
          running = running | 1 << host;
          switched = switched | 1 << host
       /* A host learns of the change. It exits if it is not in the new set, or recovers again. */
       :: HAS(OLD_HOSTS, host) ->
          switched = switched | 1 << host;
          recovered = recovered & ~(1 << host)
       :: recovered = recovered & ~(1 << host) /* It restarts. */
       :: !has_replaced_disk && HAS(running & old_set, host) ->
          has_replaced_disk = true;
          switched = (READS_COUNT_FROM_CONFIG -> switched : switched & ~(1 << host));
          recovered = recovered & ~(1 << host);
          with_entry = with_entry & ~(1 << host)
       /* An empty voter counts fewer answers than this, which only prevents steps. */
       :: HAS(OLD_HOSTS, host) && COUNT(peers) >= RECOVERY_QUORUM(old_set) ->
          recovered = recovered | 1 << host
       :: HAS(NEW_HOSTS, host) && COUNT(peers) >= RECOVERY_QUORUM(new_set) ->
          recovered = recovered | 1 << host

       :: HAS(NEW_HOSTS & recovered, host) && IS_MAJORITY(NEW_HOSTS & recovered, new_set) ->
          new_leads = true;
          with_log = with_log | 1 << host;
          with_entry = with_entry | 1 << host
       :: new_leads && !is_old_restart_recorded ->
          is_roster_recorded = RECORDS_ROSTER;
          new_serves = true

       /* The majority restarts. */
       :: IS_MAJORITY(NEW_HOSTS & with_log, new_set) && MAY_RESTART_NEW_MAJORITY &&
          !is_old_restart_recorded ->
          recovered = recovered | NEW_HOSTS & with_log
       :: IS_MAJORITY(OLD_HOSTS, old_set) && !OLD_SERVES && !is_roster_recorded ->
          is_old_restart_recorded = true;
          recovered = recovered | OLD_HOSTS

       /* After a removal, host 5 replaces host 2, which does not answer. */
       :: new_set == 7 && (NEW_HOSTS & 3) == 3 && !new_leads ->
          answering = 3;
          if
          :: NEEDS_STATEMENT_FOR_REMOVAL -> running = answering
          :: else
          fi;
          new_set = 35
       fi;
       host = 0;
       peers = 0;
       answering = 0;
       assert(!(OLD_SERVES && NEW_SERVES))
     }
  od
}
