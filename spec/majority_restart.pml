/*
 * A bare majority of the coordinators restarts, while the absent one keeps leading. One coordinator
 * has an old disk, so the restarted log is any earlier state of the leader's, or the log of an
 * earlier leader with an uncommitted entry. One failure domain gets old disks too. The witnesses
 * change as in witnesses.pml. Raft's terms are left to src/consensus and the simulator.
 *
 * The restarted log must have every revision that the old leader confirms, before or after the
 * restart. It must not commit an epoch whose abort was reported, and must hold its epochs if it
 * lacks a pin that one witness has.
 *
 * Defining WITHOUT_<SAFEGUARD> removes one safeguard, after which the search must find a violation.
 */
#define SERVER_COUNT 7
#define MAX_REVISION 3
/* The old leader's revisions are 0 to MAX_REVISION. A server with this one refuses that leader. */
#define RESTART_REVISION 9

/* Sets of servers are bit masks. */
#define COUNT(set)                                                                          \
  ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1) + (set >> 3 & 1) + (set >> 4 & 1) + (set >> 5 & 1) + \
   (set >> 6 & 1))

/* By revision. `next_witnesses` equals `witnesses` outside a change. */
byte witnesses[MAX_REVISION + 1];
byte next_witnesses[MAX_REVISION + 1];
byte old_revision; /* The old leader's last. */
byte recorded_revisions[SERVER_COUNT];
bool has_replaced_disk;

/* What the old leader has told its clients. */
byte confirmed_revision;
byte pin_revision; /* Confirmed without a quorum; 0 if there is none. */
byte abort_revision; /* Of an epoch that is undecided at revision 0. */

/* All coordinators have stored it, so the one with an intact disk brings it into the restart. */
byte stored_revision;

/* An earlier leader has proposed to commit that epoch, in an entry that follows revision 0. */
bool has_earlier_proposal;

bool has_restarted;
byte base_revision;   /* The last of the old leader's that the restarted log has. */
bool keeps_proposal;  /* The restarted log has the earlier leader's entry. */
bool is_serving;
bool has_committed_epoch;
bool holds_epochs; /* Until the absent witnesses have accepted the restarted log. */

#define IS_LARGE_CLUSTER (witnesses[0] == 63)
#define OLD_SET witnesses[old_revision]
#define NEW_SET next_witnesses[old_revision]

#define MAJORITY_SIZE(set) (COUNT(set) / 2 + 1)
#define RECORD_QUORUM_SIZE(set) (COUNT(set) - MAJORITY_SIZE(set) + (COUNT(set) >= 6 -> 2 : 1))
#define IS_RECORD_QUORUM(servers, set) (COUNT((servers & set)) >= RECORD_QUORUM_SIZE(set))
#define CAN_CONFIRM(servers) (IS_RECORD_QUORUM(servers, OLD_SET) && IS_RECORD_QUORUM(servers, NEW_SET))

/* Servers 2d and 2d + 1 of the large cluster share failure domain d. */
#define DOMAIN_OF(server) (IS_LARGE_CLUSTER -> 3 << (server & 6) : 1 << server)

#ifdef WITHOUT_DOMAIN_IN_RESTART_QUORUM
#define LOST_WITH(server) (1 << server)
#else
#define LOST_WITH(server) DOMAIN_OF(server)
#endif

#ifdef WITHOUT_JOINT_RESTART_QUORUM
#define SECOND_SET witnesses[base_revision]
#else
#define SECOND_SET next_witnesses[base_revision]
#endif

#ifdef WITHOUT_RESTART_RECORD
#define SERVING_REVISION base_revision
#else
#define SERVING_REVISION RESTART_REVISION
#endif

#ifdef WITHOUT_CONFIRMATION_OF_ABORT
#define CAN_REPORT_ABORT true
#else
#define CAN_REPORT_ABORT CAN_CONFIRM(choice)
#endif

#ifdef WITHOUT_HOLD_AFTER_RESTART
#define ABSENT_WITNESSES 0
#else
#define ABSENT_WITNESSES ((witnesses[base_revision] | next_witnesses[base_revision]) & ~choice)
#endif

inline add_revision(old_set, new_set) {
  witnesses[old_revision + 1] = old_set;
  next_witnesses[old_revision + 1] = new_set;
  old_revision++
}

inline record_revision(revision) {
  for (server : 0 .. SERVER_COUNT - 1) {
    recorded_revisions[server] = (choice >> server & 1 -> revision : recorded_revisions[server])
  }
  server = 0
}

/* `choice` is any subset of the witnesses at `revision` that accept the log which ends there. */
inline choose_servers(revision) {
  for (server : 0 .. SERVER_COUNT - 1) {
    if
    :: recorded_revisions[server] <= revision &&
       (witnesses[revision] | next_witnesses[revision]) >> server & 1 -> choice = choice | 1 << server
    :: skip
    fi
  }
  server = 0
}

inline check_set(set) {
  has_quorum = has_quorum && COUNT((choice & set)) >= MAJORITY_SIZE(set) && IS_RECORD_QUORUM(choice, set);
  for (server : 0 .. SERVER_COUNT - 1) {
    hiding_servers = ~choice & 127 | LOST_WITH(server) & 127;
    has_quorum = has_quorum && !IS_RECORD_QUORUM(hiding_servers, set)
  }
}

inline check_restart_quorum() {
  d_step {
    has_quorum = true;
    check_set(witnesses[base_revision]);
    check_set(SECOND_SET);
    server = 0;
    hiding_servers = 0
  }
}

inline start_change(new_set) {
  old_revision < MAX_REVISION && OLD_SET == NEW_SET && OLD_SET != new_set ->
  add_revision(OLD_SET, new_set)
}

init {
  byte server, choice, hiding_servers;
  bool has_quorum;
  if
  :: witnesses[0] = 63
  :: witnesses[0] = 7
  fi;
  next_witnesses[0] = witnesses[0];
  if
  :: has_earlier_proposal = true
  :: skip
  fi;
end:
  do
  :: atomic {
       if
       /* The old leader continues after the restart, on acknowledgements that the old disk lost. */
       :: old_revision < MAX_REVISION ->
          choose_servers(old_revision);
          if
          :: d_step { CAN_CONFIRM(choice) ->
                      add_revision(OLD_SET, NEW_SET);
                      record_revision(old_revision);
                      confirmed_revision = old_revision }
          :: d_step { abort_revision == 0 && CAN_REPORT_ABORT ->
                      add_revision(OLD_SET, NEW_SET);
                      record_revision(old_revision);
                      abort_revision = old_revision }
          :: d_step { abort_revision == 0 && !has_restarted && choice == 0 ->
                      add_revision(OLD_SET, NEW_SET);
                      abort_revision = old_revision;
                      stored_revision = old_revision }
          :: d_step { pin_revision == 0 && COUNT((choice & OLD_SET)) == 1 &&
                      COUNT((choice & NEW_SET)) == 1 ->
                      add_revision(OLD_SET, NEW_SET);
                      record_revision(old_revision);
                      pin_revision = old_revision }
          :: d_step { OLD_SET != NEW_SET && CAN_CONFIRM(choice) ->
                      record_revision(old_revision);
                      add_revision(NEW_SET, NEW_SET) }
          :: else
          fi
       /* Sets of six and seven servers, or of three, four and five. */
       :: start_change((IS_LARGE_CLUSTER -> 127 : 15))
       :: start_change((IS_LARGE_CLUSTER -> 126 : 124))

       :: !has_restarted ->
          has_restarted = true;
          if
          :: select(base_revision : stored_revision .. old_revision)
          :: has_earlier_proposal && stored_revision == 0 -> keeps_proposal = true
          fi
       :: has_restarted && !is_serving ->
          choose_servers(base_revision);
          check_restart_quorum();
          if
          :: d_step { has_quorum ->
                      record_revision(SERVING_REVISION);
                      is_serving = true;
                      holds_epochs = ABSENT_WITNESSES != 0;
                      has_committed_epoch = keeps_proposal || abort_revision == 0 ||
                                            base_revision < abort_revision }
          :: else
          fi

       /* An empty disk accepts every log that an old one does. */
       :: !has_replaced_disk ->
          has_replaced_disk = true;
          select(server : 0 .. SERVER_COUNT - 1);
          choice = DOMAIN_OF(server);
          record_revision(0)
       fi;
       choice = 0;
       has_quorum = false;
       assert(!is_serving || confirmed_revision <= base_revision);
       assert(!has_committed_epoch || abort_revision == 0);
       assert(!is_serving || pin_revision <= base_revision || holds_epochs || has_replaced_disk)
     }
  od
}
