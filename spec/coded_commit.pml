/*
 * The commit of one epoch in one group with a 2+1 code: two halves of each batch and their XOR.
 * journal/design/erasure-coded-commit.md describes the design, which the product does not use.
 *
 * Each action is one step of a server or one applied log entry. Defining WITHOUT_<SAFEGUARD> removes
 * one safeguard, after which the search must find a violation. spec/replication.pml covers earlier
 * epochs, transfers and aggregation.
 */
#define SERVER_COUNT 3
#define BATCH_COUNT 2

/* What a server durably has of a batch: a set of fragments. Any two count as the whole batch. */
#define WHOLE 7
#define FRAGMENT(index) (1 << (index))
#define HAS_TWO(set) (((set) & ((set) - 1)) != 0)
#define ADD_PIECE(set, piece) (HAS_TWO((set) | (piece)) -> WHOLE : ((set) | (piece)))
byte pieces[SERVER_COUNT * BATCH_COUNT];
#define PIECE(server, batch) pieces[(server) * BATCH_COUNT + (batch)]

/* Sets of servers are bit masks too. */
#define BIT(server) (1 << (server))
#define HAS(set, server) (((set) & BIT(server)) != 0)
#define ALL_SERVERS (BIT(SERVER_COUNT) - 1)

/* The coordinator's applied state. */
byte members = ALL_SERVERS;
bool is_committed;
bool is_digest_dropped;

/* The leader's state. A coverage is the one fragment that a server has of every batch, or WHOLE. */
byte reported_coverage[SERVER_COUNT];
byte install_reports;
byte proposed_certifiers;
bool has_stale_certifier;

byte running = ALL_SERVERS;
byte installed;
bool is_released; /* The writer no longer has batch 0. */

/* Fault history, for the invariants only. One disk is lost or rolled back in a run. */
bool has_lost_disk;
bool is_loss_after_release;
bool is_loss_after_commit; /* Includes a loss that the commit could not know of. */

#define IS_ACTIVE(server) (HAS(running, server) && HAS(members, server))
#define IS_WHOLE(server) (PIECE(server, 0) == WHOLE && PIECE(server, 1) == WHOLE)
#define PIECE_IN(set, server, batch) (HAS(set, server) -> PIECE(server, batch) : 0)
#define IS_DECODABLE(set, batch) \
  HAS_TWO(PIECE_IN(set, 0, batch) | PIECE_IN(set, 1, batch) | PIECE_IN(set, 2, batch))
#define SURVIVES_A_LOSS(batch)                                                     \
  (IS_DECODABLE(members & ~BIT(0), batch) && IS_DECODABLE(members & ~BIT(1), batch) && \
   IS_DECODABLE(members & ~BIT(2), batch))
#define WHOLE_REPORTS                                                           \
  ((reported_coverage[0] == WHOLE) | (reported_coverage[1] == WHOLE) << 1 | \
   (reported_coverage[2] == WHOLE) << 2)

/* The safeguards. */
#ifdef WITHOUT_DIGEST_PER_FRAGMENT_INDEX
#define COVERAGE(server) (PIECE(server, 1) != 0 -> PIECE(server, 0) : 0)
#else
#define COVERAGE(server) (PIECE(server, 0) & PIECE(server, 1))
#endif

#ifdef WITHOUT_DISTINCT_FRAGMENTS
#define CAN_DECODE(first, second) (reported_coverage[first] != 0 && reported_coverage[second] != 0)
#else
#define CAN_DECODE(first, second)                                     \
  (reported_coverage[first] != 0 && reported_coverage[second] != 0 && \
   HAS_TWO(reported_coverage[first] | reported_coverage[second]))
#endif

#ifdef WITHOUT_THIRD_FRAGMENT
#define HAS_CODED_CERTIFICATE CAN_DECODE(0, 1)
#else
#define HAS_CODED_CERTIFICATE (CAN_DECODE(0, 1) && CAN_DECODE(0, 2) && CAN_DECODE(1, 2))
#endif

#ifdef WITHOUT_CURRENT_FRAGMENT_HOLDERS
#define ARE_CERTIFIERS_CURRENT true
#else
#define ARE_CERTIFIERS_CURRENT (!has_stale_certifier && (proposed_certifiers & ~members) == 0)
#endif

#ifdef WITHOUT_EXPANSION_BEFORE_INSTALL
#define CAN_INSTALL(server) (COVERAGE(server) != 0)
#else
#define CAN_INSTALL(server) IS_WHOLE(server)
#endif

#ifdef WITHOUT_EXPANDED_WITNESSES
#define WITNESSES ALL_SERVERS
#else
#define WITNESSES install_reports
#endif

#ifdef WITHOUT_FRAGMENT_RETENTION
#define CAN_DROP_DIGEST ((install_reports & members) != 0)
#else
#define CAN_DROP_DIGEST HAS_TWO(install_reports & members)
#endif

/* A departing member stays until the decision of every epoch whose batches it may hold alone. */
#ifdef WITHOUT_REMOVAL_AFTER_CODED_EPOCH
#define CAN_REMOVE_BEFORE_COMMIT true
#else
#define CAN_REMOVE_BEFORE_COMMIT !is_released
#endif

#ifdef WITHOUT_CODED_RELEASE_RULE
#define CAN_RELEASE IS_DECODABLE(members, 0)
#else
#define CAN_RELEASE SURVIVES_A_LOSS(0)
#endif

/* Otherwise a power loss leaves the fragment, as if the expansion had not started. */
#ifdef WITHOUT_FRAGMENT_UNTIL_FLUSH
#define CAN_LOSE_EXPANDED_FRAGMENT(server) (is_committed && !HAS_TWO(PIECE(server, 0)))
#else
#define CAN_LOSE_EXPANDED_FRAGMENT(server) false
#endif

#define SERVES_WHOLE_BATCHES(server) (!HAS(installed, server) || IS_WHOLE(server))
#define IS_SAFE(batch, has_loss) (has_loss -> IS_DECODABLE(members, batch) : SURVIVES_A_LOSS(batch))

inline check_promises() {
  /* A committed epoch survives the loss of any one replica. */
  assert(!is_committed || IS_SAFE(0, is_loss_after_commit) && IS_SAFE(1, is_loss_after_commit));
  /* One loss does not abort the epoch. */
  assert(!is_released || IS_SAFE(0, is_loss_after_release));
  /* A replica that serves reads has whole batches. */
  assert(SERVES_WHOLE_BATCHES(0) && SERVES_WHOLE_BATCHES(1) && SERVES_WHOLE_BATCHES(2))
}

/* A log entry gives the server a new incarnation or assignment. */
inline invalidate_reports(server) {
  reported_coverage[server] = 0;
  install_reports = install_reports & ~BIT(server);
  has_stale_certifier = has_stale_certifier || HAS(proposed_certifiers, server)
}

inline erase_batch(server, batch) {
  PIECE(server, batch) = 0;
  installed = installed & ~BIT(server)
}

inline record_loss(server) {
  running = running & ~BIT(server);
  has_lost_disk = true;
  is_loss_after_release = true;
  is_loss_after_commit = true
}

inline clear_proposed_commit() {
  proposed_certifiers = 0;
  has_stale_certifier = false
}

#define ACTION(guard, effect) :: d_step { guard -> effect; check_promises() }

active [SERVER_COUNT] proctype server() {
end:
  do
  /* Any piece can arrive at any member before the decision, which covers resends. */
#define RECEIVE(batch, piece)                                                 \
  ACTION(IS_ACTIVE(_pid) && !is_committed && (batch != 0 || !is_released), \
         PIECE(_pid, batch) = ADD_PIECE(PIECE(_pid, batch), piece))
  RECEIVE(0, FRAGMENT(0))
  RECEIVE(0, FRAGMENT(1))
  RECEIVE(0, FRAGMENT(2))
  RECEIVE(0, WHOLE)
  RECEIVE(1, FRAGMENT(0))
  RECEIVE(1, FRAGMENT(1))
  RECEIVE(1, FRAGMENT(2))
  RECEIVE(1, WHOLE)

  /* Repair at the seal, and expansion after the commit. */
#define FETCH(offset, batch)                                                       \
  ACTION(IS_ACTIVE(_pid) && HAS(running, (_pid + offset) % SERVER_COUNT),          \
         PIECE(_pid, batch) =                                                      \
             ADD_PIECE(PIECE(_pid, batch), PIECE((_pid + offset) % SERVER_COUNT, batch)))
  FETCH(1, 0)
  FETCH(1, 1)
  FETCH(2, 0)
  FETCH(2, 1)

  ACTION(IS_ACTIVE(_pid) && !is_committed, reported_coverage[_pid] = COVERAGE(_pid))
  ACTION(IS_ACTIVE(_pid) && is_committed && CAN_INSTALL(_pid), installed = installed | BIT(_pid))
  ACTION(IS_ACTIVE(_pid) && HAS(installed, _pid), install_reports = install_reports | BIT(_pid))

  /* Pending pieces are discarded with the digest, and everything with the membership. */
  ACTION(HAS(running, _pid) && (!HAS(members, _pid) || is_digest_dropped && !HAS(installed, _pid)),
         erase_batch(_pid, 0);
         erase_batch(_pid, 1))

  /* The disk is replaced by an empty one, or by one from before either batch arrived. */
  ACTION(!has_lost_disk, erase_batch(_pid, 0); erase_batch(_pid, 1); record_loss(_pid))
  ACTION(!has_lost_disk, erase_batch(_pid, 0); record_loss(_pid))
  ACTION(!has_lost_disk, erase_batch(_pid, 1); record_loss(_pid))
  /* A power loss before an expanded batch is flushed. */
  ACTION(CAN_LOSE_EXPANDED_FRAGMENT(_pid), erase_batch(_pid, 0))
  /* A restart, after that or after a power loss at any time. */
  ACTION(true, running = running | BIT(_pid); invalidate_reports(_pid))

  /* Membership entries, with the checks that they make when they are applied. */
  ACTION(members == ALL_SERVERS &&
             (is_committed -> HAS_TWO(WITNESSES & ~BIT(_pid)) : CAN_REMOVE_BEFORE_COMMIT),
         members = members & ~BIT(_pid))
  ACTION(!HAS(members, _pid), members = members | BIT(_pid); invalidate_reports(_pid))
  od
}

active proctype coordinator() {
end:
  do
  ACTION(!is_committed && proposed_certifiers == 0 && HAS_TWO(WHOLE_REPORTS),
         proposed_certifiers = WHOLE_REPORTS)
  ACTION(!is_committed && proposed_certifiers == 0 && HAS_CODED_CERTIFICATE,
         proposed_certifiers = ALL_SERVERS)
  ACTION(proposed_certifiers != 0 && ARE_CERTIFIERS_CURRENT,
         is_committed = true;
         is_released = false;
         is_loss_after_release = false;
         is_loss_after_commit = running != ALL_SERVERS;
         reported_coverage[0] = 0;
         reported_coverage[1] = 0;
         reported_coverage[2] = 0;
         clear_proposed_commit())
  ACTION(proposed_certifiers != 0, clear_proposed_commit())
  ACTION(is_committed && CAN_DROP_DIGEST, is_digest_dropped = true)
  /* The writer has the acknowledgements of what the members hold. */
  ACTION(!is_committed && !is_released && CAN_RELEASE,
         is_released = true;
         is_loss_after_release = false)
  od
}
