/*
 * Seal, certify, decide, catch-up and replica removal for one group and two epochs.
 *
 * Each action is one step of a server's event loop or one applied log entry. Message delay appears
 * as stale state on the receiving side. Defining WITHOUT_<SAFEGUARD> removes one safeguard, after
 * which the search must find a violation. spec/README.md lists the model's limits.
 */
#define SERVER_COUNT 3

/* Sets of batches are bit masks. Epoch 1 puts key A; epoch 2 deletes A and puts B. */
#define PUT_A 1
#define DELETE_A 2
#define PUT_B 4
#define MERGEABLE (PUT_A | DELETE_A)
#define BATCHES_OF(epoch) ((epoch) == 1 -> PUT_A : (DELETE_A | PUT_B))
#define BATCHES_THROUGH(epoch) \
  ((epoch) == 0 -> 0 : ((epoch) == 1 -> PUT_A : (PUT_A | DELETE_A | PUT_B)))
#define EPOCH_COUNT 2

/* Sets of servers are bit masks too. */
#define BIT(server) (1 << (server))
#define HAS(set, server) (((set) & BIT(server)) != 0)
#define HAS_TWO(set) (((set) & ((set) - 1)) != 0)
#define ALL_SERVERS (BIT(SERVER_COUNT) - 1)

/* The coordinator's applied state. `decided_count` also serves as the log index. */
byte decided_count;
byte committed_batches;
byte digest_floor;
byte members = ALL_SERVERS;

/* The leader's reports, and the entries that it proposed and has not yet applied. */
byte certificates;      /* Servers that reported the full digest of the lowest undecided epoch. */
byte complete_reports;  /* Servers that reported the highest committed epoch as installed. */
byte proposed_certifiers;
bool has_stale_certifier; /* A proposed certifier has a newer incarnation or assignment. */
byte proposed_removal;    /* A set of at most one server. */

/* Servers. A batch that is received and not flushed is equivalent to one still in transit. */
byte running = ALL_SERVERS;
byte known_count[SERVER_COUNT]; /* decided_count of the last directive. */
byte flushed[SERVER_COUNT];
byte installed[SERVER_COUNT];
byte installed_through[SERVER_COUNT];
bool has_merged[SERVER_COUNT]; /* The tombstone horizon is 2. */

/* One transfer at a time, as it was when the source opened it. */
typedef Transfer {
  byte target;
  byte after_epoch;
  byte through_epoch; /* 0 if there is no transfer. */
  byte batches;
  bool omits_epoch_2; /* The target installs its own batches of it. */
  bool has_merged;
  byte log_index;
}
Transfer transfer;

/* Fault history, for the invariant only. One disk is lost or rolled back in a run. */
bool has_lost_disk;
bool is_loss_after_commit; /* Includes a loss that the commit could not know of. */

#define IS_COMMITTED(epoch) ((committed_batches & BATCHES_OF(epoch)) != 0)
#define HCE_AT(count) \
  ((count) >= 2 && IS_COMMITTED(2) -> 2 : ((count) >= 1 && IS_COMMITTED(1) -> 1 : 0))
#define HCE HCE_AT(decided_count)
#define KNOWN_HCE(server) HCE_AT(known_count[server])
#define OPEN_EPOCH (decided_count + 1)
#define HAS_EPOCH(set, epoch) (((set) & BATCHES_OF(epoch)) == BATCHES_OF(epoch))
#define IS_ACTIVE(server) (HAS(running, server) && HAS(members, server))
#define NEXT_COMMIT(server) (installed_through[server] == 0 && IS_COMMITTED(1) -> 1 : 2)

/* The safeguards. */
#ifdef WITHOUT_SEAL_FLUSH
#define SEALED_BATCHES(server) BATCHES_OF(OPEN_EPOCH)
#else
#define SEALED_BATCHES(server) flushed[server]
#endif

#ifdef WITHOUT_CERTIFY_DIGEST
#define MATCHES_RANKS(set) (((set) & BATCHES_OF(OPEN_EPOCH)) != 0)
#else
#define MATCHES_RANKS(set) HAS_EPOCH(set, OPEN_EPOCH)
#endif

#ifdef WITHOUT_COMPLETE_BASE
#define HAS_BASE(server) true
#else
#define HAS_BASE(server) (installed_through[server] >= HCE)
#endif

#ifdef WITHOUT_TWO_COPIES
#define HAS_QUORUM(set) ((set) != 0)
#else
#define HAS_QUORUM(set) HAS_TWO(set)
#endif

#ifdef WITHOUT_INCARNATION_CHECK
#define ARE_CERTIFIERS_CURRENT true
#else
#define ARE_CERTIFIERS_CURRENT (!has_stale_certifier)
#endif

#ifdef WITHOUT_MEMBERSHIP_CHECK
#define ARE_CERTIFIERS_MEMBERS true
#else
#define ARE_CERTIFIERS_MEMBERS ((proposed_certifiers & ~members) == 0)
#endif

#define CAN_REMOVE(set) HAS_TWO((HCE == 0 -> ALL_SERVERS : complete_reports) & members & ~(set))
#ifdef WITHOUT_REMOVAL_CHECK_AT_APPLY
#define IS_REMOVAL_VALID true
#else
#define IS_REMOVAL_VALID CAN_REMOVE(proposed_removal)
#endif

#ifdef WITHOUT_INSTALL_DIGEST
#define MATCHES_COMMIT(set, epoch) true
#else
#define MATCHES_COMMIT(set, epoch) HAS_EPOCH(set, epoch)
#endif

#ifdef WITHOUT_TRANSFER_REPLACEMENT
#define OWN_BATCHES_KEPT(server) (flushed[server] & BATCHES_THROUGH(transfer.through_epoch))
#else
#define OWN_BATCHES_KEPT(server) 0
#endif

#ifdef WITHOUT_OMITTED_EPOCH_DIGEST
#define HAS_OMITTED_BATCHES(server) true
#else
#define HAS_OMITTED_BATCHES(server) (!transfer.omits_epoch_2 || HAS_EPOCH(flushed[server], 2))
#endif

#ifdef WITHOUT_TOMBSTONE_HORIZON
#define NEEDS_FULL_COPY(source) false
#else
#define NEEDS_FULL_COPY(source) has_merged[source]
#endif

#ifdef WITHOUT_TRANSFER_LOG_INDEX
#define HAS_SOURCE_LOG_INDEX(server) true
#else
#define HAS_SOURCE_LOG_INDEX(server) (known_count[server] >= transfer.log_index)
#endif

#ifdef WITHOUT_READ_COMPLETENESS
#define SERVES_READS(server) IS_ACTIVE(server)
#else
#define SERVES_READS(server) (IS_ACTIVE(server) && installed_through[server] >= KNOWN_HCE(server))
#endif

#ifdef WITHOUT_DROP_AFTER_REMOVAL
#define MAY_DROP(server) (!HAS(members, server) || HAS(proposed_removal, server))
#else
#define MAY_DROP(server) (!HAS(members, server))
#endif

/* The promises. Only the newest committed epoch is retained. */
#define EXPECTED_VIEW(epoch) (committed_batches & BATCHES_THROUGH(epoch))
#define IS_VIEW_CORRECT(server, epoch)                                     \
  ((installed[server] & BATCHES_THROUGH(epoch)) == EXPECTED_VIEW(epoch) || \
   (epoch) == 2 && (installed[server] | DELETE_A) == BATCHES_OF(2))
#define CAN_RESTORE_EPOCH(server, epoch)                        \
  (!IS_COMMITTED(epoch) || installed_through[server] >= epoch || \
   epoch > digest_floor && HAS_EPOCH(flushed[server], epoch))

hidden byte replica, copy_count;

inline check_promises() {
  copy_count = 0;
  for (replica : 0 .. SERVER_COUNT - 1) {
    /* A read returns exactly the committed writes. */
    assert(!SERVES_READS(replica) || IS_VIEW_CORRECT(replica, KNOWN_HCE(replica)));
    copy_count = copy_count +
        (HAS(members, replica) && CAN_RESTORE_EPOCH(replica, 1) && CAN_RESTORE_EPOCH(replica, 2))
  }
  /* The newest committed epoch survives the loss of any one replica. */
  assert(HCE == 0 || copy_count + is_loss_after_commit >= 2)
}

inline clear_transfer() {
  transfer.target = 0;
  transfer.after_epoch = 0;
  transfer.through_epoch = 0;
  transfer.batches = 0;
  transfer.omits_epoch_2 = false;
  transfer.has_merged = false;
  transfer.log_index = 0
}

inline cancel_transfer(server) {
  if
  :: transfer.target == server -> clear_transfer()
  :: else
  fi
}

inline discard_batches(server, set) {
  flushed[server] = flushed[server] & ~(set)
}

inline apply_directive(server, log_index) {
  known_count[server] = log_index;
  discard_batches(server, BATCHES_THROUGH(known_count[server]) &
                              (~committed_batches | BATCHES_THROUGH(digest_floor)))
}

inline erase_replica(server) {
  discard_batches(server, BATCHES_THROUGH(EPOCH_COUNT));
  installed[server] = 0;
  installed_through[server] = 0;
  has_merged[server] = false;
  cancel_transfer(server)
}

/* A log entry gives the server a new incarnation or assignment. */
inline invalidate_reports(server) {
  certificates = certificates & ~BIT(server);
  complete_reports = complete_reports & ~BIT(server);
  has_stale_certifier = has_stale_certifier || HAS(proposed_certifiers, server)
}

inline lose_disk(server) {
  erase_replica(server);
  running = running & ~BIT(server);
  known_count[server] = 0;
  has_lost_disk = true;
  is_loss_after_commit = true
}

inline clear_proposed_commit() {
  proposed_certifiers = 0;
  has_stale_certifier = false
}

inline decide_epoch() {
  decided_count++;
  certificates = 0;
  clear_proposed_commit()
}

#define ACTION(guard, effect) :: d_step { guard -> effect; check_promises() }

active [SERVER_COUNT] proctype server() {
end:
  do
  /* An epoch's batches arrive in order, from clients or by repair, until the decision is known. */
#define CAN_RECEIVE(epoch)                                             \
  (IS_ACTIVE(_pid) && epoch <= OPEN_EPOCH && known_count[_pid] < epoch && \
   installed_through[_pid] < epoch)
  ACTION(CAN_RECEIVE(1), flushed[_pid] = flushed[_pid] | PUT_A)
  ACTION(CAN_RECEIVE(2), flushed[_pid] = flushed[_pid] | DELETE_A)
  ACTION(CAN_RECEIVE(2) && (flushed[_pid] & DELETE_A), flushed[_pid] = flushed[_pid] | PUT_B)

  /* Afterwards, a listed commit's batches arrive in any order, from peers that still have them. */
#define PEER_BATCHES(offset) \
  (flushed[(_pid + offset) % SERVER_COUNT] | installed[(_pid + offset) % SERVER_COUNT])
#define FETCH_BATCH(epoch, batch)                                                          \
  ACTION(IS_ACTIVE(_pid) && known_count[_pid] >= epoch && IS_COMMITTED(epoch) &&           \
             installed_through[_pid] < epoch && ((PEER_BATCHES(1) | PEER_BATCHES(2)) & batch), \
         flushed[_pid] = flushed[_pid] | batch)
  FETCH_BATCH(1, PUT_A)
  FETCH_BATCH(2, DELETE_A)
  FETCH_BATCH(2, PUT_B)

  /* Reports. One that is delayed is equivalent to one that the leader uses late. */
  ACTION(IS_ACTIVE(_pid) && known_count[_pid] == decided_count && decided_count < EPOCH_COUNT &&
             MATCHES_RANKS(SEALED_BATCHES(_pid)) && HAS_BASE(_pid),
         certificates = certificates | BIT(_pid))
  ACTION(IS_ACTIVE(_pid) && HCE != 0 && installed_through[_pid] >= HCE,
         complete_reports = complete_reports | BIT(_pid))

  /* Reconciliation. */
  ACTION(HAS(running, _pid) && known_count[_pid] < decided_count,
         apply_directive(_pid, known_count[_pid] + 1))
  ACTION(IS_ACTIVE(_pid) && installed_through[_pid] < KNOWN_HCE(_pid) &&
             (transfer.through_epoch == 0 || transfer.target != _pid) &&
             MATCHES_COMMIT(flushed[_pid], NEXT_COMMIT(_pid)),
         installed[_pid] = installed[_pid] | flushed[_pid] & BATCHES_OF(NEXT_COMMIT(_pid));
         installed_through[_pid] = NEXT_COMMIT(_pid);
         discard_batches(_pid, BATCHES_THROUGH(installed_through[_pid])))
  ACTION(HAS(running, _pid), apply_directive(_pid, known_count[_pid]))
  ACTION(HAS(running, _pid) && MAY_DROP(_pid), erase_replica(_pid))

  /* Aggregation drops a deleted key together with its tombstone. */
  ACTION(IS_ACTIVE(_pid) && KNOWN_HCE(_pid) == 2 && installed_through[_pid] == 2,
         installed[_pid] = installed[_pid] & ~MERGEABLE;
         has_merged[_pid] = true)

  /* Catch-up. This server is the source of OPEN_TRANSFER and the target of the installation. */
#define OPEN_TRANSFER(peer)                                                                    \
  ACTION(transfer.through_epoch == 0 && HAS(running, _pid) && IS_ACTIVE(peer) &&               \
             installed_through[peer] < KNOWN_HCE(peer) &&                                      \
             installed_through[peer] < installed_through[_pid],                                \
         transfer.target = peer;                                                               \
         transfer.after_epoch = (NEEDS_FULL_COPY(_pid) -> 0 : installed_through[peer]);        \
         transfer.through_epoch = installed_through[_pid];                                     \
         transfer.batches = installed[_pid] & ~BATCHES_THROUGH(transfer.after_epoch);          \
         transfer.has_merged = has_merged[_pid];                                               \
         transfer.log_index = known_count[_pid])
  OPEN_TRANSFER((_pid + 1) % SERVER_COUNT)
  OPEN_TRANSFER((_pid + 2) % SERVER_COUNT)
  /* The target had all of epoch 2 when it opened the transfer, and may discard it meanwhile. */
  ACTION(transfer.through_epoch == 2 && transfer.target == _pid && KNOWN_HCE(_pid) == 2 &&
             HAS_EPOCH(flushed[_pid], 2),
         transfer.omits_epoch_2 = true;
         transfer.batches = transfer.batches & BATCHES_THROUGH(1))
  ACTION(transfer.through_epoch != 0 && transfer.target == _pid && HAS_SOURCE_LOG_INDEX(_pid) &&
             HAS_OMITTED_BATCHES(_pid),
         installed[_pid] = installed[_pid] & BATCHES_THROUGH(transfer.after_epoch) |
                           transfer.batches | OWN_BATCHES_KEPT(_pid) |
                           (transfer.omits_epoch_2 -> flushed[_pid] & BATCHES_OF(2) : 0);
         installed_through[_pid] = transfer.through_epoch;
         has_merged[_pid] = transfer.has_merged;
         discard_batches(_pid, BATCHES_THROUGH(transfer.through_epoch));
         clear_transfer())
  ACTION(transfer.through_epoch != 0, cancel_transfer(_pid))

  /* The disk is replaced by an empty one, or by one from before epoch 2. */
  ACTION(!has_lost_disk, lose_disk(_pid))
  ACTION(!has_lost_disk && installed_through[_pid] == 2,
         lose_disk(_pid);
         installed_through[_pid] = HCE_AT(1);
         installed[_pid] = EXPECTED_VIEW(1);
         flushed[_pid] = PUT_A & ~committed_batches)
  /* A restart, after that or after a power loss at any time. */
  ACTION(true,
         running = running | BIT(_pid);
         cancel_transfer(_pid);
         invalidate_reports(_pid);
         apply_directive(_pid, decided_count))

  /* Membership entries for this server. */
  ACTION(HAS(members, _pid) && proposed_removal == 0 && CAN_REMOVE(BIT(_pid)),
         proposed_removal = BIT(_pid))
  ACTION(!HAS(members, _pid), members = members | BIT(_pid); invalidate_reports(_pid))
  od
}

/* Proposed entries apply in any order, which covers every interleaving with other entries. */
active proctype coordinator() {
end:
  do
  ACTION(proposed_certifiers == 0 && HAS_QUORUM(certificates & members),
         proposed_certifiers = certificates & members)
  ACTION(proposed_certifiers != 0 && ARE_CERTIFIERS_CURRENT && ARE_CERTIFIERS_MEMBERS,
         committed_batches = committed_batches | BATCHES_OF(OPEN_EPOCH);
         complete_reports = 0;
         is_loss_after_commit = running != ALL_SERVERS;
         decide_epoch())
  ACTION(proposed_certifiers != 0, clear_proposed_commit())
  ACTION(decided_count < EPOCH_COUNT, decide_epoch())
  ACTION(proposed_removal != 0,
         members = (IS_REMOVAL_VALID -> members & ~proposed_removal : members);
         proposed_removal = 0)
  ACTION(HAS_TWO(complete_reports & members), digest_floor = HCE)
  od
}
