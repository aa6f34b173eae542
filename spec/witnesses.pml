/*
 * The witnesses of the coordinators' log, with changes of their set, restores of any earlier state
 * of the log, and, among six or more witnesses, one server that gets an old or empty disk. A log
 * that serves must have every confirmed revision, and must hold its epochs if it lacks a pin that
 * one witness has.
 *
 * Revisions form a tree, because a restored log continues on a branch of its own. A set of servers
 * records or accepts in one step: further records could only add refusals.
 *
 * Defining WITHOUT_<SAFEGUARD> removes one safeguard, after which the search must find a violation.
 */
#define SERVER_COUNT 7
#define MAX_REVISION 4
#define MAX_RESTORE_COUNT 2

/* Sets of servers and of revisions are bit masks. */
#define COUNT(set)                                                                          \
  ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1) + (set >> 3 & 1) + (set >> 4 & 1) + (set >> 5 & 1) + \
   (set >> 6 & 1))

/* By revision. Revision 0 is that of an empty disk too. */
byte ancestors[MAX_REVISION + 1]; /* Includes the revision. */
byte witnesses[MAX_REVISION + 1];
byte next_witnesses[MAX_REVISION + 1]; /* Equals `witnesses` outside a change. */
byte logged_awaited_servers[MAX_REVISION + 1];
byte last_revision;

byte log_revision;
bool is_serving = true;
byte awaited_servers; /* The log holds its epochs until these have accepted it. */
byte recorded_revisions[SERVER_COUNT];

byte confirmed_revisions;
byte pin_revision; /* Confirmed without a quorum; 0 if there is none. */
byte pin_servers;  /* They have recorded it. */
byte restore_count;
bool has_replaced_disk;

#define IS_LARGE_CLUSTER (witnesses[0] == 63)
#define OLD_SET witnesses[log_revision]
#define NEW_SET next_witnesses[log_revision]
#define LOG_HAS(revision) (ancestors[log_revision] >> revision & 1)
#define ACCEPTS(server) (LOG_HAS(recorded_revisions[server]) << server)
#define ACCEPTING_SERVERS \
  (ACCEPTS(0) | ACCEPTS(1) | ACCEPTS(2) | ACCEPTS(3) | ACCEPTS(4) | ACCEPTS(5) | ACCEPTS(6))

#ifdef WITHOUT_SECOND_COMMON_WITNESS
#define COMMON_COUNT(set) 1
#else
#define COMMON_COUNT(set) (COUNT(set) >= 6 -> 2 : 1)
#endif
#define RECORD_QUORUM_SIZE(set) ((COUNT(set) - 1) / 2 + COMMON_COUNT(set))
#define IS_RECORD_QUORUM(servers, set) (COUNT((servers & set)) >= RECORD_QUORUM_SIZE(set))

#ifdef WITHOUT_ACCEPTING_MAJORITY
#define IS_ACCEPTANCE_QUORUM(servers, set) (COUNT((servers & set)) >= COUNT(set) / 2)
#else
#define IS_ACCEPTANCE_QUORUM(servers, set) (COUNT((servers & set)) > COUNT(set) / 2)
#endif

#define IS_JOINT_RECORD_QUORUM(servers) \
  (IS_RECORD_QUORUM(servers, OLD_SET) && IS_RECORD_QUORUM(servers, NEW_SET))

#ifdef WITHOUT_JOINT_CONFIRMATION
#define CAN_CONFIRM(servers) IS_RECORD_QUORUM(servers, OLD_SET)
#else
#define CAN_CONFIRM(servers) IS_JOINT_RECORD_QUORUM(servers)
#endif

#ifdef WITHOUT_OLD_WITNESS_RECORD
#define CAN_FINISH_CHANGE(servers) IS_RECORD_QUORUM(servers, NEW_SET)
#else
#define CAN_FINISH_CHANGE(servers) IS_JOINT_RECORD_QUORUM(servers)
#endif

#ifdef WITHOUT_JOINT_ACCEPTANCE
#define CAN_SERVE(servers) IS_ACCEPTANCE_QUORUM(servers, OLD_SET)
#else
#define CAN_SERVE(servers) \
  (IS_ACCEPTANCE_QUORUM(servers, OLD_SET) && IS_ACCEPTANCE_QUORUM(servers, NEW_SET))
#endif

#ifdef WITHOUT_EPOCH_HOLD
#define ABSENT_WITNESSES 0
#else
#define ABSENT_WITNESSES ((OLD_SET | NEW_SET) & ~ACCEPTING_SERVERS)
#endif

#define CAN_ADD_REVISION (is_serving && last_revision < MAX_REVISION)
inline add_revision(old_set, new_set) {
  last_revision++;
  ancestors[last_revision] = ancestors[log_revision] | 1 << last_revision;
  witnesses[last_revision] = old_set;
  next_witnesses[last_revision] = new_set;
  logged_awaited_servers[last_revision] = awaited_servers;
  log_revision = last_revision
}

inline record_revision() {
  for (server : 0 .. SERVER_COUNT - 1) {
    recorded_revisions[server] = (choice >> server & 1 -> log_revision : recorded_revisions[server])
  }
  server = 0
}

/* `choice` is any subset of the witnesses that accept the log. The others are down or slow. */
inline choose_servers() {
  for (server : 0 .. SERVER_COUNT - 1) {
    if
    :: choice = choice | ACCEPTS(server) & (OLD_SET | NEW_SET)
    :: skip
    fi
  }
  server = 0
}

inline start_change(new_set) {
  CAN_ADD_REVISION && OLD_SET == NEW_SET && OLD_SET != new_set -> add_revision(OLD_SET, new_set)
}

init {
  byte server, choice;
  ancestors[0] = 1;
  if
  :: witnesses[0] = 63
  :: witnesses[0] = 7
  fi;
  next_witnesses[0] = witnesses[0];
end:
  do
  :: atomic {
       if
       /* A commit, takeover, setting, name, credential or container. */
       :: CAN_ADD_REVISION ->
          choose_servers();
          if
          :: d_step { CAN_CONFIRM(choice) ->
                      add_revision(OLD_SET, NEW_SET);
                      record_revision();
                      confirmed_revisions = confirmed_revisions | 1 << log_revision }
          :: d_step { pin_revision == 0 && COUNT((choice & OLD_SET)) == 1 &&
                      COUNT((choice & NEW_SET)) == 1 ->
                      add_revision(OLD_SET, NEW_SET);
                      record_revision();
                      pin_revision = log_revision;
                      pin_servers = choice }
          :: else
          fi

       /* Sets of six and seven servers, or of three, four and five. */
       :: start_change((IS_LARGE_CLUSTER -> 126 : 15))
       :: start_change((IS_LARGE_CLUSTER -> 127 : 62))
       :: CAN_ADD_REVISION && OLD_SET != NEW_SET ->
          choose_servers();
          if
          :: d_step { CAN_FINISH_CHANGE(choice) -> record_revision(); add_revision(NEW_SET, NEW_SET) }
          :: else
          fi

       :: restore_count < MAX_RESTORE_COUNT ->
          restore_count++;
          is_serving = false;
          select(log_revision : 0 .. last_revision);
          awaited_servers = logged_awaited_servers[log_revision]
       :: !is_serving && CAN_SERVE(ACCEPTING_SERVERS) ->
          is_serving = true;
          awaited_servers = awaited_servers | ABSENT_WITNESSES
       :: is_serving -> awaited_servers = awaited_servers & ~ACCEPTING_SERVERS

       /* An empty disk accepts every log that an old one does. */
       :: !has_replaced_disk && IS_LARGE_CLUSTER ->
          has_replaced_disk = true;
          select(server : 0 .. SERVER_COUNT - 1);
          recorded_revisions[server] = 0;
          pin_revision = (pin_servers >> server & 1 -> 0 : pin_revision);
          server = 0
       fi;
       choice = 0;
       assert(!is_serving || (confirmed_revisions & ~ancestors[log_revision]) == 0);
       assert(!is_serving || LOG_HAS(pin_revision) || awaited_servers != 0)
     }
  od
}
