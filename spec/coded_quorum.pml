/*
 * One batch of one group with a 2+2 code: its release by the writer, its repair and its commit,
 * while members join, depart and return in other slots.
 *
 * There are five servers, and the last one shares the failure domain of the first. Each action is one
 * step of a process or one applied log entry. Defining WITHOUT_<SAFEGUARD> removes one safeguard, after
 * which the search must find a violation.
 */
#define DATA_COUNT 2
#define SLOT_COUNT 4
#define SERVER_COUNT 5
#define MAX_JOIN_COUNT 2
#define NO_SLOT SLOT_COUNT

/* Sets of servers and of slots are bit masks. */
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) & BIT(index)) != 0)
#define COUNT_SLOTS(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))

/* The cluster map. */
byte members = BIT(SLOT_COUNT) - 1;
byte assigned_slot[SERVER_COUNT] = {0, 1, 2, 3, NO_SLOT};
byte departing;
byte late_departing; /* Those that began to depart after the release, which may have counted them. */
byte join_count;

/* The disks. A digest shows only whether a server has the batch, and not which fragment. */
byte fragment_slot[SERVER_COUNT] = NO_SLOT;
byte replica_slot[SERVER_COUNT] = NO_SLOT; /* The slot that the manifest records. */
byte backup_server = SERVER_COUNT;
byte backup_slot = NO_SLOT;

byte acknowledgements; /* The writer's. */
bool is_released;
byte reports; /* The leader's. Each is from the server's current incarnation and assignment. */
bool is_committed;

/* Fault history, for the invariants only. One disk is erased or rolled back in a run. */
bool has_lost_disk;
bool is_loss_after_commit;

/* The slots that a set of servers has in each failure domain, and the result of a count. */
hidden byte first, second, third, fourth, copy_count, certified_count;

#define SLOT_OF(slots, servers, server) (HAS(servers, server) -> BIT(slots[server]) : 0)
#define collect_slots(slots, servers)                              \
  first = SLOT_OF(slots, servers, 0) | SLOT_OF(slots, servers, 4); \
  second = SLOT_OF(slots, servers, 1);                             \
  third = SLOT_OF(slots, servers, 2);                              \
  fourth = SLOT_OF(slots, servers, 3)

/* The fewest failure domains whose loss leaves fewer than DATA_COUNT distinct slots. */
#define CAN_DECODE(slots) (COUNT_SLOTS(slots) >= DATA_COUNT)
inline count_fatal_losses() {
  copy_count = CAN_DECODE(first | second | third | fourth) +
               (CAN_DECODE(first | second | third) && CAN_DECODE(first | second | fourth) &&
                CAN_DECODE(first | third | fourth) && CAN_DECODE(second | third | fourth)) +
               (CAN_DECODE(first | second) && CAN_DECODE(first | third) && CAN_DECODE(first | fourth) &&
                CAN_DECODE(second | third) && CAN_DECODE(second | fourth) && CAN_DECODE(third | fourth))
}
#define count_real_copies(servers) collect_slots(fragment_slot, servers); count_fatal_losses()

/* The safeguards. count_quorum_copies() is what writers and coordinators compute from the map. */
#define count_spare_items(item_count) \
  copy_count = ((item_count) >= DATA_COUNT -> (item_count) - DATA_COUNT + 1 : 0)
#ifdef WITHOUT_DISTINCT_SLOTS
#define count_copies() count_spare_items((first != 0) + (second != 0) + (third != 0) + (fourth != 0))
#else
#ifdef WITHOUT_DISTINCT_DOMAINS
#define count_copies() count_spare_items(COUNT_SLOTS(first | second | third | fourth))
#else
#define count_copies() count_fatal_losses()
#endif
#endif
#define count_quorum_copies(servers) collect_slots(assigned_slot, servers); count_copies()

#ifdef WITHOUT_SPARE_SLOT_AT_RELEASE
#define RELEASE_COPY_COUNT 1
#else
#define RELEASE_COPY_COUNT 2
#endif

#ifdef WITHOUT_SPARE_SLOT_AT_COMMIT
#define COMMIT_COPY_COUNT 1
#else
#define COMMIT_COPY_COUNT 2
#endif

#ifdef WITHOUT_SPARE_SLOT_AT_REMOVAL
#define REMOVAL_COPY_COUNT 1
#else
#define REMOVAL_COPY_COUNT 2
#endif

#ifdef WITHOUT_DEPARTING_SLOT_EXCLUSION
#define COUNTED_ACKNOWLEDGEMENTS acknowledgements
#else
#define COUNTED_ACKNOWLEDGEMENTS (acknowledgements & ~departing)
#endif

#ifdef WITHOUT_DEPARTURE_AFTER_OPEN_EPOCH
#define CAN_LEAVE_OPEN_EPOCH(server) true
#else
#define CAN_LEAVE_OPEN_EPOCH(server) (!HAS(late_departing, server))
#endif

#ifdef WITHOUT_BATCH_SLOT_CHECK
#define ACCEPTS_SLOT(server, slot) true
#else
#define ACCEPTS_SLOT(server, slot) ((slot) == assigned_slot[server])
#endif

#ifdef WITHOUT_REPLICA_SLOT_CHECK
#define HAS_BATCH(server) (replica_slot[server] != NO_SLOT)
#else
#define HAS_BATCH(server) (replica_slot[server] == assigned_slot[server])
#endif

inline check_promises() {
  count_real_copies(members);
  /* One loss does not abort the epoch. */
  assert(!is_released || copy_count >= 2 - has_lost_disk);
  /* A committed epoch survives the loss of any one failure domain. */
  assert(!is_committed || copy_count >= 2 - is_loss_after_commit)
}

inline set_disk(server, fragment, replica) {
  fragment_slot[server] = fragment;
  replica_slot[server] = replica
}

inline restart_with_disk(server, slot) {
  set_disk(server, slot, slot);
  reports = reports & ~BIT(server);
  has_lost_disk = true;
  is_loss_after_commit = is_committed;
  backup_server = SERVER_COUNT;
  backup_slot = NO_SLOT
}

inline receive_batch(server, slot) {
  if
  :: !HAS_BATCH(server) -> set_disk(server, slot, assigned_slot[server])
  :: else /* A duplicate has no effect. */
  fi;
  acknowledgements = acknowledgements | (!is_released -> BIT(server) : 0)
}

/* The server drops its replica, and the writer and the leader forget what it has told them. */
inline remove_member(server) {
  members = members & ~BIT(server);
  departing = departing & members;
  late_departing = late_departing & members;
  acknowledgements = acknowledgements & members;
  reports = reports & members;
  assigned_slot[server] = NO_SLOT;
  set_disk(server, NO_SLOT, NO_SLOT)
}

#define ACTION(guard, effect) :: d_step { guard -> effect; check_promises() }
#define WHEN(condition, effect) if :: condition -> effect :: else fi

active [SERVER_COUNT] proctype server() {
end:
  do
  /* The writer sends by the current map. A write under the first map can arrive at any later time. */
#define RECEIVE(slot)                                                                            \
  ACTION(HAS(members, _pid) && !is_committed && (slot) != NO_SLOT && ACCEPTS_SLOT(_pid, slot), \
         receive_batch(_pid, slot))
  RECEIVE(assigned_slot[_pid])
  RECEIVE(_pid)

  /* A repair or a rebuild reconstructs the server's own fragment from those of its peers. */
  ACTION(HAS(members, _pid) && !HAS_BATCH(_pid) && (is_released || is_committed),
         count_real_copies(members & ~BIT(_pid));
         WHEN(copy_count >= 1, set_disk(_pid, assigned_slot[_pid], assigned_slot[_pid])))
  ACTION(HAS(members, _pid) && HAS_BATCH(_pid) && (is_released || is_committed),
         reports = reports | BIT(_pid))

  ACTION(!has_lost_disk && backup_server == SERVER_COUNT && fragment_slot[_pid] != NO_SLOT,
         backup_server = _pid;
         backup_slot = fragment_slot[_pid])
  ACTION(!has_lost_disk && HAS(members, _pid), restart_with_disk(_pid, NO_SLOT))
  ACTION(backup_server == _pid && HAS(members, _pid), restart_with_disk(_pid, backup_slot))

  /* Membership entries, with the checks that they make when they are applied. */
#define JOIN(slot)                                                  \
  ACTION(!HAS(members, _pid) && join_count < MAX_JOIN_COUNT,        \
         members = members | BIT(_pid);                             \
         assigned_slot[_pid] = slot;                                \
         join_count++)
  JOIN(0)
  JOIN(1)
  JOIN(2)
  JOIN(3)
  ACTION(HAS(members, _pid) && departing == 0,
         departing = BIT(_pid);
         late_departing = (is_released -> departing : 0))
  ACTION(HAS(departing, _pid) && !is_committed && CAN_LEAVE_OPEN_EPOCH(_pid), remove_member(_pid))
  ACTION(HAS(departing, _pid) && is_committed,
         count_quorum_copies(reports & ~BIT(_pid));
         WHEN(copy_count >= REMOVAL_COPY_COUNT, remove_member(_pid)))
  od
}

inline release_batch() {
  is_released = true;
  acknowledgements = 0
}

inline commit_epoch() {
  /* A commit that reports three copies survives the loss of any two failure domains. */
  certified_count = copy_count;
  count_real_copies(members);
  assert(copy_count >= certified_count);
  is_committed = true;
  is_released = false;
  late_departing = 0
}

active proctype writer_and_leader() {
end:
  do
  ACTION(!is_released && !is_committed,
         count_quorum_copies(COUNTED_ACKNOWLEDGEMENTS);
         WHEN(copy_count >= RELEASE_COPY_COUNT, release_batch()))
  ACTION(is_released,
         count_quorum_copies(reports);
         WHEN(copy_count >= COMMIT_COPY_COUNT, commit_epoch()))
  od
}
